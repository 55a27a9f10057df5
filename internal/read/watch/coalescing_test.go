package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
)

func TestCoalescerDelaysOnlyRecentlyWokenStreamsOfABusyMember(t *testing.T) {
	for name, testCase := range map[string]struct {
		revisionsPerStep, streamCount int
		isCPULimited                  bool
		expectedInterval              time.Duration
	}{
		"few writes":                {1, 5000, false, maxStepInterval},
		"few writes beside lists":   {1, 5000, true, maxWakeupInterval},
		"few deliveries":            {30, 60, false, maxStepInterval},
		"many writes, one stream":   {150, 1, false, maxStepInterval},
		"many writes, 100 streams":  {150, 100, false, 50 * time.Millisecond},
		"many writes, 600 streams":  {150, 600, false, maxWakeupInterval},
		"many deliveries per write": {10, 600, false, maxWakeupInterval},
	} {
		t.Run(name, func(t *testing.T) {
			var c coalescer
			streams, now := make([]Stream, testCase.streamCount), time.Unix(1, 0)
			wakeupCounts := map[*Stream]int{}
			runStep := func() {
				now = now.Add(maxStepInterval)
				c.updateLoad(now, func(admission.Resource) bool { return testCase.isCPULimited })
				c.wakeDueStreams(now, func(s *Stream) { wakeupCounts[s]++ })
			}
			runFor := func(duration time.Duration) {
				for range duration / maxStepInterval {
					c.revisionCount += testCase.revisionsPerStep
					c.deliveryCount += testCase.revisionsPerStep * len(streams)
					for i := range streams {
						c.addReadyStream(&streams[i])
					}
					runStep()
				}
			}
			runFor(time.Second)
			clear(wakeupCounts)
			runFor(time.Second)
			require.EqualValues(t, time.Second/testCase.expectedInterval, wakeupCounts[&streams[0]])

			quiet := new(Stream)
			c.addReadyStream(quiet)
			runFor(maxStepInterval)
			require.Equal(t, 1, wakeupCounts[quiet])

			// No stream waits for a further write.
			for range maxWakeupInterval / maxStepInterval {
				runStep()
			}
			require.Empty(t, c.readyStreams)
		})
	}
}

func TestStepIntervalOfABusyMemberFollowsItsStreams(t *testing.T) {
	for streamCount, expectedInterval := range map[int]time.Duration{1: minStepInterval, 8: 4 * time.Millisecond, 600: maxStepInterval} {
		c := coalescer{isBusy: true}
		for range streamCount {
			c.addReadyStream(new(Stream))
		}
		require.Equal(t, expectedInterval, c.wakeDueStreams(time.Unix(1, 0), func(*Stream) {}), "streamCount=%d", streamCount)
	}
}
