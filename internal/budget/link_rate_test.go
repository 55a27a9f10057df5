package budget

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/wait"
)

// simulatedLink is a FIFO queue that drains at a fixed rate.
type simulatedLink struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	idleTime       time.Time
}

// sendBytes returns how long the first of sizeBytes waits in the queue.
func (l *simulatedLink) sendBytes(sizeBytes int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.idleTime), 0)
	l.idleTime = time.Now().Add(delay + time.Duration(float64(sizeBytes)/l.bytesPerSecond*float64(time.Second)))
	return delay
}

// simulateSenders returns the link's utilization and its mean queueing delay. Each probe is
// delayed by up to jitter more, somewhere beyond the link.
func simulateSenders(t *testing.T, bytesPerSecond float64, roundTrip, jitter time.Duration) (utilization float64, meanDelay time.Duration) {
	const (
		senderCount, chunkSizeBytes = 60, 256 << 10
		settlingTime, measuredTime  = 10 * time.Second, 30 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		pacer, startTime, random := NewPacer(1), time.Now(), rand.New(rand.NewPCG(1, 1))
		link := &simulatedLink{bytesPerSecond: bytesPerSecond}
		ctx, cancel := context.WithTimeout(t.Context(), settlingTime+measuredTime)
		defer cancel()
		var sentBytes atomic.Int64
		for range senderCount {
			go func() {
				// Each sender has a window of one chunk.
				for wait.SleepFor(ctx, pacer.ReserveLink(chunkSizeBytes)) == nil && wait.SleepFor(ctx, link.sendBytes(chunkSizeBytes)) == nil {
					if time.Since(startTime) > settlingTime {
						sentBytes.Add(chunkSizeBytes)
					}
				}
			}()
		}
		var probeCount, delaySum time.Duration
		for ctx.Err() == nil {
			select {
			case <-pacer.GetLinkProbeRequests():
				delay := link.sendBytes(0)
				if time.Since(startTime) > settlingTime {
					probeCount, delaySum = probeCount+1, delaySum+delay
				}
				delay += time.Duration(random.Float64() * float64(jitter))
				time.AfterFunc(delay+roundTrip, func() { pacer.ObserveLinkDelay(delay) })
			case <-ctx.Done():
			}
		}
		utilization, meanDelay = float64(sentBytes.Load())/measuredTime.Seconds()/bytesPerSecond, delaySum/probeCount
	})
	t.Logf("bytesPerSecond=%g roundTrip=%s jitter=%s: utilization %.3f, mean delay %s", bytesPerSecond, roundTrip, jitter, utilization, meanDelay)
	return utilization, meanDelay
}

func TestLinkLimiterKeepsTheQueueShortAndTheLinkBusy(t *testing.T) {
	for _, bytesPerSecond := range []float64{120e6, 400e6} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
			utilization, meanDelay := simulateSenders(t, bytesPerSecond, roundTrip, 0)
			require.Greater(t, utilization, 0.85)
			// Without the limiter, the queue holds every sender's window: 130 or 40 ms.
			require.Less(t, meanDelay, 3*linkDelayTarget)
		}
	}
}

func TestLinkLimiterToleratesADelayThatItDoesNotCause(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond} {
		utilization, _ := simulateSenders(t, 400e6, 30*time.Millisecond, jitter)
		require.Greater(t, utilization, 0.75)
	}
}

func TestLinkLimitHasAMinimumAndEndsWithTheQueue(t *testing.T) {
	control := linkControl{limit: math.Inf(1)}
	for i := range 100 {
		control = control.computeNext(min(control.limit, 1<<30), time.Duration(1+i)*time.Second)
	}
	require.EqualValues(t, minimumLinkRate, control.limit)
	for range 100 {
		control = control.computeNext(min(control.limit, 1<<30), 0)
	}
	require.True(t, math.IsInf(control.limit, 1), "limit=%g", control.limit)
}

func TestLinkLimiterDoesNotDelayWithoutMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(1)
		for range 3000 {
			require.Zero(t, pacer.ReserveLink(1<<20))
			time.Sleep(time.Millisecond)
		}
	})
}
