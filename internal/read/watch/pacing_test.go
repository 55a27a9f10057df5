package watch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// blockingScheduler grants no bytes until unblocked is closed.
type blockingScheduler struct {
	*admission.Scheduler
	unblocked      chan struct{}
	requestedBytes atomic.Int64
}

func (*blockingScheduler) TrySend(admission.Class, int) bool { return false }

func (s *blockingScheduler) RequestSend(ctx context.Context, _ admission.Class, _ budget.ClientID, sizeBytes int, notify func()) (cancel func()) {
	s.requestedBytes.Add(int64(sizeBytes))
	ctx, cancel = context.WithCancel(ctx)
	go func() {
		select {
		case <-s.unblocked:
			notify()
		case <-ctx.Done():
		}
	}()
	return cancel
}

func TestOnlyCatchUpBeyondTheFreeBytesWaitsForTheScheduler(t *testing.T) {
	t.Parallel()
	const historyBytes, slackBytes = 4 << 20, 1 << 20
	// The larger values are written in pieces.
	for _, valueBytes := range []int{8 << 10, 512 << 10} {
		scheduler := &blockingScheduler{Scheduler: admission.NewScheduler(1), unblocked: make(chan struct{})}
		f := newFixture(t, Options{Scheduler: scheduler, MonitorInterval: time.Hour})
		f.putKeys("small/", 10, 1000)
		f.putKeys("large/", historyBytes/valueBytes, valueBytes)
		f.ageHistory()
		require.NoError(t, f.startWatch(newPrefixRequest("small/", 1)).receiveAll())

		c := f.startWatch(newPrefixRequest("live/", 0))
		c.createWatch(newPrefixRequest("large/", 1))
		f.putKeys("live/", historyBytes/valueBytes, valueBytes)
		require.NoError(t, c.receiveUntil(func() bool { return c.watches[0].deliveredRevision == f.getRevision() }))
		require.Less(t, f.getCounter("levee_watch_sent_bytes_total"), float64(historyBytes+slackBytes))
		waitUntil(t, c.stream.isBulk.Load)

		close(scheduler.unblocked)
		require.NoError(t, c.receiveAll())
		require.InDelta(t, historyBytes, scheduler.requestedBytes.Load(), slackBytes)
		waitUntil(t, func() bool { return !c.stream.isBulk.Load() })
	}
}

// lowPriorityBlocker runs no catch-up step of the low priority until unblocked is closed.
type lowPriorityBlocker struct {
	*admission.Scheduler
	unblocked chan struct{}
	hasWaiter atomic.Bool
}

func (s *lowPriorityBlocker) RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error {
	if class == admission.WatchCatchUp && fairqueue.GetTenant(ctx).Priority == fairqueue.Low {
		s.hasWaiter.Store(true)
		select {
		case <-s.unblocked:
		case <-ctx.Done():
		}
	}
	return s.Scheduler.RunStep(ctx, class, client, step)
}

func TestCatchUpDoesNotWaitForTheReadsOfALowerPriority(t *testing.T) {
	t.Parallel()
	scheduler := &lowPriorityBlocker{Scheduler: admission.NewScheduler(1), unblocked: make(chan struct{})}
	f := newFixture(t, Options{Scheduler: scheduler, MonitorInterval: time.Hour})
	f.putKeys("low/", 10, 100)
	f.putKeys("normal/", 10, 100)
	f.ageHistory()
	stream := newTestStream(t, f.hub)
	stream.ctx = fairqueue.AttachTenant(stream.ctx, fairqueue.Tenant{Name: "batch", Priority: fairqueue.Low})
	low := newHistoryChecker(f, stream.startServing(f.hub))
	low.createWatch(newPrefixRequest("low/", 1))
	waitUntil(t, scheduler.hasWaiter.Load)

	require.NoError(t, f.startWatch(newPrefixRequest("normal/", 1)).receiveAll())
	close(scheduler.unblocked)
	require.NoError(t, low.receiveAll())
}
