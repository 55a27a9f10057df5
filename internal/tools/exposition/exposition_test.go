package exposition

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

const samplePage = `# TYPE refusals_total counter
refusals_total{pool="lists",reason="full"} 1
refusals_total{pool="lists",reason="timeout"} 2
refusals_total{pool="writes",reason="full"} 4
# TYPE used_bytes gauge
used_bytes 8
`

func TestSumSeriesSelectsByAllLabelValues(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, samplePage) }))
	defer server.Close()
	families, err := FetchFamilies(t.Context(), server.Client(), server.URL)
	require.NoError(t, err)
	require.Equal(t, 7.0, families.SumSeries("refusals_total"))
	require.Equal(t, 3.0, families.SumSeries("refusals_total", "lists"))
	require.Equal(t, 1.0, families.SumSeries("refusals_total", "lists", "full"))
	require.Equal(t, 8.0, families.SumSeries("used_bytes"))
	require.Zero(t, families.SumSeries("absent"))
}

func TestFetchFamiliesReportsTheHTTPStatus(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := FetchFamilies(t.Context(), server.Client(), server.URL)
	require.ErrorContains(t, err, "/metrics: 404 Not Found")
}
