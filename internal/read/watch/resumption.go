package watch

import (
	"errors"
	"fmt"
	"math"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

// These values of watcher.skippedRevisionCount are not counts.
const (
	resumptionNotStarted = 0
	resumptionPending    = -1
	resumptionRefused    = -2
)

// canSkipHistory reports whether skipUnchangedHistory applies to a watch of keys.
func (s *Stream) canSkipHistory(keys mvcc.KeyRange) bool {
	return s.clientKind == ClientV3 && keys.IsSingleKey()
}

// skipUnchangedHistory returns the first revision that a watch of keys from startRevision needs. That is startRevision, unless it
// is compacted and the watch's only key has provably not changed since. clientv3 resumes an idle watch there after any broken
// stream, and its Barrier takes the compaction error for a release.
func (s *Stream) skipUnchangedHistory(keys mvcc.KeyRange, startRevision mvcc.Revision) (mvcc.Revision, error) {
	store := s.hub.options.Store
	if _, compacted := store.GetRevisions(); !s.canSkipHistory(keys) || startRevision == 0 || startRevision >= compacted {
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

// resumeOrCancelCompacted applies skipUnchangedHistory to w, whose cursor at nextRevision a compaction or a snapshot has passed.
// The whole stream waits for that read, so the count of goroutines does not depend on the count of watchers.
func (s *Stream) resumeOrCancelCompacted(w *watcher, nextRevision mvcc.Revision) (waitReason, error) {
	if !s.canSkipHistory(w.group.keyRange) || w.hasForeignRevision || w.startRevision < s.getGapEnd(w) {
		return s.cancelCompacted(w)
	}
	switch skippedCount := w.skippedRevisionCount.Load(); skippedCount {
	case resumptionNotStarted:
		s.startResumption(w, nextRevision)
		return waitLoad, nil
	case resumptionPending:
		return waitLoad, nil
	case resumptionRefused:
		return s.cancelCompacted(w)
	default:
		w.skippedRevisionCount.Store(resumptionNotStarted)
		w.advanceCursor(mvcc.Sequence{Revision: nextRevision + mvcc.Revision(skippedCount)})
		w.isCompacted, s.round.hasBacklog, s.round.needsRepeat = false, true, true
		return waitNone, nil
	}
}

// startResumption requires that the cursor of w stays at nextRevision until the sender has taken the result.
func (s *Stream) startResumption(w *watcher, nextRevision mvcc.Revision) {
	keys := w.group.keyRange
	w.skippedRevisionCount.Store(resumptionPending)
	s.waiters.Go(func() {
		revision, err := s.skipUnchangedHistory(keys, nextRevision)
		if err != nil {
			s.fail(err)
			return
		}
		if revision > nextRevision {
			// A cursor that skips too few revisions is compacted again, and skips the rest then.
			w.skippedRevisionCount.Store(int32(min(revision-nextRevision, math.MaxInt32)))
		} else {
			w.skippedRevisionCount.Store(resumptionRefused)
		}
		s.wakeSender()
	})
}

// isContinuousHistory reports whether a client that resumes at startRevision cannot have seen changes that a recovery has lost.
// A recovery that compacts records no mvcc.RevisionGap. It skips to the clock, and so by more than maxFutureRevisionCount.
func (s *Stream) isContinuousHistory(startRevision, compacted mvcc.Revision) bool {
	_, isInGap := s.hub.options.Store.GetRevisionGaps().Find(startRevision - 1)
	return !isInGap && (compacted < minForeignRevision || compacted-startRevision <= maxFutureRevisionCount)
}
