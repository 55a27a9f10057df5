package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

// Interval is consecutive revisions that an archive can reproduce.
type Interval struct {
	FirstRevision mvcc.Revision `json:"firstRevision"`
	LastRevision  mvcc.Revision `json:"lastRevision"`
	FirstTime     time.Time     `json:"firstTime"`
	LastTime      time.Time     `json:"lastTime"`
	// Outages limits the times, but not the revisions.
	Outages []Outage `json:"outages,omitempty"`
}

// Outage is a period in which `levee backup` did not reach the cluster, so that Point.Time cannot select it.
type Outage struct {
	StartTime time.Time `json:"startTime"`
	EndTime   time.Time `json:"endTime"`
}

// addSegment takes the record of the next segment of the interval's chain.
func (i *Interval) addSegment(record segmentRecord) {
	i.LastRevision = max(i.LastRevision, record.LastRevision)
	// A segment can end long after the cluster's last answer.
	for _, mark := range record.TimeMarks {
		if mark.Revision <= max(i.FirstRevision, record.getCompleteRevision()) {
			i.extendTo(mark.getCompleteTime())
		}
	}
	if !record.OutageTime.IsZero() && record.EndTime.Sub(i.FirstTime) > maxSettingsAge {
		startTime := slices.MaxFunc([]time.Time{record.OutageTime, i.FirstTime}, time.Time.Compare)
		// An outage can span several segments.
		if count := len(i.Outages); count > 0 && i.Outages[count-1].StartTime.Equal(startTime) {
			i.Outages = i.Outages[:count-1]
		}
		i.Outages = append(i.Outages, Outage{StartTime: startTime, EndTime: record.EndTime})
	}
}

func (i *Interval) extendTo(completeTime time.Time) {
	if completeTime.After(i.LastTime) {
		i.LastTime = completeTime
	}
}

// verifier visits the objects of an archive in the order of their indexes.
type verifier struct {
	store     objectstore.Store
	directory string
	intervals []Interval
	defects   []error
	// isOpen means that the next segment can extend the last of intervals.
	isOpen bool
	// previous is the record of the preceding segment if that is intact, and otherwise zero.
	previous segmentRecord
	// oldest is the first snapshot of the latest listing.
	oldest Snapshot
	// mayExpire is false once retention has not explained a missing object, so that many of those cause one listing.
	mayExpire bool
}

// Verify reads every object that a restore can need, with temporary files in workDirectory. It returns what
// can be restored, together with an error that names each missing or damaged object.
func Verify(ctx context.Context, store objectstore.Store, workDirectory string, reportProgress snapshot.ProgressFunc) (_ []Interval, err error) {
	archive, err := readCatalog(ctx, store)
	if err != nil {
		return nil, err
	} else if len(archive.snapshots) == 0 {
		return nil, archive.checkNewestSnapshot()
	}
	v := &verifier{store: store, oldest: archive.snapshots[0], mayExpire: true, defects: []error{archive.headErr, archive.checkNewestSnapshot()}}
	if v.directory, err = os.MkdirTemp(workDirectory, "levee-verify-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(v.directory)) }()
	snapshots, firstIndex, lastIndex := archive.snapshots, archive.snapshots[0].firstIndex, archive.getLastIndex()
	for index := firstIndex; index <= lastIndex && ctx.Err() == nil; index++ {
		var intact []Snapshot
		for ; len(snapshots) > 0 && snapshots[0].firstIndex == index; snapshots = snapshots[1:] {
			if err := v.verifySnapshot(ctx, snapshots[0]); err != nil {
				v.addDefect(ctx, err, func(oldest Snapshot) bool { return snapshots[0].GetName() < oldest.GetName() })
			} else {
				intact = append(intact, snapshots[0])
			}
		}
		v.extendIntervals(v.verifySegment(ctx, index), intact)
		reportProgress("verifying", int64(index-firstIndex), int64(lastIndex+1-firstIndex))
	}
	if v.isOpen && archive.head.CompleteTime.After(v.intervals[len(v.intervals)-1].FirstTime) {
		v.intervals[len(v.intervals)-1].LastTime = archive.head.CompleteTime
	}
	return v.intervals, errors.Join(append(v.defects, ctx.Err())...)
}

// addDefect ignores a missing object that retention has deleted since the first listing. Everything before it is then gone too.
func (v *verifier) addDefect(ctx context.Context, defect error, isExpired func(oldest Snapshot) bool) {
	if errors.Is(defect, ErrMissing) && !isExpired(v.oldest) && v.mayExpire {
		current, err := readCatalog(ctx, v.store)
		if v.mayExpire = err == nil && len(current.snapshots) > 0 && isExpired(current.snapshots[0]); v.mayExpire {
			v.oldest = current.snapshots[0]
		}
	}
	if errors.Is(defect, ErrMissing) && isExpired(v.oldest) {
		v.intervals, v.isOpen = nil, false
	} else {
		v.defects = append(v.defects, defect)
	}
}

func (v *verifier) verifySnapshot(ctx context.Context, verified Snapshot) error {
	path := filepath.Join(v.directory, "snapshot")
	if err := downloadSnapshot(ctx, v.store, verified, path); err != nil {
		return err
	}
	status, err := snapshot.GetStatus(ctx, path, nil)
	if err == nil && status.Revision != verified.Revision {
		err = fmt.Errorf("%w: it has revision %d", ErrDamaged, status.Revision)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", verified.GetName(), err)
	}
	return nil
}

// verifySegment returns the zero record after a defect.
func (v *verifier) verifySegment(ctx context.Context, index segmentIndex) (record segmentRecord) {
	err := readSegment(ctx, v.store, v.directory, index, func(s *segment) error {
		if v.previous.Index != 0 {
			if err := s.checkFollows(v.previous); err != nil {
				return err
			}
		}
		if err := s.inferOutage(v.previous); err != nil {
			return err
		}
		record = s.segmentRecord
		return s.visitChanges(func(changes.Change) error { return nil })
	})
	if err != nil {
		record = segmentRecord{}
		v.addDefect(ctx, err, func(oldest Snapshot) bool { return index < oldest.firstIndex })
	}
	v.previous = record
	return record
}

// extendIntervals takes the result of verifySegment, and the intact snapshots whose changes start with that segment.
func (v *verifier) extendIntervals(record segmentRecord, snapshots []Snapshot) {
	if v.isOpen {
		v.intervals[len(v.intervals)-1].extendTo(record.PreviousChainTime)
	}
	// Both indexes are zero after a defect.
	v.isOpen = v.isOpen && record.ChainIndex != record.Index
	for _, s := range snapshots {
		if !v.isOpen {
			v.intervals = append(v.intervals, Interval{FirstRevision: s.Revision, LastRevision: s.Revision, FirstTime: s.Time, LastTime: s.Time})
			v.isOpen = record.Index != 0
		}
	}
	if v.isOpen {
		v.intervals[len(v.intervals)-1].addSegment(record)
	}
}
