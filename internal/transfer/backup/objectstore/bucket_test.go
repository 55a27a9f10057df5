package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingOfAnUnorderedBucketIsSorted(t *testing.T) {
	t.Setenv("AWS_REGION", "test")
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, "<ListBucketResult><Contents><Key>prefix/changes/2</Key></Contents><Contents><Key>prefix/changes/1</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	store, err := Open("s3://bucket/prefix", server.URL)
	require.NoError(t, err)
	names, err := store.ListObjects(t.Context(), "changes")
	require.NoError(t, err)
	require.Equal(t, []string{"changes/1", "changes/2"}, names)
}

func TestStalledTransferFails(t *testing.T) {
	t.Parallel()
	testEnded := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_ = http.NewResponseController(response).Flush()
		}
		<-testEnded
	}))
	defer server.Close()
	defer close(testEnded)
	transport, err := newTransport(false, 200*time.Millisecond)
	require.NoError(t, err)
	for method, body := range map[string]string{http.MethodGet: "", http.MethodPut: strings.Repeat("a", 32<<20)} {
		request, err := http.NewRequestWithContext(t.Context(), method, server.URL, strings.NewReader(body))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
		}
		// Of the read and the write of an upload, the first to time out closes the connection.
		require.Error(t, err, method)
		if method == http.MethodGet {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	}
}

func TestNearMissOfALocationIsRefused(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"s3:/backups/levee", "S3:backups", "$(ARCHIVE)", "${ARCHIVE}", "s3://backups/levee\r", "s3://backups/levee\n", " s3://backups", "\ufeff/mnt", "s3://backups//levee", "s3://"} {
		require.Error(t, CheckLocation(location, false), "%q", location)
	}
	require.Error(t, CheckLocation("backups/levee", true))
	for _, location := range []string{"backups/levee", "/mnt/my backups", "s3://backups", "s3://backups/a b+ü/levee/"} {
		require.NoError(t, CheckLocation(location, false), "%q", location)
	}
}
