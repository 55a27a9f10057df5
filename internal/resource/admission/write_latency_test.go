package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// convergeTarget models bulk work that holds the CPU delay at the target, and writes that wait for a CPU hopCount times.
func convergeTarget(c targetController, idleLatency, hopCount time.Duration) targetController {
	for range 200 {
		c = c.computeNext(idleLatency+hopCount*c.target, c.target)
	}
	return c
}

func TestCPUDelayTargetFollowsTheLatencyThatItAddsToWrites(t *testing.T) {
	for _, idleLatency := range []time.Duration{3 * time.Millisecond, 100 * time.Millisecond} {
		c := targetController{target: minCPUDelayTarget}
		for range 200 {
			c = c.computeNext(idleLatency, 0)
		}
		require.Equal(t, minCPUDelayTarget, c.target, "the target rises only under load")
		for hopCount, expected := range map[time.Duration]time.Duration{1: maxCPUDelayTarget, 10: addedWriteLatency / 10, 200: minCPUDelayTarget} {
			loaded := convergeTarget(c, idleLatency, hopCount)
			require.InEpsilon(t, expected, loaded.target, 0.05)
			require.Equal(t, minCPUDelayTarget, convergeTarget(loaded, 0, 0).target, "the target falls without writes")
		}
	}
}
