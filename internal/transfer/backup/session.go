package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

const (
	// maxSegmentBytes is the uncompressed size at which a segment ends early, and the watch waits for that.
	maxSegmentBytes = 256 << 20
	// markInterval separates the starts of the reads of the revision. It leaves half of maxMarkDistance for their latency.
	markInterval = maxMarkDistance / 2
	// finalUploadTimeout limits the upload of the open segment after the session's end.
	finalUploadTimeout = 10 * time.Second
)

// session appends consecutive segments to the archive. Only the reads of the watch decide on a segment's events,
// so all events that have arrived are stored although the cluster is lost.
type session struct {
	*recorder
	// segmentFull is notified at maxSegmentBytes or to end a segment early, and segmentEnded after that segment's end.
	segmentFull, segmentEnded wait.Signal
	// storedIndex is the last segment in the archive.
	storedIndex atomic.Int64
	// head belongs to the goroutine of uploadSegments.
	head       head
	headWriter headWriter
	// endedPollTime is pollTimes.getOldest at the end of the last segment. It belongs to the goroutine of uploadSegments.
	endedPollTime time.Time
	// startTime precedes every read of the session.
	startTime time.Time

	mutex  sync.Mutex
	writer *segmentWriter
	// open describes the changes in writer. writeErr means that writer may have a part of a revision.
	open     segmentRecord
	writeErr error
	// pendingReads has the start time and the result of the reads of the revision that head.CompleteTime does not include.
	pendingReads []timeMark
	// lastMarkTime is zero before the archive's first mark.
	lastMarkTime time.Time
	// outageEndTime is that of the first mark after the last outage.
	outageEndTime time.Time
	pollTimes     pollTimes
	// isStandby is that of the last mark. hasPromotion means that the open segment has the first mark after a standby's.
	// It must then be stored before the head advances, or the head would cover the time in which the standby was behind.
	isStandby, hasPromotion bool
	newestSnapshot          Snapshot
	leases                  leaseTable
	leaseEvidence           leaseEvidence
	// firstSnapshotMark is zero, unless the session has stored the archive's first snapshot. That has every write from before its Time.
	firstSnapshotMark timeMark
}

func newSession(r *recorder, open segmentRecord, archive *catalog) (*session, error) {
	writer, err := newSegmentWriter()
	if err != nil {
		return nil, err
	}
	s := &session{
		recorder: r, segmentFull: wait.NewSignal(), segmentEnded: wait.NewSignal(), writer: writer, open: open, leases: newLeaseTable(open),
		head:           head{LastIndex: open.Index - 1, CompleteTime: archive.head.CompleteTime, IsStandby: archive.head.IsStandby, SnapshotName: archive.head.SnapshotName},
		newestSnapshot: archive.getNewestSnapshot(), isStandby: archive.head.IsStandby, lastMarkTime: archive.head.CompleteTime,
	}
	s.leaseEvidence, s.startTime = newLeaseEvidence(open), time.Now().UTC()
	s.headWriter.recorder, s.headWriter.last = r, s.head
	s.storedIndex.Store(int64(s.head.LastIndex))
	if open.Index == open.ChainIndex {
		// The chain's snapshot waits for its first segment.
		s.segmentFull.Notify()
	}
	return s, writer.beginSegment(r.WorkDirectory)
}

// run always returns an error.
func (s *session) run(ctx context.Context) error {
	defer s.writer.close()
	first := s.open.LastRevision + 1
	// An upload that is canceled could still succeed, and conflict with that of the next session.
	uploadContext, cancelUploads := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelUploads()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalUploadTimeout, cancelUploads) })()
	group.Go(func() error {
		return s.reader.WatchRevisions(ctx, first, s.WorkDirectory, func(revisions follow.Revisions) error { return s.addRevisions(ctx, revisions) })
	})
	group.Go(func() error { return s.uploadSegments(ctx, uploadContext) })
	group.Go(func() error { return s.headWriter.renewHead(ctx, uploadContext) })
	for _, task := range []func(context.Context) error{s.recordTimeMarks, s.recordLeases, s.recheckLeases, s.recordAuthChanges, s.recordTenantChanges, s.takeSnapshots, s.probeServingCluster} {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (s *session) addRevisions(ctx context.Context, revisions follow.Revisions) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.writer.sizeBytes >= maxSegmentBytes && ctx.Err() == nil {
		s.mutex.Unlock()
		s.segmentFull.Notify()
		select {
		case <-s.segmentEnded:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	err := revisions.VisitEvents(func(event *mvccpb.Event) error {
		change := changes.Change{Kind: changes.Delete, Revision: mvcc.Revision(event.Kv.ModRevision), Key: event.Kv.Key}
		if event.Type == mvccpb.Event_PUT {
			change.Kind, change.Value, change.Lease = changes.Put, event.Kv.Value, mvcc.LeaseID(event.Kv.Lease)
			change.CreateRevision, change.Version = mvcc.Revision(event.Kv.CreateRevision), event.Kv.Version
			s.leases.addKey(change)
		}
		s.leaseEvidence.addEvent(change)
		return s.addChangeLocked(change)
	})
	s.open.LastRevision, s.writeErr = revisions.Last, errors.Join(s.writeErr, err)
	return s.writeErr
}

func (s *session) addChangeLocked(change changes.Change) error {
	if !change.IsEvent() {
		change = addRecordingTime(change)
	}
	if s.writeErr == nil {
		s.writeErr = s.writer.addChange(change)
	}
	return s.writeErr
}

func (s *session) addChange(change changes.Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addChangeLocked(change)
}

// getOpenSegment returns the record of the open segment so far.
func (s *session) getOpenSegment() segmentRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open
}

func (s *session) recordTimeMarks(ctx context.Context) error {
	for ctx.Err() == nil {
		nextTime := time.Now().Add(min(markInterval, s.Interval))
		read, err := s.reader.ReadCompleteRevision(ctx)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		markTime := time.Now().UTC()
		if markTime.Sub(s.lastMarkTime) > maxSettingsAge {
			s.open.OutageTime, s.outageEndTime = cmp.Or(s.open.OutageTime, s.lastMarkTime), time.Now()
		}
		s.lastMarkTime = markTime
		s.open.TimeMarks = appendTimeMark(s.open.TimeMarks, timeMark{Time: markTime, Revision: read.Revision, StartTime: read.Time.UTC(), IsStandby: read.IsStandby})
		s.pendingReads = appendTimeMark(s.pendingReads, timeMark{Time: read.Time.UTC(), Revision: read.Revision, IsStandby: read.IsStandby})
		s.isStandby, s.hasPromotion = read.IsStandby, s.hasPromotion || s.isStandby && !read.IsStandby
		s.mutex.Unlock()
		_ = wait.SleepFor(ctx, time.Until(nextTime)) // The loop's condition checks ctx.
	}
	return ctx.Err()
}

// appendTimeMark keeps the first and the last mark of each revision, both before and after a promotion.
func appendTimeMark(marks []timeMark, added timeMark) []timeMark {
	if count := len(marks); count >= 2 && marks[count-2].Revision == added.Revision && marks[count-2].IsStandby == added.IsStandby {
		marks = marks[:count-1]
	}
	return append(marks, added)
}

// uploadSegments stores the open segment once more after ctx has ended.
func (s *session) uploadSegments(ctx, uploadContext context.Context) error {
	ticker := time.NewTicker(s.Interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-s.segmentFull:
		case <-ctx.Done():
		}
		if err := s.uploadOpenSegment(uploadContext); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *session) uploadOpenSegment(ctx context.Context) error {
	record, file, err := s.endOpenSegment(ctx)
	if file != nil {
		s.segmentEnded.Notify()
		err = errors.Join(err, s.uploadFile(ctx, record.Index.getName(), file, s.createSegmentObject))
		s.head.LastIndex = record.Index
	}
	if err != nil {
		return err
	}
	s.storedIndex.Store(int64(s.head.LastIndex))
	s.advanceHead(record)
	if err := s.headWriter.replaceHead(ctx, s.head); err != nil {
		return err
	}
	s.hasWrittenHead = true
	s.metrics.recordHead(s.head.CompleteTime, record.LastRevision)
	return nil
}

// endOpenSegment returns no file if the segment would add nothing to the archive.
func (s *session) endOpenSegment(ctx context.Context) (segmentRecord, *os.File, error) {
	ctx, cancel := context.WithTimeout(ctx, newLeaseTimeout)
	defer cancel()
	// The watch waits only for the leases of the keys that arrive during the first reads. After a failure, the next listing reads the rest.
	s.mutex.Lock()
	request := s.listUnreadLeasesLocked()
	s.mutex.Unlock()
	_ = s.readLeases(ctx, request, s.addLeases)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.readLeases(ctx, s.listUnreadLeasesLocked(), s.addLeasesLocked)
	s.open.UnreadLeaseRevision, s.endedPollTime = s.leases.getUnreadRevision(), s.pollTimes.getOldest()
	record := s.open
	if isEmpty := s.writer.sizeBytes == 0 && record.LastRevision == record.AfterRevision && record.AllLeasesSince == 0 && record.ConfirmedRevision == 0 && !s.hasUncoveredTimeLocked(); s.writeErr != nil || isEmpty && record.Index != record.ChainIndex {
		return record, nil, s.writeErr
	}
	record.EndTime = time.Now().UTC()
	file, err := s.writer.endSegment(record)
	s.open.Index, s.open.AfterRevision, s.open.TimeMarks, s.open.AllLeasesSince = record.Index+1, record.LastRevision, nil, 0
	s.open.PreviousChainTime, s.open.ConfirmedRevision, s.hasPromotion = time.Time{}, 0, false
	if s.hasPolledSinceOutageLocked() {
		s.open.OutageTime = time.Time{}
	}
	if s.writeErr = err; err == nil {
		s.writeErr = s.writer.beginSegment(s.WorkDirectory)
	}
	return record, file, s.writeErr
}

// hasUncoveredTimeLocked reports whether only the open segment shows that a time cannot be restored. The head must not pass that time before it is stored.
func (s *session) hasUncoveredTimeLocked() bool {
	return s.hasPromotion || !s.open.OutageTime.IsZero()
}

// advanceHead takes the record of the last stored revisions. They cannot be restored before their chain has a snapshot.
// The head passes no key whose lease is unread, and no time whose leases, users and tenants are not stored.
func (s *session) advanceHead(stored segmentRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.newestSnapshot.firstIndex > 0 {
		s.head.SnapshotName = s.newestSnapshot.GetName()
	}
	if s.head.CompleteTime.IsZero() {
		s.head.CompleteTime, s.head.IsStandby = s.firstSnapshotMark.Time, s.firstSnapshotMark.IsStandby
	}
	for ; !s.hasUncoveredTimeLocked() && len(s.pendingReads) > 0 && s.pendingReads[0].Revision <= stored.getCompleteRevision(); s.pendingReads = s.pendingReads[1:] {
		if s.newestSnapshot.firstIndex >= stored.ChainIndex && !s.endedPollTime.IsZero() {
			s.head.CompleteTime = slices.MinFunc([]time.Time{s.pendingReads[0].Time, s.endedPollTime.UTC()}, time.Time.Compare)
			s.head.IsStandby = s.pendingReads[0].IsStandby
		}
	}
}
