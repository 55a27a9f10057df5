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

// resumesIdleWatches reports whether the client can be clientv3 or npm's etcd3, which resume each watch after its last response.
func (s *Stream) resumesIdleWatches() bool { return s.mayBeClientV3() || s.stopsAfterRefusal }

// skipUnchangedHistory returns the first revision that a watch of keys from startRevision needs. That is startRevision, unless it
// is compacted and keys have provably not changed since. clientv3 resumes an idle watch there after any broken
// stream. Its Barrier takes the compaction error for a release, and its naming package stops updating.
func (s *Stream) skipUnchangedHistory(keys mvcc.KeyRange, startRevision mvcc.Revision) (firstRevision mvcc.Revision, err error) {
	if _, compacted := s.hub.options.Store.GetRevisions(); !s.resumesIdleWatches() || startRevision == 0 || startRevision >= compacted {
		return startRevision, nil
	}
	if firstRevision = startRevision; keys.IsSingleKey() {
		firstRevision, err = s.skipUnchangedVersion(keys.Start, startRevision)
	}
	if firstRevision == startRevision && err == nil {
		firstRevision, err = s.hub.compactedHistory.skipUnchangedRevisions(s.transport.Context(), keys, startRevision)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: read the history of a resumed watch: %w", ErrAborted, err)
	}
	return firstRevision, nil
}

// skipUnchangedVersion is skipUnchangedHistory for a key that exists. It needs no compactedHistory, and so also works after a restart or a snapshot.
func (s *Stream) skipUnchangedVersion(key []byte, startRevision mvcc.Revision) (mvcc.Revision, error) {
	store := s.hub.options.Store
	firstRevision := startRevision
	err := s.hub.options.Scheduler.RunStep(s.transport.Context(), admission.PointRead, s.transport.GetClientID(), func() error {
		current, compacted := store.GetRevisions()
		// The next compaction is less likely to pass current. A key that has changed since can still be unchanged at compacted.
		for _, revision := range [...]mvcc.Revision{current, compacted} {
			version, isLive, err := store.GetVersion(key, mvcc.AtRevision(revision))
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
	return firstRevision, err
}

// resumeOrCancelCompacted applies skipUnchangedHistory to w, whose cursor at nextRevision a compaction or a snapshot has passed.
// The whole stream waits for that read, so the count of tasks does not depend on the count of watchers.
func (s *Stream) resumeOrCancelCompacted(w *watcher, nextRevision mvcc.Revision) (waitReason, error) {
	if !s.resumesIdleWatches() || w.hasForeignRevision || w.startRevision < s.getGapEnd(w) {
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
	s.hub.diskTasks.addTask(s, func() {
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
