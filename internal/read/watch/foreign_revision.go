package watch

import (
	"context"

	"levee.example/levee/internal/storage/mvcc"
)

// A foreign revision is one that a later restore or migration of this cluster's data can have assigned. See journal/revision-bump.md.
const (
	// Such a cluster starts at or above the Unix time in microseconds, which has exceeded minForeignRevision since 2001.
	minForeignRevision = 1e15
	// A watch from above maxForeignRevision is meant to get no event, as is the one with which grpc-proxy detects the loss of a leader.
	maxForeignRevision = 1 << 62
	// maxFutureRevisionCount is about one second of that clock. A watch that is fewer revisions ahead waits, as in etcd.
	maxFutureRevisionCount = 1 << 20
)

// SetReadBarrier takes a function that returns once the store has every acknowledged write. It must precede HandleRequest.
func (s *Stream) SetReadBarrier(waitLinearizable func(context.Context) error) {
	s.waitLinearizable = waitLinearizable
}

// isForeignRevision reports whether a watch from startRevision would wait for the revisions of another cluster.
func (s *Stream) isForeignRevision(startRevision mvcc.Revision) (bool, error) {
	if s.waitLinearizable == nil || startRevision < minForeignRevision || startRevision > maxForeignRevision || !s.isFarAhead(startRevision) {
		return false, nil
	}
	// This member may lag behind the one from which the client has the revision.
	err := s.waitLinearizable(s.transport.Context())
	return s.isFarAhead(startRevision), err
}

func (s *Stream) isFarAhead(revision mvcc.Revision) bool {
	store := s.hub.options.Store
	current, _ := store.GetRevisions()
	uncrossed, _ := store.GetRevisionGaps().Find(current + 1)
	return revision-max(current, uncrossed.End) > maxFutureRevisionCount
}
