package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

var (
	// ErrClosed ends the streams of a closed Hub.
	ErrClosed = errors.New("watch hub is closed")
	// ErrAborted ends a stream that cannot continue. Its client can resume on a new one.
	ErrAborted = errors.New("watch stream aborted")
)

// maxReportedWatchCount keeps an eviction's status within gRPC's limit on trailers.
const maxReportedWatchCount = 100

// WatchPosition states that the transport received every event of a watch up to
// LastDeliveredRevision, and no later one.
type WatchPosition struct {
	WatchID               int64
	LastDeliveredRevision mvcc.Revision
}

// EvictionError ends a stream that was too slow. It follows every response that it counts as delivered.
type EvictionError struct {
	reason evictionReason
	// LastDeliveredRevision is the lowest of all watches on the stream.
	LastDeliveredRevision mvcc.Revision
	// Positions holds up to 100 watches, those with the lowest revisions, in ascending order.
	Positions []WatchPosition
}

func (e *EvictionError) Error() string {
	return fmt.Sprintf("watch stream evicted because %s; %s; resume each watch after the last event that you processed",
		e.reason.getDescription(), formatDeliveredRevision(e.LastDeliveredRevision))
}

func formatDeliveredRevision(revision mvcc.Revision) string {
	return fmt.Sprintf("last_delivered_revision=%d", revision)
}

// getEvictionRevision reports an idle watcher at the published revision, so that
// its last event, which may be compacted by now, does not become the lowest.
func (w *watcher) getEvictionRevision(published mvcc.Revision) mvcc.Revision {
	if w.isCaughtUp(published) {
		return max(w.getDeliveredRevision(), published)
	}
	return w.getDeliveredRevision()
}

func (s *Stream) newEvictionError() *EvictionError {
	published := s.hub.getPublishedRevision()
	positions := make([]WatchPosition, 0, len(s.watchers))
	for _, w := range s.watchers {
		positions = append(positions, WatchPosition{WatchID: w.id, LastDeliveredRevision: w.getEvictionRevision(published)})
	}
	slices.SortFunc(positions, func(a, b WatchPosition) int {
		return cmp.Or(cmp.Compare(a.LastDeliveredRevision, b.LastDeliveredRevision), cmp.Compare(a.WatchID, b.WatchID))
	})
	eviction := &EvictionError{reason: *s.evictionReason.Load(), LastDeliveredRevision: published}
	if s.canceledRevision != nil {
		eviction.LastDeliveredRevision = *s.canceledRevision
	}
	if len(positions) > 0 {
		eviction.LastDeliveredRevision = positions[0].LastDeliveredRevision
		eviction.Positions = slices.Clone(positions[:min(len(positions), maxReportedWatchCount)])
	}
	return eviction
}
