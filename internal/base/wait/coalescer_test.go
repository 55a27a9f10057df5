package wait_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait"
)

func TestCoalescerSharesOnlyLaterSuccessfulRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 10
		coalescer, taskResults, callResults := wait.NewCoalescer(), make(chan error), make(chan error, waiterCount)
		runTask := func() { callResults <- coalescer.RunTask(t.Context(), func() error { return <-taskResults }) }
		go runTask()
		synctest.Wait()
		for range waiterCount {
			go runTask()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, coalescer.RunTask(ctx, func() error { return nil }), context.DeadlineExceeded)

		finishRun := func(result error, expectedCallCount int) {
			taskResults <- result
			synctest.Wait()
			require.Len(t, callResults, expectedCallCount)
			for range expectedCallCount {
				require.Equal(t, result, <-callResults)
			}
		}
		finishRun(nil, 1)
		finishRun(io.ErrShortWrite, 1)
		finishRun(nil, waiterCount-1)
	})
}
