package verify

import (
	"context"
	"fmt"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

const (
	watcherCount = 6
	// stallDuration exceeds the testbed's --watch-stall-timeout.
	stallDuration           = 3 * time.Second
	progressRequestInterval = 100 * time.Millisecond
)

// watchBehavior says how a client treats one stream.
type watchBehavior struct {
	// lifetime is 0 for a stream that stays open until the workload stops.
	lifetime time.Duration
	// stall follows the first event, and responseDelay every response.
	stall, responseDelay time.Duration
	requestsProgress     bool
}

// watchObjects follows streams until one has reached the final revision. Most
// streams resume the one before, on another member.
func (a *actor) watchObjects() {
	var watches []history.Watch
	for wait.SleepFor(a.ctx, retryInterval) == nil {
		behavior := a.drawWatchBehavior()
		if watches == nil || a.running.Err() == nil && a.drawOneIn(3) {
			watches = a.drawWatches()
		}
		stream, isFinished := a.followStream(watches, behavior)
		if isFinished {
			return
		}
		watches = stream.GetResumedWatches()
		if a.drainTimeout.Err() != nil {
			last := stream.Close()
			a.session.RecordIncident(history.IncidentWatchStuck, fmt.Sprintf("watches %+v did not reach revision %d; the last stream, %v, ended with: %v",
				watches, a.finalRevision.Load(), last.Call, last.Error))
			return
		}
	}
}

// drawWatchBehavior gives two watchers the job of being too slow, and two that of
// staying connected through faults.
func (a *actor) drawWatchBehavior() watchBehavior {
	behavior := watchBehavior{requestsProgress: a.drawOneIn(2), lifetime: a.drawDuration(200*time.Millisecond, 3*time.Second)}
	switch a.index % 3 {
	case 0:
		behavior.lifetime += stallDuration + time.Second
		if a.drawOneIn(4) {
			behavior.responseDelay = 50 * time.Millisecond
		} else {
			behavior.stall = stallDuration
		}
	case 1:
		behavior.lifetime = 0
	}
	return behavior
}

// drawWatches returns watches of which the first covers all keys or all objects.
func (a *actor) drawWatches() []history.Watch {
	watches := make([]history.Watch, []int{1, 1, 3, 20}[a.random.IntN(4)])
	// Only a stream with a single watch is evicted, and a run requires evictions.
	if a.index%watcherCount == 0 {
		watches = watches[:1]
	}
	for i := range watches {
		watch := &watches[i]
		switch {
		case i == 0:
			watch.Keys = a.session.GetPrefixRange([]string{"", objectDirectory}[a.random.IntN(2)])
		case i%4 == 1:
			watch.Keys = a.drawGroupRange()
		default:
			watch.Keys.Start = []string{a.drawObjectKey(), a.drawRegisterKey()}[i%2]
		}
		watch.ReturnsPrevious, watch.AllowsFragments = a.drawOneIn(2), a.drawOneIn(2)
		watch.OmitsPuts, watch.OmitsDeletes = i > 0 && a.drawOneIn(8), a.drawOneIn(8)
		switch a.random.IntN(5) {
		case 0:
			watch.StartRevision = a.drawPastRevision() + 1
		case 1, 2:
			watch.StartRevision = max(a.oldestRevision.Load(), a.initialRevision+1)
		case 3:
			// A future start suspends progress responses for the whole stream.
			if len(watches) == 1 {
				watch.StartRevision = a.session.GetNewestRevision() + 200
			}
		}
	}
	return watches
}

// followStream returns the closed stream, and whether it reached the final revision.
func (a *actor) followStream(watches []history.Watch, behavior watchBehavior) (*record.WatchStream, bool) {
	ctx, cancel := context.WithCancel(a.drainTimeout)
	if behavior.lifetime > 0 {
		ctx = record.RequireLeader(ctx)
	}
	stream := a.drawClient().OpenWatchStream(ctx, watches...)
	var timer sync.WaitGroup
	timer.Go(func() {
		defer cancel()
		a.requestProgressUntilEnd(ctx, stream, behavior)
	})
	defer func() {
		cancel()
		timer.Wait()
		stream.Close()
	}()
	for delay := behavior.stall + behavior.responseDelay; ; {
		response, isOpen := stream.ReceiveResponse()
		finalRevision := a.finalRevision.Load()
		if isFinished := finalRevision != 0 && stream.HasReached(finalRevision); isFinished || !isOpen || response.IsCanceled && len(watches) == 1 {
			return stream, isFinished
		}
		if len(response.Events) > 0 && delay > 0 {
			_ = wait.SleepFor(a.running, delay)
			delay = behavior.responseDelay
		}
	}
}

// requestProgressUntilEnd returns when the stream must end. Its lifetime does not
// apply once the workload stops, so that a stuck stream is not replaced.
func (a *actor) requestProgressUntilEnd(ctx context.Context, stream *record.WatchStream, behavior watchBehavior) {
	for startTime := time.Now(); wait.SleepFor(ctx, progressRequestInterval) == nil; {
		isDraining := a.finalRevision.Load() != 0
		if !isDraining && behavior.lifetime > 0 && time.Since(startTime) > behavior.lifetime {
			return
		}
		if isDraining && stream.HasReached(a.finalRevision.Load()) {
			return
		}
		if isDraining || behavior.requestsProgress {
			stream.RequestProgress()
		}
	}
}
