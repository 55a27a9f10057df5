package clusterstatus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
)

// maxResponseBytes limits what is read from an endpoint. A member's metrics are below 1 MiB.
const maxResponseBytes = 16 << 20

// result is the outcome of querying one endpoint.
type result struct {
	endpoint string
	// report is nil if the endpoint is unreachable.
	report  *report
	problem string
}

// queryAll calls query for all endpoints at once, so that their log indexes are comparable.
func queryAll(endpoints []string, query func(endpoint string) result) []result {
	results := make([]result, len(endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range endpoints {
		queries.Go(func() { results[index] = query(endpoint) })
	}
	queries.Wait()
	return results
}

func queryMetrics(ctx context.Context, client *http.Client, endpoint string) result {
	queried := result{endpoint: endpoint}
	err := fetchPage(ctx, client, endpoint+"/metrics", func(statusCode int, body io.Reader) (err error) {
		if statusCode != http.StatusOK {
			return fmt.Errorf("/metrics has HTTP status %d, expected 200", statusCode)
		}
		queried.report, err = parseReport(body)
		return err
	})
	if err != nil {
		queried.problem = err.Error()
	}
	return queried
}

// queryProblem returns the reason why /health fails, or an empty string.
func queryProblem(ctx context.Context, client *http.Client, endpoint string) string {
	var health struct{ Reason string }
	err := fetchPage(ctx, client, endpoint+"/health", func(_ int, body io.Reader) error { return json.NewDecoder(body).Decode(&health) })
	if err != nil {
		return "/health: " + err.Error()
	}
	return health.Reason
}

func fetchPage(ctx context.Context, client *http.Client, address string, readPage func(statusCode int, body io.Reader) error) error {
	return sendRequest(ctx, client, http.MethodGet, address, nil, readPage)
}

func sendRequest(ctx context.Context, client *http.Client, method, address string, body io.Reader, readPage func(statusCode int, body io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, address, body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok && urlError.Timeout() {
		return fmt.Errorf("no response within %s", client.Timeout)
	} else if ok {
		return urlError.Err
	}
	defer func() { _ = response.Body.Close() }()
	return readPage(response.StatusCode, io.LimitReader(response.Body, maxResponseBytes))
}
