package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

const simulatedRowTime = 500 * time.Nanosecond

// runSimulatedRead works in steps on the one core, which clients take in turns.
func runSimulatedRead(ctx context.Context, s *Scheduler, core *fairqueue.Semaphore, client budget.ClientID, totalRowCount int) error {
	ticket := s.NewReadTicket(ctx, client)
	defer ticket.Release()
	for rowCount, class := 0, ShortRangeRead; rowCount < totalRowCount; class = List {
		if err := ticket.WaitForStep(class, rowCount); err != nil {
			return err
		}
		stepRowCount := min(ShortReadRowCount, totalRowCount-rowCount)
		if err := runOnWorker(ctx, core, client, func() error {
			time.Sleep(time.Duration(stepRowCount) * simulatedRowTime)
			return nil
		}); err != nil {
			return err
		}
		rowCount += stepRowCount
	}
	return ctx.Err()
}

func TestReadsOfAnySizeKeepTheirRateUnderOverloadAndDelayNoSmallRead(t *testing.T) {
	for name, rowCount := range map[string]int{"short": 4000, "just above a level": 5000, "two levels": 40_000, "a tenth of the timeout": 200_000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, core, random := NewScheduler(2), fairqueue.NewSemaphore(1), rand.New(rand.NewPCG(1, 0))
				readTime := time.Duration(rowCount) * simulatedRowTime
				const duration = 8 * time.Second
				var successCount atomic.Int64
				var reads sync.WaitGroup
				for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(readTime / 4) {
					client := budget.ClientID(1 + random.IntN(4))
					reads.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						defer cancel()
						if runSimulatedRead(ctx, s, core, client, rowCount) == nil && time.Since(startTime) > duration/2 && time.Since(startTime) <= duration {
							successCount.Add(1)
						}
					})
				}
				startTime := time.Now()
				require.NoError(t, runSimulatedRead(t.Context(), s, core, 100, 10))
				require.Less(t, time.Since(startTime), 50*time.Millisecond)
				reads.Wait()
				require.Greater(t, float64(successCount.Load()), 0.8*float64(duration/2/readTime))
			})
		})
	}
}

func TestSlowClientsDoNotKeepTheirTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, startTime, resumed := NewScheduler(2), time.Now(), make(chan struct{})
		defer close(resumed)
		var shortReads sync.WaitGroup
		for range 100 {
			shortReads.Go(func() {
				ticket := s.NewReadTicket(t.Context(), 1)
				if ticket.WaitForStep(ShortRangeRead, 0) == nil {
					time.Sleep(time.Millisecond)
					ticket.ReleaseAfterWrite()
				}
			})
		}
		shortReads.Wait()
		require.LessOrEqual(t, time.Since(startTime), 100*time.Millisecond, "unwritten responses have filled the window")

		for range 2 * sendsPerWorker {
			ticket := s.NewReadTicket(t.Context(), 1)
			require.NoError(t, ticket.WaitForSend())
			go func() {
				defer ticket.Release()
				_ = ticket.WaitForClient(func() error { <-resumed; return nil })
			}()
		}
		ticket := s.NewReadTicket(t.Context(), 2)
		startTime = time.Now()
		require.NoError(t, ticket.WaitForSend())
		require.Equal(t, maxClientWait, time.Since(startTime))
	})
}

func TestRecentlyReadKeyWaitsForNoDiskRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, diskDone, key := NewScheduler(2), make(chan struct{}), []byte("key")
		defer close(diskDone)
		require.Equal(t, PointRead, s.GetPointReadClass(key))
		s.RecordPointRead(key)
		for range 100 {
			go func() { _ = s.RunStep(t.Context(), PointRead, 1, func() error { <-diskDone; return nil }) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, s.RunStep(ctx, s.GetPointReadClass(key), 1, func() error { return nil }))
		require.Equal(t, PointRead, s.GetPointReadClass([]byte("other")))
	})
}
