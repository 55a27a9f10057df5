package watch

import (
	"errors"
	"fmt"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

// skipUnchangedHistory returns the first revision that a watch of keys from startRevision needs. That is startRevision, unless it
// is compacted and the watch's only key has provably not changed since. clientv3 resumes an idle watch there after any broken
// stream, and its Barrier takes the compaction error for a release.
func (s *Stream) skipUnchangedHistory(keys mvcc.KeyRange, startRevision mvcc.Revision) (mvcc.Revision, error) {
	store := s.hub.options.Store
	if _, compacted := store.GetRevisions(); s.clientKind != ClientV3 || !keys.IsSingleKey() || startRevision == 0 || startRevision >= compacted {
		return startRevision, nil
	}
	firstRevision := startRevision
	err := s.hub.options.Scheduler.RunStep(s.transport.Context(), admission.PointRead, s.transport.GetClientID(), func() error {
		current, compacted := store.GetRevisions()
		// The next compaction is less likely to pass current. A key that has changed since can still be unchanged at compacted.
		for _, revision := range [...]mvcc.Revision{current, compacted} {
			version, isLive, err := store.GetVersion(keys.Start, mvcc.AtRevision(revision))
			if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
				return err
			}
			if isLive && version.Sequence.Revision < startRevision && s.isContinuousHistory(startRevision, compacted) {
				firstRevision = revision + 1
				break
			}
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("%w: read the key of a resumed watch: %w", ErrAborted, err)
	}
	return firstRevision, nil
}

// isContinuousHistory reports whether a client that resumes at startRevision cannot have seen changes that a recovery has lost.
// A recovery that compacts records no mvcc.RevisionGap. It skips to the clock, and so by more than maxFutureRevisionCount.
func (s *Stream) isContinuousHistory(startRevision, compacted mvcc.Revision) bool {
	_, isInGap := s.hub.options.Store.GetRevisionGaps().Find(startRevision - 1)
	return !isInGap && (compacted < minForeignRevision || compacted-startRevision <= maxFutureRevisionCount)
}
