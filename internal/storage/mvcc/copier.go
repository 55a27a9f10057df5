package mvcc

import (
	"context"
	"fmt"
	"slices"
	"unsafe"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// eventsPerStep is the number of events that a paced step reads from the index.
const eventsPerStep = 16 << 10

// copyProgress is stored in the value store's manifest, atomically with the copied values.
type copyProgress struct {
	// through is the last event that the copier has passed.
	through Sequence
	// loggedBytes is indexState.loggedBytes as of through.
	loggedBytes int64
	// lastSegment holds the last value up to through. No later value is in an earlier segment.
	lastSegment raftlog.SegmentID
	// holds has ascending segments and revisions, so at most one element per log segment.
	holds []segmentHold
}

// segmentHold keeps the log from a segment on, because it has the only copy of versions that the
// copier skipped. The events up to revision superseded all of them.
type segmentHold struct {
	segment  raftlog.SegmentID
	revision Revision
}

func (p *copyProgress) encodeProgress() []byte {
	data := appendUvarints(appendVarintSequence(nil, p.through), uint64(p.loggedBytes), uint64(p.lastSegment))
	for _, hold := range p.holds {
		data = appendUvarints(data, uint64(hold.segment), uint64(hold.revision))
	}
	return data
}

func decodeCopyProgress(data []byte) (*copyProgress, error) {
	if len(data) == 0 {
		return &copyProgress{}, nil
	}
	d := rowDecoder{data: data}
	p := &copyProgress{through: d.readSequence(), loggedBytes: int64(d.readUvarint()), lastSegment: raftlog.SegmentID(d.readUvarint())}
	for len(d.data) > 0 {
		p.holds = append(p.holds, segmentHold{segment: raftlog.SegmentID(d.readUvarint()), revision: Revision(d.readUvarint())})
	}
	return p, d.getError("copier progress")
}

// getCompletedRevision returns the highest revision of state all of whose events the copier has passed.
func (p *copyProgress) getCompletedRevision(state *indexState) Revision {
	if p.through.Compare(state.lastEvent) >= 0 {
		return state.revision
	}
	return max(p.through.Revision-1, 0)
}

// getActiveHolds returns the holds whose versions a crash could still bring back.
func (p *copyProgress) getActiveHolds(durable *durableState) []segmentHold {
	holds := p.holds
	for len(holds) > 0 && holds[0].revision <= max(durable.reclamation.getCompletedRevision(), durable.reclamation.purgedRevision) {
		holds = holds[1:]
	}
	return holds
}

// getCopySizeBytes returns the memory that the copier needs for the value of version.
func getCopySizeBytes(version *Version) int64 {
	if !version.hasLoggedValue() || version.hasSharedValue() {
		return 0
	}
	return int64(len(version.Key)) + int64(version.address.encodedSizeBytes) + valuestore.RecordOverheadBytes
}

// windowVersion is a version with a value in the log. The fields are flat to save memory.
type windowVersion struct {
	revision    Revision
	subRevision uint32
	// copySizeBytes is 0 once a later event of the window supersedes the version.
	copySizeBytes uint32
}

const windowVersionSizeBytes = int64(unsafe.Sizeof(windowVersion{}))

// copyWindow is the interval of events that becomes one run. Only the versions that are live at its
// end are copied, so a hot key costs one value per window.
type copyWindow struct {
	versions  []windowVersion
	liveBytes int64
	// createdCount counts the versions that create a key.
	createdCount int
	// progress is the state after the window.
	progress copyProgress
	// hold gets its revision while the window is planned, and its segment while values are loaded.
	hold                   segmentHold
	copiesSupersededValues bool
}

func (w *copyWindow) addEvent(event *storedEvent) {
	w.progress.through = event.Version.Sequence
	if !w.copiesSupersededValues && len(w.versions) > 0 && event.superseded.Revision >= w.versions[0].revision && !event.Version.hasSharedValue() {
		index, isFound := slices.BinarySearchFunc(w.versions, event.superseded, func(v windowVersion, target Sequence) int {
			return Sequence{Revision: v.revision, SubRevision: v.subRevision}.Compare(target)
		})
		if isFound {
			w.liveBytes -= int64(w.versions[index].copySizeBytes)
			w.versions[index].copySizeBytes = 0
			w.hold.revision = event.Version.Sequence.Revision
		}
	}
	if sizeBytes := getCopySizeBytes(&event.Version); sizeBytes > 0 {
		w.versions = append(w.versions, windowVersion{w.progress.through.Revision, w.progress.through.SubRevision, uint32(sizeBytes)})
		w.liveBytes += sizeBytes
		if !event.HasPrevious {
			w.createdCount++
		}
		w.progress.loggedBytes += sizeBytes
		w.progress.lastSegment = event.Version.address.position.GetSegmentID()
	}
}

// isCopyBatchFull reports whether the values that await the copier could fill a window.
func (e *engine) isCopyBatchFull() bool { return e.getCopyBacklogBytes() >= 2*e.limits.copyBatchBytes }

func (e *engine) getCopyBacklogBytes() int64 {
	copiedBytes := e.copied.Load().loggedBytes
	return e.published.Load().loggedBytes - copiedBytes
}

// copyValues flushes the index, and copies the values of its events. Unless isComplete, it leaves a
// remainder after the first window that would make a small run, and any while shouldCopierWaitForMerges.
// It also ends early while isCopierPaused.
func (e *engine) copyValues(ctx context.Context, isComplete bool) error {
	// A flush can wait for disk space indefinitely, and ctx cannot end a wait for copyMutex.
	if err := e.flushIndex(ctx); err != nil {
		return err
	}
	e.copyMutex.Lock()
	defer e.copyMutex.Unlock()
	for durable, isRequired := e.durable.Load(), true; ; isRequired = isComplete {
		copied := e.copied.Load()
		if copied.through.Compare(durable.lastEvent) >= 0 || !isRequired && durable.loggedBytes-copied.loggedBytes < e.limits.copyBatchBytes {
			return nil
		}
		if e.isCopierPaused() || !isComplete && e.shouldCopierWaitForMerges() {
			return nil
		}
		if err := e.copyNextWindow(copied, durable.lastEvent, e.newStepRunner(ctx)); err != nil {
			return fmt.Errorf("copy the values after %s: %w", copied.through, err)
		}
		e.mergeSignal.Notify()
		e.reclamationSignal.Notify()
	}
}

// copyThrough makes the copier pass revision, which is compacted. While the copier is paused,
// it reclaims the events that hold the log.
func (e *engine) copyThrough(ctx context.Context, revision Revision) error {
	hasPassed := func() bool { return e.copied.Load().getCompletedRevision(&e.published.Load().indexState) >= revision }
	for !hasPassed() {
		if err := e.copyValues(ctx, true); err != nil || hasPassed() {
			return err
		}
		if _, err := e.reclaimVersions(ctx, 0); err != nil {
			return err
		}
		if err := wait.SleepFor(ctx, pinPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// isCopierPaused keeps second copies out of the disk's reserve: the next window then waits until the log
// of the copied values is deleted. It ignores a hold that cannot end before the copier continues.
func (e *engine) isCopierPaused() bool {
	if !e.options.Disk.IsUsingReserve() {
		return false
	}
	copied, durable := e.copied.Load(), e.durable.Load()
	firstSegment := copied.lastSegment
	for _, hold := range copied.getActiveHolds(durable) {
		if hold.revision > copied.getCompletedRevision(&durable.indexState) {
			firstSegment = min(firstSegment, hold.segment)
		}
	}
	return e.options.Log.GetSegmentID(0) < firstSegment || e.values.AreMergesPaused(e.getMergeConditions())
}

func (e *engine) copyNextWindow(copied *copyProgress, lastEvent Sequence, runStep valuestore.StepRunner) error {
	window := &copyWindow{progress: *copied, copiesSupersededValues: e.options.CopiesSupersededValues}
	if err := e.planWindow(window, lastEvent, runStep); err != nil {
		return err
	}
	e.isBulkLoading.Store(window.progress.through != lastEvent && window.createdCount > len(window.versions)/2)
	var batch valuestore.Batch
	if err := e.loadWindow(window, &batch, runStep); err != nil {
		return err
	}
	progress := window.progress
	progress.holds = slices.Clone(copied.getActiveHolds(e.durable.Load()))
	if last := len(progress.holds) - 1; last >= 0 && progress.holds[last].segment == window.hold.segment {
		progress.holds[last] = window.hold
	} else if window.hold.revision > 0 {
		progress.holds = append(progress.holds, window.hold)
	}
	if err := e.values.Append(&batch, progress.through.toVersionID(), progress.encodeProgress(), runStep); err != nil {
		return err
	}
	e.copied.Store(&progress)
	e.refreshStatistics()
	return nil
}

// planWindow extends window to lastEvent, or until it is full.
func (e *engine) planWindow(window *copyWindow, lastEvent Sequence, runStep valuestore.StepRunner) error {
	maxLiveBytes := min(e.limits.copyBatchBytes, max(e.options.Disk.GetWorkingSpaceBytes(), 1))
	if e.options.Disk.IsUsingReserve() {
		maxLiveBytes = min(maxLiveBytes, e.options.Disk.GetMaxStepBytes())
	}
	isFull := func() bool {
		return window.liveBytes >= maxLiveBytes || len(window.versions) >= e.limits.copyVersionCount
	}
	for !isFull() && window.progress.through != lastEvent {
		eventCount := 0
		err := runStep(func() error {
			return e.walkEvents(window.progress.through.GetSuccessor(), lastEvent, nil, func(event *storedEvent) bool {
				window.addEvent(event)
				eventCount++
				return eventCount < eventsPerStep && !isFull()
			})
		})
		if err != nil {
			return err
		}
		if eventCount == 0 {
			return fmt.Errorf("%w: the index lacks the events from %s to %s", ErrCorrupt, window.progress.through, lastEvent)
		}
	}
	return nil
}

// loadWindow reads the values that are live at the end of window from the log, sequentially.
func (e *engine) loadWindow(window *copyWindow, batch *valuestore.Batch, runStep valuestore.StepRunner) error {
	var reader valueReader
	var live []Version
	var keys []byte
	for remaining := window.versions; len(remaining) > 0; {
		err := runStep(func() error {
			live, keys = live[:0], keys[:0]
			eventCount, liveBytes := 0, 0
			from := Sequence{Revision: remaining[0].revision, SubRevision: remaining[0].subRevision}
			err := e.walkEvents(from, window.progress.through, nil, func(event *storedEvent) bool {
				if version := event.Version; getCopySizeBytes(&version) > 0 {
					if remaining[0].copySizeBytes > 0 {
						keys = append(keys, version.Key...)
						version.Key = keys[len(keys)-len(version.Key):]
						live = append(live, version)
						liveBytes += int(remaining[0].copySizeBytes)
					} else if window.hold.segment == 0 {
						window.hold.segment = version.address.position.GetSegmentID()
					}
					remaining = remaining[1:]
					eventCount++
				}
				return len(remaining) > 0 && eventCount < eventsPerStep && liveBytes < maxGroupSizeBytes
			})
			if err != nil {
				return err
			}
			return e.addLoggedValues(&reader, live, batch)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) addLoggedValues(reader *valueReader, versions []Version, batch *valuestore.Batch) error {
	versions = slices.DeleteFunc(versions, func(version Version) bool { return e.addIfOversized(&version, batch) })
	for ; len(versions) > 0; versions = versions[len(reader.group):] {
		if err := reader.selectGroup(versions, e.options.DataLimit); err != nil {
			return err
		}
		if err := reader.loadFromLog(e.options.Log); err != nil {
			return err
		}
		for index, encoded := range reader.encoded {
			version := &versions[index]
			if encoded == nil {
				return describeValueError(version, fmt.Errorf("%w: log position %s is deleted", ErrCorrupt, version.address.position))
			}
			batch.Add(valuestore.RecordKey{Key: version.Key, ID: version.Sequence.toVersionID()}, encoded)
		}
	}
	return nil
}

// GetFirstNeededSegment returns the first log segment that the store needs, for its values or for
// the replay after a crash. It depends only on durable state, and does not decrease within a generation.
func (s *Store) GetFirstNeededSegment() raftlog.SegmentID {
	e, err := s.acquireEngine()
	if err != nil {
		return 0
	}
	defer s.releaseEngine(&err)
	return e.getFirstNeededSegment()
}

func (e *engine) getFirstNeededSegment() raftlog.SegmentID {
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	if e.checkpointCount > 0 {
		return e.firstNeededSegment
	}
	copied, durable := e.copied.Load(), e.durable.Load()
	segment := e.options.Log.GetSegmentID(durable.appliedIndex)
	if copied.loggedBytes < durable.loggedBytes {
		segment = min(segment, copied.lastSegment)
	}
	if holds := copied.getActiveHolds(durable); len(holds) > 0 {
		segment = min(segment, holds[0].segment)
	}
	e.firstNeededSegment = max(e.firstNeededSegment, segment)
	return e.firstNeededSegment
}
