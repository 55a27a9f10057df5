package wait

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTaskIsAbandonedOnlyAfterItsContextAndTheTimeout(t *testing.T) {
	for taskDuration, expected := range map[time.Duration]error{50 * time.Second: io.EOF, 69 * time.Second: io.EOF, 71 * time.Second: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, RunOrAbandon(ctx, 10*time.Second, func() error {
				time.Sleep(taskDuration)
				return io.EOF
			}), expected)
			time.Sleep(taskDuration)
		})
	}
}
