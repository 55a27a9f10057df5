package pacing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelRoundTime = time.Millisecond
	modelDuration  = time.Minute
)

// arrivalModel returns the offsets from the start of a round at which requests arrive, in order.
type arrivalModel func(roundTime time.Duration) []time.Duration

func newPoissonArrivals(requestsPerSecond float64) arrivalModel {
	random := rand.New(rand.NewPCG(1, 2))
	return func(roundTime time.Duration) (offsets []time.Duration) {
		for offset := time.Duration(0); ; {
			if offset += time.Duration(random.ExpFloat64() / requestsPerSecond * float64(time.Second)); offset >= roundTime {
				return offsets
			}
			offsets = append(offsets, offset)
		}
	}
}

// newClosedLoopArrivals models clients that send their next requests within turnaroundTime of their responses.
func newClosedLoopArrivals(clientCount int, turnaroundTime time.Duration) arrivalModel {
	return func(roundTime time.Duration) (offsets []time.Duration) {
		for index := range clientCount {
			offsets = append(offsets, min(modelRoundTime+turnaroundTime*time.Duration(index)/time.Duration(clientCount), roundTime-1))
		}
		return offsets
	}
}

// measurePacedFraction advances now by modelDuration, and returns the fraction of it in which entries were delayed.
func measurePacedFraction(pacer *entryPacer, now *time.Time, drawArrivals arrivalModel) float64 {
	var pacedTime time.Duration
	for endTime := now.Add(modelDuration); now.Before(endTime); {
		roundTime := modelRoundTime
		if pacer.recordEntry(*now) {
			roundTime = entryInterval
			pacedTime += roundTime
		}
		for _, offset := range drawArrivals(roundTime) {
			pacer.recordRequest(now.Add(offset))
		}
		*now = now.Add(roundTime)
	}
	return pacedTime.Seconds() / modelDuration.Seconds()
}

func TestEntryPacerDelaysIndependentClients(t *testing.T) {
	for _, requestsPerSecond := range []float64{3000, 30_000} {
		require.Greater(t, measurePacedFraction(&entryPacer{}, new(time.Unix(1, 0)), newPoissonArrivals(requestsPerSecond)), 0.95)
	}
}

func TestEntryPacerNeverDelaysLightLoad(t *testing.T) {
	require.Zero(t, measurePacedFraction(&entryPacer{}, new(time.Unix(1, 0)), newPoissonArrivals(500)))
	require.Zero(t, measurePacedFraction(&entryPacer{}, new(time.Unix(1, 0)), newClosedLoopArrivals(1, 0)))
}

func TestEntryPacerRarelyDelaysClosedLoopClients(t *testing.T) {
	for _, clientCount := range []int{4, 20, 200} {
		for _, turnaroundTime := range []time.Duration{100 * time.Microsecond, time.Millisecond, 3 * time.Millisecond} {
			t.Run(fmt.Sprintf("clients=%d/turnaround=%s", clientCount, turnaroundTime), func(t *testing.T) {
				require.Less(t, measurePacedFraction(&entryPacer{}, new(time.Unix(1, 0)), newClosedLoopArrivals(clientCount, turnaroundTime)), 0.02)
			})
		}
	}
}

func TestEntryPacerFollowsChangeOfClients(t *testing.T) {
	pacer, now := &entryPacer{}, new(time.Unix(1, 0))
	for range 2 {
		require.Less(t, measurePacedFraction(pacer, now, newClosedLoopArrivals(20, time.Millisecond)), 0.03)
		require.Greater(t, measurePacedFraction(pacer, now, newPoissonArrivals(3000)), 0.85)
	}
}
