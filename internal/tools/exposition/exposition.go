// Package exposition reads a server's metrics in Prometheus's text format.
package exposition

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Families is one scrape, by metric name.
type Families map[string]*dto.MetricFamily

// ParseFamilies parses the body of a response from /metrics.
func ParseFamilies(body io.Reader) (Families, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(body)
}

// FetchFamilies scrapes serverURL, which has a scheme and no path.
func FetchFamilies(ctx context.Context, client *http.Client, serverURL string) (Families, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return ParseFamilies(response.Body)
}

// SumSeries adds the counters or gauges of a family that have all of labelValues.
func (f Families) SumSeries(name string, labelValues ...string) (sum float64) {
	for _, series := range f[name].GetMetric() {
		lacksValue := func(value string) bool {
			return !slices.ContainsFunc(series.Label, func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, lacksValue) {
			sum += GetValue(series)
		}
	}
	return sum
}

// GetValue returns the value of a gauge or of a counter.
func GetValue(series *dto.Metric) float64 {
	return series.GetGauge().GetValue() + series.GetCounter().GetValue()
}
