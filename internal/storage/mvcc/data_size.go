package mvcc

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/version"
)

// versionOverheadBytes is less than what etcd's database needs for a version beyond its key and
// value, so data is never larger here than there.
const versionOverheadBytes = 32

// dataSize counts the versions and tombstones that logical compaction has not removed. It depends on neither
// physical compaction nor the layout of the files, so all members agree on it.
type dataSize struct {
	// sizeBytes includes what the events up to added wrote, without what those up to released superseded.
	sizeBytes       int64
	added, released Sequence
	deletion        DeletionSizes
}

func getVersionSizeBytes(version *Version) int64 {
	return versionOverheadBytes + int64(len(version.Key)) + int64(version.address.encodedSizeBytes)
}

// getReleasedBytes returns what compacting event removes: its tombstone, and the version that it supersedes.
// A shared value counts once, until the last of its versions is removed.
func (e *engine) getReleasedBytes(event *storedEvent) (sizeBytes int64, err error) {
	if event.Version.hasSharedValue() {
		return getAddedBytes(event)
	}
	if event.IsDelete {
		sizeBytes = getVersionSizeBytes(&event.Version)
	}
	err = e.visitSuperseded(event, func(superseded *Version) { sizeBytes += getVersionSizeBytes(superseded) })
	return sizeBytes, err
}

// visitSuperseded visits the version that event supersedes, if there is one.
func (e *engine) visitSuperseded(event *storedEvent, visit func(*Version)) error {
	switch event.superseded.Revision {
	case 0:
	case event.Version.Sequence.Revision:
		return e.walkEvents(event.superseded, event.superseded, nil, func(superseded *storedEvent) bool {
			visit(&superseded.Version)
			return false
		})
	default:
		visit(&event.Previous)
	}
	return nil
}

func getAddedBytes(event *storedEvent) (int64, error) {
	if event.Version.hasSharedValue() {
		return versionOverheadBytes + int64(len(event.Version.Key)), nil
	}
	return getVersionSizeBytes(&event.Version), nil
}

// sumEvents adds up getBytes over the events in (after, through].
func (e *engine) sumEvents(ctx context.Context, after, through Sequence, getBytes func(*storedEvent) (int64, error)) (totalBytes int64, err error) {
	for eventCount := eventsPerStep; eventCount == eventsPerStep && after.Compare(through) < 0 && err == nil; {
		eventCount = 0
		walkError := e.walkEvents(after.GetSuccessor(), through, nil, func(event *storedEvent) bool {
			var sizeBytes int64
			sizeBytes, err = getBytes(event)
			totalBytes, after, eventCount = totalBytes+sizeBytes, event.Version.Sequence, eventCount+1
			return err == nil && eventCount < eventsPerStep
		})
		err = cmp.Or(walkError, err, ctx.Err())
	}
	return totalBytes, err
}

// updateDataSize advances the data size to a published state, and returns that state. Physical
// compaction must not pass it, because the update reads the events.
func (e *engine) updateDataSize(ctx context.Context) (*publishedState, error) {
	e.dataSizeMutex.Lock()
	defer e.dataSizeMutex.Unlock()
	previous, published := e.dataSize.Load(), e.published.Load()
	next := dataSize{added: AtRevision(published.revision), released: AtRevision(max(published.compactedRevision, 0)), deletion: previous.deletion}
	if next.added == previous.added && next.released == previous.released {
		return published, nil
	}
	addedBytes, addError := e.sumEvents(ctx, previous.added, next.added, func(event *storedEvent) (int64, error) {
		if err := e.addDeletionSizes(&next.deletion, event); err != nil {
			return 0, err
		}
		return getAddedBytes(event)
	})
	if next.released != previous.released {
		next.deletion.RetainedBytes = 0
	}
	releasedBytes, releaseError := e.sumEvents(ctx, previous.released, next.released, func(event *storedEvent) (int64, error) {
		next.deletion.addCompactedEvent(event, next.released.Revision)
		return e.getReleasedBytes(event)
	})
	if err := cmp.Or(addError, releaseError); err != nil {
		return nil, err
	}
	next.sizeBytes = previous.sizeBytes + addedBytes - releasedBytes
	return published, e.storeDataSize(next)
}

func (e *engine) storeDataSize(size dataSize) error {
	e.dataSize.Store(&size)
	rowValue := appendVarintSequence(appendVarintSequence(appendUvarints(nil, uint64(size.sizeBytes)), size.added), size.released)
	if e.published.Load().format >= version.Format3 {
		rowValue = appendUvarints(rowValue, uint64(size.deletion.LeasedBytes), uint64(size.deletion.UnleasedBytes), uint64(size.deletion.RetainedBytes))
	}
	return e.index.Set([]byte(dataSizeRowKey), rowValue, pebble.NoSync)
}

// recoverDataSize loads the data size. It counts again if release 0.1.0, which does not maintain the
// row, has removed events that the row does not cover, or if the row is from before version.Format3.
func (e *engine) recoverDataSize() error {
	rowValue, err := readRow(e.index, []byte(dataSizeRowKey))
	if err != nil {
		return err
	}
	size, d := dataSize{added: AtRevision(1), released: AtRevision(0)}, rowDecoder{data: rowValue}
	if rowValue != nil {
		size = dataSize{sizeBytes: int64(d.readUvarint()), added: d.readSequence(), released: d.readSequence()}
	}
	isComplete := rowValue == nil || len(d.data) > 0
	if len(d.data) > 0 {
		size.deletion = DeletionSizes{LeasedBytes: int64(d.readUvarint()), UnleasedBytes: int64(d.readUvarint()), RetainedBytes: int64(d.readUvarint())}
	}
	if err := d.getError("data size"); err != nil || isComplete && size.released.Revision >= e.getFloor() {
		e.dataSize.Store(&size)
		return err
	}
	size = dataSize{added: AtRevision(e.published.Load().revision), released: AtRevision(e.getFloor())}
	size.sizeBytes, err = e.sumEvents(context.Background(), size.released, size.added, e.getReleasedBytes)
	for remaining := (KeyRange{Start: []byte{}}); remaining.Start != nil && err == nil; {
		remaining.Start, err = e.walkVersions(remaining, []Sequence{size.added}, new(maxKeysPerIterator), func(live *Version, _ int) bool {
			size.sizeBytes += getVersionSizeBytes(live)
			size.deletion.addLiveKeys(live, 1)
			return true
		})
	}
	if err != nil {
		return err
	}
	return e.storeDataSize(size)
}

// MeasureDataSizeBytes returns the size of the keys and encoded values of all versions that are not
// logically compacted, as of the last Commit. Its time is linear in the events since the last measurement.
func (s *Store) MeasureDataSizeBytes(ctx context.Context) (int64, error) {
	err := s.runTask(ctx, func(ctx context.Context, e *engine) error {
		_, err := e.updateDataSize(ctx)
		return err
	})
	return s.GetDataSizeBytes(), err
}

// GetDataSizeBytes returns what MeasureDataSizeBytes would have returned about a second ago.
func (s *Store) GetDataSizeBytes() int64 { return s.engine.Load().dataSize.Load().sizeBytes }
