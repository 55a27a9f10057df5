package clusterstatus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	resizePollInterval = 200 * time.Millisecond
	// resizedPercent of its budget is the most that a process uses once it has shrunk. The kernel's memory needs the rest.
	resizedPercent = 80
)

// RequestResize sends a PUT to requestURL, and returns the member's refusal as an error.
func RequestResize(ctx context.Context, client *http.Client, requestURL string) error {
	return sendRequest(ctx, client, http.MethodPut, requestURL, nil, func(statusCode int, body io.Reader) error {
		message, err := io.ReadAll(body)
		if err == nil && statusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", http.StatusText(statusCode), bytes.TrimSpace(message))
		}
		return err
	})
}

// WaitUntilResized returns the memory that the member at endpoint uses, once it has budgetBytes and fits in them.
func WaitUntilResized(ctx context.Context, client *http.Client, endpoint string, budgetBytes int64) (usedBytes int64, err error) {
	for {
		// A member that restarts with a smaller plan does not answer for a moment.
		if queried := queryMetrics(ctx, client, endpoint); queried.report != nil {
			usage := queried.report.usage
			if usage.MemoryBudgetBytes == budgetBytes && usage.MemoryBytes > 0 && usage.MemoryBytes <= budgetBytes/100*resizedPercent {
				return usage.MemoryBytes, nil
			}
			err = fmt.Errorf("the member uses %s, and has a budget of %s", formatBytes(usage.MemoryBytes), formatBytes(usage.MemoryBudgetBytes))
		} else if err == nil || ctx.Err() == nil {
			err = errors.New(queried.problem)
		}
		select {
		case <-time.After(resizePollInterval):
		case <-ctx.Done():
			return 0, err
		}
	}
}
