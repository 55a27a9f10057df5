package mvcc

import (
	"context"
	"time"

	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// A recent table is checkpointed at the latest after maxRecentAgeFactor times Options.CopyDelay, so an idle store has none.
const maxRecentAgeFactor = 3

// openKeyIndex requires e.durable and e.deletions.
func (e *engine) openKeyIndex() error {
	rowValue, err := readRow(e.index, []byte(layoutRowKey))
	if err != nil {
		return err
	}
	e.layout.Store(decodeKeyLayout(rowValue))
	var space spaceCheck
	e.keys, err = keyindex.Open(keyindex.Options{
		Rows: e.index, TableBytes: e.limits.recentTableBytes, BatchBytes: e.limits.batchBytes, IsReadOnly: e.options.isReadOnly,
		GetFloor:            func() Revision { return e.durable.Load().reclamation.floor },
		HasPendingDeletions: func() bool { return len(e.deletions.getPending()) > 0 },
		FindPendingDeletion: e.findPendingDeletion, DecodeAttributes: decodeAttributes,
		WaitForSpace:    func(ctx context.Context, batchBytes int64) error { return space.limitUnflushedRows(ctx, e, batchBytes) },
		OnCheckpointDue: e.checkpointSignal.Notify, OnWalkEnd: e.reportIfSparse,
	})
	if err != nil {
		return err
	}
	if !e.layout.Load().hasConvertedKeys() {
		return nil
	}
	if !e.options.isReadOnly {
		if err := e.deleteKeyRows(KeyRange{End: e.layout.Load().convertedEnd}); err != nil {
			return err
		}
	}
	return e.replayRecentEvents()
}

// replayRecentEvents fills the recent tables from the event rows. It needs neither the log nor a lookup.
func (e *engine) replayRecentEvents() error {
	var changes keyChanges
	from, through := e.keys.GetCheckpointedSequence().GetSuccessor(), AtRevision(e.durable.Load().revision)
	for isFull := true; isFull; {
		isFull = false
		err := e.walkStoredEvents(from, through, nil, func(event *storedEvent) bool {
			if e.layout.Load().isConverted(event.Version.Key) {
				changes.addEvent(event)
			}
			from, isFull = event.Version.Sequence.GetSuccessor(), changes.GetSizeBytes() >= e.limits.batchBytes
			return !isFull
		})
		if err != nil {
			return err
		}
		if isFull && !e.options.isReadOnly {
			e.keys.ExpectManyChanges()
		}
		if err := e.keys.Apply(e.taskContext, &changes.Batch); err != nil {
			return err
		}
	}
	return nil
}

// newCheckpointTask returns the task that moves recent tables into rows once they are full or old.
func (e *engine) newCheckpointTask() func(context.Context) error {
	var oldest Sequence
	var firstSeenTime time.Time
	return func(ctx context.Context) error {
		if first, exists := e.keys.GetFirstRecentSequence(); first != oldest {
			oldest, firstSeenTime = first, time.Now()
		} else if exists && time.Since(firstSeenTime) >= maxRecentAgeFactor*e.options.CopyDelay {
			return e.keys.CheckpointThrough(ctx, first)
		}
		return e.keys.CheckpointSealedTables(ctx)
	}
}

func (e *engine) findPendingDeletion(key []byte, deleted keyindex.Version, creation Sequence) (start Sequence, isFound bool) {
	version := Version{Sequence: deleted.Sequence, Lease: LeaseID(decodeAttributes(deleted)[keyindex.Lease])}
	if deletion := e.deletions.getPending().findDeletion(key, &version, creation); deletion != nil {
		return deletion.start, true
	}
	return Sequence{}, false
}

// decodeAttributes reads the start of the result of appendVersionFields.
func decodeAttributes(v keyindex.Version) keyindex.Attributes {
	d, revision := rowDecoder{data: v.Fields}, int64(v.Sequence.Revision)
	return keyindex.Attributes{
		keyindex.ModRevision: revision, keyindex.CreateRevision: revision - int64(d.readUvarint()),
		keyindex.VersionNumber: int64(d.readUvarint()), keyindex.Lease: int64(d.readUvarint()),
	}
}

// getChangeKind returns false for the deletion of a key that is not live, which only an import has.
func getChangeKind(wasLive, isLive bool, versionNumber int64) (_ keyindex.Kind, isChange bool) {
	switch {
	case !isLive:
		return keyindex.Deletion, wasLive
	case !wasLive:
		return keyindex.Creation, true
	default:
		return keyindex.GetUpdateKind(versionNumber), true
	}
}

func (e *storedEvent) getChangeKind() (_ keyindex.Kind, isChange bool) {
	return getChangeKind(e.superseded.Revision != 0, !e.IsDelete, e.Version.VersionNumber)
}

// keyChanges collects the events of converted keys.
type keyChanges struct {
	keyindex.Batch
	fields []byte
}

func (c *keyChanges) addEvent(event *storedEvent) {
	if kind, isChange := event.getChangeKind(); isChange {
		if c.fields = c.fields[:0]; !event.IsDelete {
			c.fields = appendVersionFields(c.fields, &event.Version)
		}
		c.Add(event.Version.Key, kind, keyindex.Version{Sequence: event.Version.Sequence, Fields: c.fields})
	}
}

// appendSupersededRowKey appends the key of the row, if any, that becomes garbage with the version that event supersedes.
func (l *keyLayout) appendSupersededRowKey(buffer []byte, event *storedEvent) (_ []byte, exists bool) {
	kind, _ := event.getChangeKind()
	switch key := event.Version.Key; {
	case event.superseded.Revision == 0:
		return buffer, false
	case l.isConverted(key):
		return keyindex.AppendObsoleteRowKey(buffer, key, kind, event.Version.Sequence)
	default:
		return appendKeyRowKey(buffer, key, event.superseded), true
	}
}

// hasTombstoneRow reports whether event has a key row that only hides older ones.
func (l *keyLayout) hasTombstoneRow(event *storedEvent) bool {
	return event.IsDelete && !l.isConverted(event.Version.Key)
}
