package budget

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/wait"
)

// simulatedLink is a FIFO queue that drains at a fixed rate.
type simulatedLink struct {
	bytesPerSecond float64
	idleTime       time.Time
}

// sendBytes returns how long the first of sizeBytes waits in the queue.
func (l *simulatedLink) sendBytes(sizeBytes int) time.Duration {
	delay := max(time.Until(l.idleTime), 0)
	l.idleTime = time.Now().Add(delay + time.Duration(float64(sizeBytes)/l.bytesPerSecond*float64(time.Second)))
	return delay
}

func TestLinkLimiterKeepsTheQueueShortAndTheLinkBusy(t *testing.T) {
	const (
		senderCount, chunkSizeBytes = 60, 256 << 10
		settlingTime, measuredTime  = 10 * time.Second, 20 * time.Second
	)
	for _, bytesPerSecond := range []float64{120e6, 400e6} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				pacer, startTime := NewPacer(1), time.Now()
				links := make(chan *simulatedLink, 1)
				links <- &simulatedLink{bytesPerSecond: bytesPerSecond}
				var sentBytes, probeCount int
				var delaySum time.Duration
				send := func(sizeBytes int) time.Duration {
					link := <-links
					defer func() { links <- link }()
					delay := link.sendBytes(sizeBytes)
					if time.Since(startTime) > settlingTime {
						if sentBytes += sizeBytes; sizeBytes == 0 {
							probeCount, delaySum = probeCount+1, delaySum+delay
						}
					}
					return delay
				}
				ctx := t.Context()
				for range senderCount {
					go func() {
						// Each sender has a window of one chunk.
						for wait.SleepFor(ctx, pacer.ReserveLink(chunkSizeBytes)) == nil {
							select {
							case <-time.After(send(chunkSizeBytes) + 100*time.Microsecond):
							case <-ctx.Done():
							}
						}
					}()
				}
				for end := time.After(settlingTime + measuredTime); end != nil; {
					select {
					case <-pacer.GetLinkProbeRequests():
						delay := send(0)
						time.AfterFunc(delay+roundTrip, func() { pacer.ObserveLinkDelay(delay) })
					case <-end:
						end = nil
					}
				}
				<-links
				utilization, meanDelay := float64(sentBytes)/measuredTime.Seconds()/bytesPerSecond, delaySum/time.Duration(probeCount)
				t.Logf("bytesPerSecond=%g roundTrip=%s: utilization %.3f, mean delay %s", bytesPerSecond, roundTrip, utilization, meanDelay)
				require.Greater(t, utilization, 0.9)
				// Without the limiter, the queue holds every sender's window: 130 or 40 ms.
				require.Less(t, meanDelay, 3*linkDelayTarget)
				links <- &simulatedLink{bytesPerSecond: bytesPerSecond}
			})
		}
	}
}

func TestLinkLimitHasAMinimumAndEndsWithTheQueue(t *testing.T) {
	control := linkControl{limit: math.Inf(1)}
	for range 100 {
		control = control.computeNext(min(control.limit, 1<<30), time.Second)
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
