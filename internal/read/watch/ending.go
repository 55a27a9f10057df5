package watch

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// endingIntervalCount monitor intervals, 1 s by default, limit the time from End to the end of a stream.
const endingIntervalCount = 4

// errWatchRefused follows a refusal, so that a client with stopsAfterRefusal sends its remaining create requests on a new stream.
var errWatchRefused = fmt.Errorf("%w: a watch was refused; resume the others", ErrAborted)

// ending is the state of a stream after its first End.
type ending struct {
	err error
	// watchers have yet to be visited by sendFinalProgress. It is nil before the first visit. The sender owns it.
	watchers []*watcher
}

// End ends the stream with err, and sends no further revision. It does not block.
//
// clientv3 and npm's etcd3 resume each watch after its last response, which for an idle one can be compacted. So they first
// get the rest of a begun revision, and then the progress of those watches, unless that takes too long.
func (s *Stream) End(err error) {
	if !s.ending.CompareAndSwap(nil, &ending{err: err}) {
		return
	}
	if !s.acceptsFinalProgress() {
		s.fail(err)
		return
	}
	s.failLater(err)
	s.wakeSender()
}

func (s *Stream) acceptsFinalProgress() bool { return s.resumesIdleWatches() }

// failLater is fail after endingIntervalCount monitor intervals. The delay also paces Patroni, which watches again at once.
func (s *Stream) failLater(err error) {
	s.hub.timers.AfterFunc(endingIntervalCount*s.hub.options.MonitorInterval, func() { s.fail(err) })
}

// sendFinalProgress is the only step after End. It notifies no watcher that could resume without
// it, because a caller of clientv3 that has requested no notifications may not expect one.
func (s *Stream) sendFinalProgress(e *ending) (waitReason, error) {
	if !s.acceptsFinalProgress() {
		return waitNone, e.err
	}
	if e.watchers == nil {
		e.watchers = make([]*watcher, 0, len(s.watchers))
		for _, w := range s.watchers {
			e.watchers = append(e.watchers, w)
		}
	}
	if len(e.watchers) == 0 {
		return waitNone, e.err
	}
	w := e.watchers[0]
	_, compacted := s.hub.options.Store.GetRevisions()
	published := s.hub.getPublishedRevision()
	if published < compacted {
		s.hub.wakeAfterRevision(s, published)
		return waitIdle, nil
	}
	revision := w.getCompleteRevision(published)
	if delivered := w.getDeliveredRevision(); w.isCompacted || delivered >= compacted || delivered >= revision {
		e.watchers = e.watchers[1:]
		return waitNone, nil
	}
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	w.deliveredRevision, e.watchers = revision, e.watchers[1:]
	return waitNone, s.writeResponse(p, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(revision)}, WatchId: w.id})
}

// getCompleteRevision returns the highest revision, up to published, through which w has received every event.
func (w *watcher) getCompleteRevision(published mvcc.Revision) mvcc.Revision {
	if query := w.getQuery(published); !query.IsEmpty() {
		return query.From.Revision - 1
	}
	return published
}
