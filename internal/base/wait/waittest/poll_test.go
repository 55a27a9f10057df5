package waittest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollingCoversTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		for delay, expected := range map[time.Duration]bool{0: true, timeout: true, timeout + 1: false} {
			startTime := time.Now()
			require.Equal(t, expected, PollCondition(func() bool { return time.Since(startTime) >= delay }, timeout, timeout/2), "delay %s", delay)
			require.Equal(t, min(delay, timeout), time.Since(startTime))
		}
	})
}
