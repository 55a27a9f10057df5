package mvcc

import (
	"cmp"
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// getCopySizeBytes returns the memory that the copier needs for the value of version.
func getCopySizeBytes(version *Version) int64 {
	if !version.hasLoggedValue() || version.hasSharedValue() {
		return 0
	}
	return int64(len(version.Key)) + int64(version.address.encodedSizeBytes) + valuestore.RecordOverheadBytes
}

// copyLookahead has examined the durable events from the copier's position to its own, and knows which versions the copier may skip.
type copyLookahead struct {
	position   copyPosition
	superseded supersededSet
	// lastSupersedingRevision is that of the last event that marked a version.
	lastSupersedingRevision Revision
}

// canLookAhead reports whether a window may skip versions that events after its end supersede. That holds the log for longer,
// which a nearly full disk cannot afford. Release 0.5.0 would shorten such a hold, if it received the store as a snapshot.
func (e *engine) canLookAhead() bool {
	return e.durable.Load().format >= version.Format6 && !e.options.CopiesSupersededValues && !e.options.Disk.IsNearlyFull()
}

// extendLookahead examines the events up to last, as far as its memory permits.
// Unless canLookAhead, it starts again at copied, and ends where the live values fill a window of maxLiveBytes.
func (e *engine) extendLookahead(copied *copyProgress, last Sequence, maxLiveBytes int64, runStep valuestore.StepRunner) error {
	l, canLookAhead := &e.lookahead, e.canLookAhead()
	if !canLookAhead || l.position.lastEvent.Compare(copied.through) <= 0 {
		*l = copyLookahead{position: copyPosition{copied.through, copied.loggedBytes}}
	}
	var liveBytes int64
	isFull := func() bool {
		return l.superseded.getSizeBytes() >= e.limits.supersededSetBytes || !canLookAhead && liveBytes >= maxLiveBytes
	}
	for !isFull() && l.position.lastEvent.Compare(last) < 0 {
		eventCount, samples, histogram := 0, e.lag.getSamples(), &overwriteHistogram{}
		err := runStep(func() (err error) {
			walkError := e.walkEvents(l.position.lastEvent.GetSuccessor(), last, nil, func(event *storedEvent) bool {
				sequence, sizeBytes := event.Version.Sequence, getCopySizeBytes(&event.Version)
				var supersededBytes int64
				if !event.Version.hasSharedValue() && !e.options.CopiesSupersededValues {
					if err = e.visitSuperseded(event, func(superseded *Version) { supersededBytes = getCopySizeBytes(superseded) }); err != nil {
						return false
					}
				}
				l.superseded.addEvent(sequence)
				l.position, liveBytes = copyPosition{sequence, l.position.loggedBytes + sizeBytes}, liveBytes+sizeBytes
				if supersededBytes > 0 && event.superseded.Compare(copied.through) > 0 {
					l.superseded.markSuperseded(event.superseded)
					l.lastSupersedingRevision, liveBytes = sequence.Revision, liveBytes-supersededBytes
				}
				histogram.addEvent(event, sizeBytes, supersededBytes, samples)
				eventCount++
				return eventCount < eventsPerStep && !isFull()
			})
			return cmp.Or(walkError, err)
		})
		if err != nil {
			return err
		}
		if eventCount == 0 {
			return newMissingEventsError(l.position.lastEvent, last)
		}
		e.lag.addOverwrites(histogram)
	}
	return nil
}

func newMissingEventsError(after, through Sequence) error {
	return fmt.Errorf("%w: the index lacks the events from %s to %s", ErrCorrupt, after, through)
}

// copyWindow is the interval of events that becomes one run. It lacks the versions that the lookahead has marked.
type copyWindow struct {
	batch valuestore.Batch
	// progress is the state after the window.
	progress copyProgress
	// hold is zero unless the window skips a version.
	hold      segmentHold
	liveBytes int64
	// versionCount counts the versions with a value in the log, and createdCount those of them that create a key.
	versionCount, createdCount int
}

// addEvent reports whether the window needs the value of event.
func (w *copyWindow) addEvent(event *storedEvent, lookahead *copyLookahead) (isCopied bool) {
	sizeBytes, segment := getCopySizeBytes(&event.Version), event.Version.address.position.GetSegmentID()
	if w.progress.through = event.Version.Sequence; sizeBytes == 0 {
		return false
	}
	w.progress.loggedBytes, w.progress.lastSegment = w.progress.loggedBytes+sizeBytes, segment
	if w.versionCount++; !event.HasPrevious {
		w.createdCount++
	}
	if !lookahead.superseded.isSuperseded(event.Version.Sequence) {
		w.liveBytes += sizeBytes
		return true
	}
	if w.hold.segment == 0 {
		w.hold = segmentHold{segment, lookahead.lastSupersedingRevision}
	}
	return false
}

// copyNextWindow copies values up to due, which is at most the durable event last. It requires copyMutex.
func (e *engine) copyNextWindow(copied *copyProgress, due, last Sequence, runStep valuestore.StepRunner) error {
	maxLiveBytes := min(e.limits.copyBatchBytes, max(e.options.Disk.GetWorkingSpaceBytes(), 1))
	if e.options.Disk.IsUsingReserve() {
		maxLiveBytes = min(maxLiveBytes, e.options.Disk.GetMaxStepBytes())
	}
	if err := e.extendLookahead(copied, last, maxLiveBytes, runStep); err != nil {
		return err
	}
	window, end := &copyWindow{progress: *copied}, due
	if e.lookahead.position.lastEvent.Compare(end) < 0 {
		end = e.lookahead.position.lastEvent
	}
	if err := e.loadWindow(window, end, maxLiveBytes, runStep); err != nil {
		return err
	}
	progress := window.progress
	e.isBulkLoading.Store(progress.through != due && window.createdCount > window.versionCount/2)
	progress.holds = addHold(copied.getActiveHolds(e.durable.Load()), window.hold)
	if err := e.values.Append(&window.batch, getVersionID(progress.through), progress.encodeProgress(), runStep); err != nil {
		return err
	}
	e.copied.Store(&progress)
	e.lookahead.superseded.removeBefore(progress.through)
	e.store.metrics.skippedValueBytes.Add(float64(progress.loggedBytes - copied.loggedBytes - window.liveBytes))
	e.refreshStatistics()
	return nil
}

// loadWindow extends window to end, or until it has maxLiveBytes. It reads the values from the log sequentially.
func (e *engine) loadWindow(window *copyWindow, end Sequence, maxLiveBytes int64, runStep valuestore.StepRunner) error {
	var reader valueReader
	var live []Version
	var keys []byte
	hasMoreValues := func() bool { return window.progress.loggedBytes < e.lookahead.position.loggedBytes }
	for window.progress.through != end && hasMoreValues() && window.liveBytes < maxLiveBytes {
		err := runStep(func() error {
			live, keys = live[:0], keys[:0]
			eventCount, stepEndBytes := 0, min(window.liveBytes+maxGroupSizeBytes, maxLiveBytes)
			err := e.walkEvents(window.progress.through.GetSuccessor(), end, nil, func(event *storedEvent) bool {
				if window.addEvent(event, &e.lookahead) {
					keys, live = append(keys, event.Version.Key...), append(live, event.Version)
					live[len(live)-1].Key = keys[len(keys)-len(event.Version.Key):]
				}
				eventCount++
				return hasMoreValues() && eventCount < eventsPerStep && window.liveBytes < stepEndBytes
			})
			if err != nil {
				return err
			}
			if eventCount == 0 {
				return newMissingEventsError(window.progress.through, end)
			}
			return e.addLoggedValues(&reader, live, &window.batch)
		})
		if err != nil {
			return err
		}
	}
	// The events of a large deletion need no second walk.
	if !hasMoreValues() {
		window.progress.through = end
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
			batch.Add(valuestore.RecordKey{Key: version.Key, ID: getVersionID(version.Sequence)}, encoded)
		}
	}
	return nil
}
