package watch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// maxProgressRequestCount bounds the answers that a stream accumulates while it is behind.
const maxProgressRequestCount = 16

// progressState is the part of a stream that decides progress responses. A
// response for revision R follows a round that delivered everything up to R.
type progressState struct {
	// minimumRevision is the store's revision at the last create or progress
	// request. No progress response is below it.
	minimumRevision mvcc.Revision
	// maxStartRevision bounds the startRevision of the stream's watchers.
	maxStartRevision     mvcc.Revision
	progressRequestCount int
	// broadcastCount counts the responses for the whole stream; the last was for broadcastRevision.
	broadcastCount    uint64
	broadcastRevision mvcc.Revision

	// progressTimer exists once a watcher has asked for notifications. It sets hasProgressTick.
	progressTimer   *wait.Timer
	hasProgressTick atomic.Bool
	// areNotificationsDue means that a tick waits for minimumRevision to be published.
	areNotificationsDue bool
	// notifiedWatchers have yet to receive their notifications of the current round.
	notifiedWatchers []*watcher
}

func (s *Stream) addProgressWatcher(w *watcher, current mvcc.Revision) {
	s.minimumRevision = current
	s.maxStartRevision = max(s.maxStartRevision, w.startRevision)
	w.broadcastCount = s.broadcastCount
	if w.notifiesProgress && s.progressTimer == nil {
		s.progressTimer = s.hub.timers.AfterFunc(s.drawProgressInterval(), func() {
			s.hasProgressTick.Store(true)
			s.wakeSender()
		})
	}
}

// drawProgressInterval adds up to 10%, so that streams opened together do not notify together.
func (s *Stream) drawProgressInterval() time.Duration {
	interval := s.hub.options.ProgressNotifyInterval
	return interval + rand.N(interval/10)
}

func (s *Stream) stopProgressTimer() {
	if s.progressTimer != nil {
		s.progressTimer.Stop()
	}
}

// canBroadcast applies etcd's condition: there is a watcher, and none starts after revision.
func (s *Stream) canBroadcast(revision mvcc.Revision) bool {
	if s.maxStartRevision > revision {
		s.maxStartRevision = 0
		for _, w := range s.watchers {
			s.maxStartRevision = max(s.maxStartRevision, w.startRevision)
		}
	}
	return len(s.watchers) > 0 && s.maxStartRevision <= revision
}

// requestProgress records a progress request. etcd drops one while a watcher is
// behind; here it is answered when the stream has caught up.
func (s *Stream) requestProgress() {
	if current, _ := s.hub.options.Store.GetRevisions(); s.canBroadcast(current) {
		s.minimumRevision = current
		s.progressRequestCount = min(s.progressRequestCount+1, maxProgressRequestCount)
	}
}

func (s *Stream) isProgressWaiting() bool {
	return s.round.revision < s.minimumRevision && (s.progressRequestCount > 0 || s.areNotificationsDue)
}

// beginProgress selects the watchers to notify: those that asked for it and had no event since the previous tick.
func (s *Stream) beginProgress() {
	s.state = stateProgress
	if s.hasProgressTick.Swap(false) {
		s.progressTimer.Reset(s.drawProgressInterval())
		s.areNotificationsDue = true
	}
	if !s.areNotificationsDue || s.round.revision < s.minimumRevision {
		return
	}
	s.areNotificationsDue = false
	for _, w := range s.watchers {
		if w.notifiesProgress && !w.hasEventsSinceProgressTick && w.startRevision <= s.round.revision && w.isCaughtUp(s.round.revision) {
			s.notifiedWatchers = append(s.notifiedWatchers, w)
		}
		w.hasEventsSinceProgressTick = false
	}
}

// sendNextProgress is a step of stateProgress.
func (s *Stream) sendNextProgress() (waitReason, error) {
	revision := s.round.revision
	isBroadcastDue := s.progressRequestCount > 0 && !s.round.hasBacklog && revision >= s.minimumRevision
	if isBroadcastDue && !s.canBroadcast(revision) {
		s.progressRequestCount, isBroadcastDue = 0, false
	}
	if len(s.notifiedWatchers) == 0 && !isBroadcastDue {
		s.notifiedWatchers = nil
		return s.finishRound(), nil
	}
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(revision)}, WatchId: noWatchID}
	if len(s.notifiedWatchers) > 0 {
		w := s.notifiedWatchers[0]
		response.WatchId, w.deliveredRevision, s.notifiedWatchers = w.id, revision, s.notifiedWatchers[1:]
	} else {
		s.recordBroadcast(revision)
	}
	return waitNone, s.writeResponse(p, response)
}

func (s *Stream) recordBroadcast(revision mvcc.Revision) {
	if invariants.Enabled {
		for _, w := range s.watchers {
			invariants.Assert(w.isCaughtUp(revision), "progress at revision %d precedes an event of watcher %d", revision, w.id)
		}
	}
	s.progressRequestCount--
	s.broadcastCount++
	s.broadcastRevision = revision
}
