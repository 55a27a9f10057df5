package keyindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

var afterAllChanges = keyspace.AtRevision(math.MaxInt64)

// updater changes the rows of ascending keys in one batch, together with their summaries and the progress.
// It reads the rows from before the batch. Its user holds Index.updateMutex.
type updater struct {
	index    *Index
	batch    *pebble.Batch
	progress progress
	floor    keyspace.Sequence
	// currentRows serves only ascending seeks, which Pebble makes cheap. endedRows serves the rare other ones.
	currentRows, endedRows *pebble.Iterator
	buckets                bucketUpdater
	rowKey                 []byte
	// err is the first error. It makes commit fail.
	err error
}

func (x *Index) newUpdater(batch *pebble.Batch) (_ *updater, err error) {
	u := &updater{index: x, batch: batch, progress: x.progress, floor: keyspace.AtRevision(x.options.GetFloor())}
	u.buckets.updater = u
	for _, iterator := range []**pebble.Iterator{&u.currentRows, &u.endedRows} {
		if *iterator, err = x.options.Rows.NewIter(getLookupOptions()); err != nil {
			u.close(&err)
			return nil, err
		}
	}
	return u, nil
}

func (u *updater) close(err *error) {
	closeIterator(u.currentRows, err)
	closeIterator(u.endedRows, err)
	closeIterator(u.buckets.rows, err)
	u.currentRows, u.endedRows, u.buckets.rows = nil, nil, nil
}

func (u *updater) recordError(err error) {
	if u.err == nil {
		u.err = index.ClassifyError(err)
	}
}

// readCurrentRow returns a row that is valid until the next call.
func (u *updater) readCurrentRow(key []byte) versionRow {
	if u.rowKey = appendRowKey(u.rowKey[:0], CurrentRowTag, key); u.currentRows.SeekPrefixGE(u.rowKey) {
		return u.currentRows.Value()
	}
	u.recordError(u.currentRows.Error())
	return nil
}

// visitEndedRows visits the rows of key with tag that end at or after from.
func (u *updater) visitEndedRows(tag byte, key []byte, from keyspace.Sequence, visit func(end keyspace.Sequence, row versionRow)) {
	for isValid := u.endedRows.SeekPrefixGE(appendEndedRowKey(nil, tag, key, from)); isValid; isValid = u.endedRows.Next() {
		_, end := decodeEndedRowKey(u.endedRows.Key())
		visit(end, u.endedRows.Value())
	}
	u.recordError(u.endedRows.Error())
}

func (u *updater) findVersion(row versionRow, at keyspace.Sequence) (version Version, start, end int) {
	version, start, end, err := row.findVersion(at)
	u.recordError(err)
	return version, start, end
}

// setCurrentRow deletes the row if row is empty.
func (u *updater) setCurrentRow(key []byte, row versionRow) {
	if u.rowKey = appendRowKey(u.rowKey[:0], CurrentRowTag, key); len(row) == 0 {
		u.recordError(u.batch.Delete(u.rowKey, nil))
	} else {
		u.recordError(u.batch.Set(u.rowKey, row, nil))
	}
}

// setEndedRow deletes the row if row is empty.
func (u *updater) setEndedRow(tag byte, key []byte, end keyspace.Sequence, row versionRow) {
	if u.rowKey = appendEndedRowKey(u.rowKey[:0], tag, key, end); len(row) == 0 {
		u.recordError(u.batch.Delete(u.rowKey, nil))
		return
	}
	u.recordError(u.batch.Set(u.rowKey, row, nil))
	if tag == DeletedRowTag {
		u.progress.lastDeletion = keyspace.GetLaterSequence(u.progress.lastDeletion, end)
	}
}

// commit closes u, and commits its batch with commitBatch.
func (u *updater) commit(ctx context.Context, commitBatch func() error) error {
	x := u.index
	u.buckets.storeBucket()
	u.recordError(u.batch.Set(progressRowKey, u.progress.encodeRowValue(), nil))
	if u.close(&u.err); u.err != nil {
		return u.err
	}
	x.lastDeletion.Store(new(u.progress.lastDeletion))
	if err := commitBatch(); err != nil {
		return err
	}
	x.progress = u.progress
	return x.repairBuckets(ctx, u.buckets.dueStarts)
}

// updateRows runs update on a new updater for batch, and commits it.
func (x *Index) updateRows(ctx context.Context, batch *pebble.Batch, commitBatch func() error, update func(*updater)) error {
	u, err := x.newUpdater(batch)
	if err != nil {
		return err
	}
	update(u)
	return u.commit(ctx, commitBatch)
}

// LateDeletion is one event of a pending deletion.
type LateDeletion struct {
	Key      []byte
	Sequence keyspace.Sequence
}

// ApplyLateDeletions adds consecutive events of the pending deletion that begins at start, although later changes may have
// been applied. Their keys ascend. It adds rows to batch, which has their event rows, and then calls commitBatch.
// After a CheckpointThrough of start, it waits for at most one batch of another checkpoint.
func (x *Index) ApplyLateDeletions(ctx context.Context, start keyspace.Sequence, deletions []LateDeletion, batch *pebble.Batch, commitBatch func() error) error {
	if err := x.CheckpointThrough(ctx, start); err != nil {
		return err
	}
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	defer x.publishProgress(0)
	return x.updateRows(ctx, batch, commitBatch, func(u *updater) {
		for _, deletion := range deletions {
			u.applyLateDeletion(start, deletion)
			// No change lies between the events of one deletion, so the tables have none before this one.
			u.progress.completed = keyspace.GetLaterSequence(u.progress.completed, deletion.Sequence)
		}
		u.progress.started = keyspace.GetLaterSequence(u.progress.started, u.progress.completed)
	})
}

func (u *updater) applyLateDeletion(start keyspace.Sequence, deletion LateDeletion) {
	key := deletion.Key
	row := u.readCurrentRow(key)
	if newest, _, _ := u.findVersion(row, afterAllChanges); newest.IsLive() && newest.Sequence.Compare(start) < 0 {
		u.setEndedRow(DeletedRowTag, key, deletion.Sequence, row)
		u.setCurrentRow(key, nil)
		u.buckets.recordChange(key, Version{Sequence: deletion.Sequence}, -1)
		return
	}
	// A Creation has ended the row already, at start. Compaction needs the event's own sequence.
	if u.rowKey = appendEndedRowKey(u.rowKey[:0], DeletedRowTag, key, start); !u.endedRows.SeekPrefixGE(u.rowKey) || !bytes.Equal(u.endedRows.Key(), u.rowKey) {
		u.recordError(errors.Join(u.endedRows.Error(), fmt.Errorf("%w: key %q has no row for its deletion at %s", index.ErrCorrupt, key, deletion.Sequence)))
		return
	}
	u.setEndedRow(DeletedRowTag, key, start, nil)
	u.setEndedRow(DeletedRowTag, key, deletion.Sequence, u.endedRows.Value())
}

// RollBack removes the changes after a point from the rows of keys, which ascend strictly. Apply must not have received any.
// It adds rows to batch, which deletes the event rows of those changes, and then calls commitBatch.
func (x *Index) RollBack(ctx context.Context, point keyspace.Sequence, keys [][]byte, batch *pebble.Batch, commitBatch func() error) error {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	defer x.publishProgress(0)
	return x.updateRows(ctx, batch, commitBatch, func(u *updater) {
		u.progress.completed = keyspace.GetEarlierSequence(u.progress.completed, point)
		for _, key := range keys {
			u.rollBackKey(key, point)
		}
	})
}

func (u *updater) rollBackKey(key []byte, point keyspace.Sequence) {
	current := u.readCurrentRow(key)
	if newest, _, _ := u.findVersion(current, afterAllChanges); newest.IsLive() && newest.Sequence.Compare(point) <= 0 {
		return
	}
	var restored versionRow
	restoreFrom := func(row versionRow) {
		if version, start, _ := u.findVersion(row, point); version.IsLive() {
			restored = append(versionRow{row[0]}, row[start:]...)
		}
	}
	restoreFrom(current)
	for _, tag := range []byte{DeletedRowTag, HistoryRowTag} {
		u.visitEndedRows(tag, key, point.GetSuccessor(), func(end keyspace.Sequence, row versionRow) {
			restoreFrom(row)
			u.setEndedRow(tag, key, end, nil)
		})
	}
	u.setCurrentRow(key, restored)
	version, _, _ := u.findVersion(restored, point)
	u.buckets.recordChange(key, version, min(len(restored), 1)-min(len(current), 1))
	u.buckets.bucket.forgetCountChanges(u.progress.started)
}
