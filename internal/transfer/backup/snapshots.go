package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

// snapshotRetryDelay follows the first failure of a snapshot. Each further one doubles it, up to the snapshot interval.
const snapshotRetryDelay = time.Second

// takeSnapshots stores a snapshot at the start of a chain, and then one in each SnapshotInterval. A failure does not stop the segments.
func (s *session) takeSnapshots(ctx context.Context) error {
	var dueTime time.Time
	// Only this goroutine changes newestSnapshot.
	if s.newestSnapshot.firstIndex >= s.getOpenSegment().ChainIndex {
		dueTime = s.newestSnapshot.Time.Add(s.SnapshotInterval)
	}
	for retryDelay := snapshotRetryDelay; wait.SleepFor(ctx, time.Until(dueTime)) == nil; {
		err := s.takeSnapshot(ctx)
		// After a failure, the archive may be full.
		if s.applyRetention(ctx); err != nil {
			s.reportFailure(ctx, "cannot store a snapshot", err)
			dueTime, retryDelay = time.Now().Add(retryDelay), min(2*retryDelay, s.SnapshotInterval)
			continue
		}
		dueTime, retryDelay = s.newestSnapshot.Time.Add(s.SnapshotInterval), snapshotRetryDelay
	}
	return ctx.Err()
}

func (s *session) takeSnapshot(ctx context.Context) (err error) {
	// Only a stored segment ties the snapshot to its chain: after a kill, another chain can get the open segment's index.
	for segmentIndex(s.storedIndex.Load()) < s.getOpenSegment().ChainIndex {
		if err := wait.SleepFor(ctx, min(markInterval, s.Interval)); err != nil {
			return err
		}
	}
	// The head will name the new snapshot, so the loss of the previous one is visible only now.
	archive, err := readCatalog(ctx, s.Store)
	if err != nil {
		return err
	}
	s.reportLostObjects(&archive)
	taken, path := Snapshot{firstIndex: segmentIndex(s.storedIndex.Load())}, filepath.Join(s.WorkDirectory, "snapshot")
	defer func() { err = errors.Join(err, os.RemoveAll(path)) }()
	read, err := s.reader.ReadCompleteRevision(ctx)
	if err != nil {
		return err
	}
	if err := s.reader.DownloadSnapshot(ctx, path); err != nil {
		return err
	}
	taken.Time = time.Now()
	var leaseIDs []mvcc.LeaseID
	status, err := snapshot.GetStatusAndVisitLeases(ctx, path, nil, func(id mvcc.LeaseID) { leaseIDs = append(leaseIDs, id) })
	if err != nil {
		return err
	}
	s.addSnapshotLeases(leaseIDs)
	taken.Revision = status.Revision
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := s.uploadFile(ctx, taken.GetName(), file, s.Store.ReplaceObject); err != nil {
		return err
	}
	s.logger.Info("stored a snapshot", "name", taken.GetName(), "revision", taken.Revision, "size_bytes", status.SizeBytes)
	s.metrics.recordSnapshot(taken.Time)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.newestSnapshot.firstIndex == 0 {
		// A later segment can replace the snapshot's leases and tenants by those of any read since s.startTime.
		s.firstSnapshotMark = timeMark{Time: slices.MinFunc([]time.Time{s.startTime, read.Time.UTC()}, time.Time.Compare), IsStandby: read.IsStandby}
		s.segmentFull.Notify()
	}
	s.newestSnapshot = taken
	return nil
}

func (r *recorder) applyRetention(ctx context.Context) {
	if err := r.deleteExpiredObjects(ctx); err != nil {
		r.reportFailure(ctx, "cannot delete the objects from before --retention", err)
	}
}

// deleteExpiredObjects keeps the last snapshot from before the retention, and everything after it.
func (r *recorder) deleteExpiredObjects(ctx context.Context) error {
	archive, err := readCatalog(ctx, r.Store)
	if err != nil || len(archive.snapshots) == 0 {
		return err
	}
	oldest, isFound := findLastSnapshot(archive.snapshots, func(s Snapshot) bool { return time.Since(s.Time) >= r.Retention })
	if !isFound {
		oldest = archive.snapshots[0]
	}
	// In this order, every remaining snapshot has its segments.
	var names []string
	for _, expired := range archive.snapshots {
		if expired.GetName() < oldest.GetName() {
			names = append(names, expired.GetName())
		}
	}
	for _, index := range archive.segmentIndexes {
		if index < oldest.firstIndex {
			names = append(names, index.getName())
		}
	}
	for _, name := range names {
		if err := r.Store.DeleteObject(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
