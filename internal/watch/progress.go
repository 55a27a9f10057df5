package watch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/mvcc"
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
	progressTimer   *time.Timer
	hasProgressTick atomic.Bool
	// areNotificationsDue means that a tick waits for minimumRevision to be published.
	areNotificationsDue bool
}

func (s *stream) addProgressWatcher(w *watcher, current mvcc.Revision) {
	s.minimumRevision = current
	s.maxStartRevision = max(s.maxStartRevision, w.startRevision)
	w.broadcastCount = s.broadcastCount
	if w.notifiesProgress && s.progressTimer == nil {
		s.progressTimer = time.AfterFunc(s.drawProgressInterval(), func() {
			s.hasProgressTick.Store(true)
			s.wakeSender()
		})
	}
}

// drawProgressInterval adds up to 10%, so that streams opened together do not notify together.
func (s *stream) drawProgressInterval() time.Duration {
	interval := s.hub.options.ProgressNotifyInterval
	return interval + rand.N(interval/10)
}

func (s *stream) stopProgressTimer() {
	if s.progressTimer != nil {
		s.progressTimer.Stop()
	}
}

// canBroadcast applies etcd's condition: there is a watcher, and none starts after revision.
func (s *stream) canBroadcast(revision mvcc.Revision) bool {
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
func (s *stream) requestProgress() {
	if current, _ := s.hub.options.Store.GetRevisions(); s.canBroadcast(current) {
		s.minimumRevision = current
		s.progressRequestCount = min(s.progressRequestCount+1, maxProgressRequestCount)
	}
}

func (s *stream) isProgressWaiting(published mvcc.Revision) bool {
	return published < s.minimumRevision && (s.progressRequestCount > 0 || s.areNotificationsDue)
}

// sendProgress sends the progress responses that are due after a round at the published revision.
func (s *stream) sendProgress(published mvcc.Revision, isCaughtUp bool) error {
	if s.hasProgressTick.Swap(false) {
		s.progressTimer.Reset(s.drawProgressInterval())
		s.areNotificationsDue = true
	}
	if published < s.minimumRevision {
		return nil
	}
	if s.areNotificationsDue {
		s.areNotificationsDue = false
		if err := s.sendNotifications(published); err != nil {
			return err
		}
	}
	for ; isCaughtUp && s.progressRequestCount > 0; s.progressRequestCount-- {
		if !s.canBroadcast(published) {
			continue
		}
		if err := s.sendResponse(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(published)}, WatchId: noWatchID}); err != nil {
			return err
		}
		s.broadcastCount++
		s.broadcastRevision = published
	}
	return nil
}

// sendNotifications notifies each watcher that asked for it and had no event since the previous tick.
func (s *stream) sendNotifications(published mvcc.Revision) error {
	if len(s.watchers) > maxWorkerWatcherCount {
		s.leaveWorker()
	}
	for _, w := range s.watchers {
		isIdle := !w.hasEventsSinceProgressTick
		w.hasEventsSinceProgressTick = false
		if !w.notifiesProgress || !isIdle || w.startRevision > published || !w.isCaughtUp(published) {
			continue
		}
		if err := s.sendResponse(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(published)}, WatchId: w.id}); err != nil {
			return err
		}
		w.deliveredRevision = published
	}
	return nil
}
