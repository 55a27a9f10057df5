package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

const (
	// maxMarkDistance is how long before Point.Time the restored revision may have been read, if the next read has returned a higher one.
	maxMarkDistance = 100 * time.Millisecond
	// maxStandbyMarkDistance includes the delay of a standby behind its source.
	maxStandbyMarkDistance = 500 * time.Millisecond
	// maxSettingsAge is how long into an outage the leases, users, roles and tenants from before it are restored. No revision shows their changes.
	maxSettingsAge = 3 * time.Second
)

// noTarget is the target revision while it is unknown.
const noTarget mvcc.Revision = math.MaxInt64

// archiveReplayer selects the changes that lead from a snapshot to a Point.
type archiveReplayer struct {
	ExtractOptions
	archive   *catalog
	base      Snapshot
	directory string

	// revision is the last one that has been applied.
	revision, target mvcc.Revision
	// lastMark is the latest one that is not after Point.Time. The snapshot is no mark, because its revision is older than its Time.
	lastMark timeMark
	// previous is the record of the last applied segment.
	previous segmentRecord
	// lastWholeIndex is the last segment of which no change was omitted, and confirmedRevision is the highest through that segment.
	lastWholeIndex    segmentIndex
	confirmedRevision mvcc.Revision
	// leaseIndexes maps each existing lease to the segment of its last SetLease, or to zero if it is from the snapshot.
	leaseIndexes map[mvcc.LeaseID]segmentIndex
	// lateLeaseIDs has the leases of the applied keys whose SetLease may follow the segment previous.
	lateLeaseIDs    map[mvcc.LeaseID]struct{}
	skippedRevokes  skippedRevokes
	provisionalTTLs provisionalTTLs
	// isFromRelease040 describes the last segment with time marks that playSegment has passed.
	isFromRelease040 bool
}

func newArchiveReplayer(options ExtractOptions, archive *catalog, base Snapshot, directory string) *archiveReplayer {
	p := &archiveReplayer{
		ExtractOptions: options, archive: archive, base: base, directory: directory, leaseIndexes: map[mvcc.LeaseID]segmentIndex{},
		revision: base.Revision, target: noTarget, lateLeaseIDs: map[mvcc.LeaseID]struct{}{},
		skippedRevokes: skippedRevokes{precedingDeletionRevisions: map[mvcc.LeaseID]mvcc.Revision{}},
	}
	if options.Point.Revision != 0 {
		p.target = options.Point.Revision
	}
	return p
}

// readHighestRevision returns the highest revision in the newest snapshot and in the last intact segment.
func (p *archiveReplayer) readHighestRevision(ctx context.Context) (mvcc.Revision, error) {
	highest := p.archive.getNewestSnapshot().Revision
	for _, index := range slices.Backward(p.archive.segmentIndexes) {
		err := readSegment(ctx, p.Store, p.directory, index, func(s *segment) error {
			highest = max(highest, s.LastRevision)
			return nil
		})
		if !isArchiveDefect(err) {
			return highest, err
		}
	}
	return highest, nil
}

// playSegments passes the changes up to the Point to apply, and returns its revision.
func (p *archiveReplayer) playSegments(ctx context.Context, apply func(changes.Change) error) (mvcc.Revision, error) {
	lastIndex := p.archive.getLastIndex()
	var currentIndex segmentIndex
	applyAndTrack := func(change changes.Change) error {
		// playLateLeases advances p.previous before it applies a change.
		p.provisionalTTLs.addAppliedChange(change, max(currentIndex, p.previous.Index))
		return apply(change)
	}
	for index := p.base.firstIndex; index <= lastIndex && p.revision < p.target; index++ {
		currentIndex = index
		if err := readSegment(ctx, p.Store, p.directory, index, func(s *segment) error { return p.playSegment(s, applyAndTrack) }); err != nil {
			return 0, p.addLastRevision(err)
		}
		if p.ReportProgress != nil {
			p.ReportProgress("applying segments", int64(index-p.base.firstIndex), int64(lastIndex-p.base.firstIndex))
		}
	}
	switch completeTime := p.archive.head.CompleteTime; {
	case p.target != noTarget && p.revision < p.target:
		return 0, fmt.Errorf("%w: it ends with revision %d, before %d", ErrNotArchived, p.revision, p.target)
	case p.target == noTarget && p.Point.Time.After(completeTime):
		return 0, fmt.Errorf("%w: it is complete only until %s; without --time, you get its last state", ErrNotArchived, FormatTime(completeTime))
	}
	if err := p.playLateLeases(ctx, applyAndTrack); err != nil || p.target == noTarget {
		return p.revision, err
	}
	return p.revision, p.playFinalTTLs(ctx, max(currentIndex, p.base.firstIndex+1), apply)
}

func (p *archiveReplayer) addLastRevision(err error) error {
	if isArchiveDefect(err) || errors.Is(err, errChainEnded) {
		return fmt.Errorf("%w (--revision %d is the last before it)", err, p.revision)
	}
	return err
}

var errChainEnded = fmt.Errorf("%w: `levee backup` has missed revisions", ErrNotArchived)

func (p *archiveReplayer) playSegment(s *segment, apply func(changes.Change) error) error {
	p.provisionalTTLs.addSegment(s)
	isAfterTime := !p.Point.Time.IsZero() && s.EndTime.After(p.Point.Time)
	if !p.Point.Time.IsZero() && p.target == noTarget {
		if err := p.readTimeMarks(s, isAfterTime); err != nil {
			return err
		} else if p.revision == p.target {
			return p.playSettings(s, apply)
		}
	}
	if err := p.checkContinuity(s); err != nil {
		return err
	}
	if len(s.TimeMarks) > 0 {
		p.isFromRelease040 = !s.hasTimedMark()
	}
	if s.Index == p.base.firstIndex {
		// All of its changes precede the snapshot.
		p.previous = s.segmentRecord
		return nil
	}
	// nextRevision is that of the first event after the target.
	var nextRevision mvcc.Revision
	firstRevision := p.revision + 1
	// After a RemoveLease that follows the Point, a SetLease belongs to another grant of the ID.
	isRemovedLater := map[mvcc.LeaseID]bool{}
	err := s.visitChanges(func(change changes.Change) error {
		switch p.trackSkippedRevokes(change); {
		case !change.IsEvent():
			// The TTL of a key's lease follows the key.
			isLaterGrant := isGrantedAfter(change, p.target)
			if change.Kind == changes.SetLease && !isLaterGrant && !isRemovedLater[change.Lease] || nextRevision == 0 && (!isAfterTime || isRecordedBy(change, p.Point.Time)) {
				p.recordLeaseChange(change, s.Index)
				return apply(change)
			} else if change.Kind == changes.RemoveLease || isLaterGrant {
				isRemovedLater[change.Lease] = true
				delete(p.lateLeaseIDs, change.Lease)
			}
		case change.Revision > p.target && nextRevision == 0:
			nextRevision = change.Revision
		case change.Revision <= p.target && change.Revision >= firstRevision:
			if p.revision = change.Revision; change.Lease != mvcc.NoLease && change.Revision > s.getCompleteRevision() {
				p.lateLeaseIDs[change.Lease] = struct{}{}
			}
			return apply(change)
		}
		return nil
	})
	if err == nil && s.LastRevision > p.target && p.revision != p.target && nextRevision != p.target+1 {
		return fmt.Errorf("%w: the cluster has skipped revision %d, and the last one before it is %d", ErrNotArchived, p.target, p.revision)
	}
	if err == nil && nextRevision == 0 && !isAfterTime {
		if p.lastWholeIndex, p.confirmedRevision = s.Index, max(p.confirmedRevision, s.ConfirmedRevision); s.AllLeasesSince > p.base.firstIndex {
			err = p.removeLeasesBefore(s.AllLeasesSince, apply)
		}
	}
	p.revision, p.previous = min(max(p.revision, s.LastRevision), p.target), s.segmentRecord
	if p.revision <= s.getCompleteRevision() {
		clear(p.lateLeaseIDs)
	}
	return err
}

// isGrantedAfter reports whether change is the SetLease of a repeated grant to which no key belongs at revision.
func isGrantedAfter(change changes.Change, revision mvcc.Revision) bool {
	return change.Kind == changes.SetLease && change.Revision >= revision
}

// playSettings is playSegment for a segment whose events all follow the target.
func (p *archiveReplayer) playSettings(s *segment, apply func(changes.Change) error) error {
	if s.Index == p.base.firstIndex || s.ChainIndex > p.base.firstIndex {
		return nil
	}
	if err := p.checkContinuity(s); err != nil {
		return err
	}
	hasPassedTarget := false
	return s.visitChanges(func(change changes.Change) error {
		p.trackSkippedRevokes(change)
		if hasPassedTarget = hasPassedTarget || change.IsEvent() && change.Revision > p.target; change.IsEvent() || hasPassedTarget || !isRecordedBy(change, p.Point.Time) {
			return nil
		}
		p.recordLeaseChange(change, s.Index)
		return apply(change)
	})
}

func (p *archiveReplayer) recordLeaseChange(change changes.Change, index segmentIndex) {
	switch change.Kind {
	case changes.SetLease:
		p.leaseIndexes[change.Lease] = index
	case changes.RemoveLease:
		delete(p.leaseIndexes, change.Lease)
		delete(p.lateLeaseIDs, change.Lease)
	default:
	}
}

// removeLeasesBefore removes the leases that no segment from firstIndex on has set. They have ended while `levee backup` did not run.
func (p *archiveReplayer) removeLeasesBefore(firstIndex segmentIndex, apply func(changes.Change) error) error {
	// The state hash depends on the order.
	for _, id := range slices.Sorted(maps.Keys(p.leaseIndexes)) {
		if p.leaseIndexes[id] < firstIndex {
			delete(p.leaseIndexes, id)
			if err := apply(changes.Change{Kind: changes.RemoveLease, Lease: id}); err != nil {
				return err
			}
		}
	}
	return nil
}

// readTimeMarks sets the target if s is the first segment that ends after Point.Time.
func (p *archiveReplayer) readTimeMarks(s *segment, isAfterTime bool) error {
	nextMark := timeMark{Time: s.EndTime, Revision: noTarget}
	marks := s.TimeMarks
	if s.ChainIndex > p.base.firstIndex {
		// The revisions of a later chain can belong to another history.
		if marks = nil; !s.PreviousChainTime.IsZero() {
			marks = []timeMark{{Time: s.PreviousChainTime, Revision: p.previous.LastRevision}}
		}
	}
	for _, mark := range marks {
		if mark.Time.After(p.Point.Time) {
			nextMark = mark
			break
		} else if mark.Revision >= p.lastMark.Revision {
			p.lastMark = mark
		}
	}
	if !isAfterTime {
		return nil
	}
	p.target = max(p.revision, p.lastMark.Revision)
	covering := p.lastMark
	// A promotion does not give a standby the writes that it lacked.
	if nextMark.Revision <= p.target && (nextMark.IsStandby || !p.lastMark.IsStandby) {
		covering = nextMark
	}
	if !covering.coversTime(p.Point.Time) {
		return fmt.Errorf("%w: `levee backup` did not reach the cluster in time, or that was a standby and behind its source, between %s (revision %d) and %s; use --revision",
			ErrNotArchived, FormatTime(covering.getCompleteTime()), p.target, FormatTime(nextMark.Time))
	}
	return p.checkOutage(s)
}

// checkOutage takes the first segment that ends after Point.Time.
func (p *archiveReplayer) checkOutage(s *segment) error {
	cause := "`levee backup` did not reach the cluster"
	if s.OutageTime.IsZero() {
		cause = "release 0.4.0 has not recorded whether it reached the cluster"
		if err := s.inferOutage(p.previous); err != nil {
			return err
		}
	}
	if !s.OutageTime.IsZero() && min(p.Point.Time.Sub(s.OutageTime), p.Point.Time.Sub(p.base.Time)) > maxSettingsAge {
		return fmt.Errorf("%w: %s between %s and %s, so it lacks the leases, users and tenants of that time; use one of those times, or --revision %d",
			ErrNotArchived, cause, FormatTime(s.OutageTime), FormatTime(s.EndTime), p.target)
	}
	return nil
}

func (p *archiveReplayer) checkContinuity(s *segment) error {
	if p.previous.Index != 0 {
		if err := s.checkFollows(p.previous); err != nil {
			return err
		}
	}
	if s.Index == p.base.firstIndex && s.LastRevision > p.base.Revision {
		return fmt.Errorf("%s: %w: it ends with revision %d, after %s", s.Index.getName(), ErrDamaged, s.LastRevision, p.base.GetName())
	}
	if s.ChainIndex > p.base.firstIndex {
		return fmt.Errorf("%w, and %s starts after revision %d", errChainEnded, s.Index.getName(), s.AfterRevision)
	}
	return nil
}

// checkFollows detects a segment of another archive.
func (r segmentRecord) checkFollows(previous segmentRecord) error {
	if r.ChainIndex != r.Index && (r.ChainIndex != previous.ChainIndex || r.ClusterID != previous.ClusterID || r.AfterRevision != previous.LastRevision) {
		return fmt.Errorf("%s: %w: it continues revision %d of cluster %x, and %s ends with revision %d of cluster %x",
			r.Index.getName(), ErrDamaged, r.AfterRevision, r.ClusterID, previous.Index.getName(), previous.LastRevision, previous.ClusterID)
	}
	return nil
}
