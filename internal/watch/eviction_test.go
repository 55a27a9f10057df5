package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/mvcc"
)

func TestEvaluateStream(t *testing.T) {
	const writesPerSecond = 1000
	const firstRevision = 1_000_000
	// readAt describes a client that starts backlog revisions behind and consumes readsPerSecond.
	readAt := func(backlog, readsPerSecond int, isBlocked bool) func(int) streamSample {
		return func(second int) streamSample {
			return streamSample{
				queuedBytes: 1, releaseCount: uint64(second), isBlocked: isBlocked,
				oldestRevision: mvcc.Revision(firstRevision - backlog + second*readsPerSecond),
			}
		}
	}
	for _, testCase := range []struct {
		name           string
		getSample      func(second int) streamSample
		expectedReason evictionReason
		expectedSecond int
	}{
		{name: "idle", getSample: func(int) streamSample { return streamSample{} }},
		{name: "unread responses but nothing pending", getSample: func(int) streamSample { return streamSample{queuedBytes: 100} }},
		{name: "stalled from second 10", expectedReason: reasonStalled, expectedSecond: 40, getSample: func(second int) streamSample {
			return streamSample{queuedBytes: 1, releaseCount: uint64(min(second, 10)), isBlocked: true}
		}},
		{name: "accepts data every 29 seconds", getSample: func(second int) streamSample {
			return streamSample{queuedBytes: 1, releaseCount: uint64(second / 29), isBlocked: true}
		}},
		{name: "half the write rate", getSample: readAt(0, writesPerSecond/2, true), expectedReason: reasonLagging, expectedSecond: 120},
		{name: "95% of the write rate", getSample: readAt(0, 950, true), expectedReason: reasonLagging, expectedSecond: 1200},
		{name: "constantly 50 seconds behind", getSample: readAt(50*writesPerSecond, writesPerSecond, true)},
		{name: "constantly 70 seconds behind", getSample: readAt(70*writesPerSecond, writesPerSecond, true), expectedReason: reasonLagging, expectedSecond: 60},
		{name: "far behind but gaining", getSample: readAt(900*writesPerSecond, writesPerSecond+1, true)},
		{name: "the server is the bottleneck", getSample: readAt(900*writesPerSecond, 1, false)},
		{name: "keeps creating watchers in the past", getSample: func(second int) streamSample {
			return streamSample{queuedBytes: 1, releaseCount: uint64(second), isBlocked: true, oldestRevision: mvcc.Revision(2 + second%40)}
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var history streamHistory
			for second := range 3600 {
				sample := testCase.getSample(second)
				sample.time, sample.publishedRevision = time.Unix(int64(second), 0), mvcc.Revision(firstRevision+second*writesPerSecond)
				var reason evictionReason
				if history, reason = evaluateStream(history, sample, DefaultStallTimeout, DefaultLagTimeout); reason != reasonNone {
					require.Equal(t, testCase.expectedReason, reason, "second %d", second)
					require.Equal(t, testCase.expectedSecond, second)
					return
				}
			}
			require.Equal(t, testCase.expectedReason, reasonNone)
		})
	}
}

func TestSelectConnectionsToClose(t *testing.T) {
	brief := stalledStream{stallTime: pressureStallTimeout / 2, queuedBytes: 100}
	short := stalledStream{stallTime: 2 * time.Second, queuedBytes: 100}
	evicted := stalledStream{stallTime: time.Minute, queuedBytes: 100, isEvicted: true}
	expired := stalledStream{stallTime: drainTimeout, queuedBytes: 100, isEvicted: true}
	quiet := stalledStream{stallTime: time.Hour, queuedBytes: 100}
	for neededBytes, expected := range map[int64][]stalledStream{
		0:    {expired},
		250:  {quiet, expired, evicted},
		1000: {quiet, expired, evicted, short},
	} {
		require.Equal(t, expected, selectConnectionsToClose([]stalledStream{brief, short, evicted, expired, quiet}, neededBytes), "neededBytes=%d", neededBytes)
	}
}

// Each stream stalls in turn, with as much queued as the limits allow.
func TestSendLimitsLeaveMemoryForOtherStreams(t *testing.T) {
	for poolBytes, stalledCount := range map[int64]int{10 << 20: 500, 15 << 20: 900, 40 << 20: 1500, 61 << 20: 2300} {
		freeBytes := poolBytes
		for range stalledCount {
			for queuedBytes := int64(0); ; {
				queueLimitBytes, batchLimitBytes := computeSendLimits(poolBytes, poolBytes-freeBytes, defaultBatchSizeBytes)
				if queuedBytes >= queueLimitBytes {
					break
				}
				queuedBytes += computeWriteCostBytes(batchLimitBytes)
				freeBytes -= computeWriteCostBytes(batchLimitBytes)
			}
		}
		require.Greater(t, freeBytes, poolBytes/10, "poolBytes=%d", poolBytes)
	}
}
