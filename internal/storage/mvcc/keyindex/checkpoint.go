package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// writeTable commits the changes of the oldest table, which is sealed, and drops it. A crash in between is safe, because applyChanges skips what the rows have.
func (x *Index) writeTable(ctx context.Context, table *recentTable) (err error) {
	batch := x.options.Rows.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	x.updateMutex.Lock()
	w := &tableWriter{table: table, possiblyWritten: x.progress.started}
	x.updateMutex.Unlock()
	for w.remaining = table.getSortedKeys(); len(w.remaining) > 0 && err == nil; batch.Reset() {
		// No iterator is open meanwhile, which would keep replaced tables on the disk.
		if err = cmp.Or(ctx.Err(), x.options.WaitForSpace(ctx, int64(x.options.BatchBytes))); err == nil {
			err = x.writeNextBatch(ctx, w, batch)
		}
	}
	return err
}

func (x *Index) writeNextBatch(ctx context.Context, w *tableWriter, batch *pebble.Batch) error {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	isDone := false
	err := x.updateRows(ctx, batch, func() error { return x.options.Rows.CommitBatch(ctx, batch) }, func(u *updater) {
		u.progress.started = keyspace.GetLaterSequence(u.progress.started, w.table.last)
		if isDone = w.fillBatch(u); isDone {
			u.progress.completed = w.table.last
		}
	})
	if isDone && x.progress.completed == w.table.last {
		x.publishProgress(1)
	}
	return err
}

// tableWriter is the position of a checkpoint in its table.
type tableWriter struct {
	table     *recentTable
	remaining []sortEntry
	// chain holds the unwritten records of the first remaining key, newest first. It is empty before that key.
	chain []recordOffset
	// An interrupted checkpoint may have written the changes through possiblyWritten.
	possiblyWritten keyspace.Sequence
	row, nextRow    versionRow
}

// fillBatch reports whether the table has ended.
func (w *tableWriter) fillBatch(u *updater) bool {
	for len(w.remaining) > 0 && u.err == nil {
		key := w.table.getKey(w.remaining[0].record)
		if len(w.chain) == 0 {
			for _, record := w.table.findSlot(key, hashKey(key)); record != noRecord; record = w.table.getPrevious(record) {
				w.chain = append(w.chain, record)
			}
		}
		if w.applyChanges(u, key); len(w.chain) == 0 {
			w.remaining = w.remaining[1:]
		}
		if u.batch.Len() >= u.index.options.BatchBytes {
			break
		}
	}
	return len(w.remaining) == 0
}

// applyChanges consumes w.chain, until the batch is full.
func (w *tableWriter) applyChanges(u *updater, key []byte) {
	first := w.table.getChange(w.chain[len(w.chain)-1])
	mayBeWritten := first.Sequence.Compare(w.possiblyWritten) <= 0
	var stored versionRow
	if first.kind != Creation || mayBeWritten || u.index.options.HasPendingDeletions() {
		stored = u.readCurrentRow(key)
	}
	newest, _, _ := u.findVersion(stored, afterAllChanges)
	written := newest.Sequence
	if len(stored) == 0 && mayBeWritten {
		u.visitEndedRows(DeletedRowTag, key, first.Sequence, func(end keyspace.Sequence, _ versionRow) { written = end })
	}
	// What the version at the floor has superseded is garbage.
	_, _, retainedBytes := u.findVersion(stored, u.floor)
	w.row = append(w.row[:0], stored[:retainedBytes]...)
	for hasRoom := true; hasRoom && len(w.chain) > 0; hasRoom = u.batch.Len() < u.index.options.BatchBytes {
		next := w.table.getChange(w.chain[len(w.chain)-1])
		if w.chain = w.chain[:len(w.chain)-1]; next.Sequence.Compare(written) > 0 {
			w.applyChange(u, key, next)
		}
	}
	if len(stored) > 0 || len(w.row) > 0 {
		u.setCurrentRow(key, w.row)
	}
}

// applyChange replaces w.row.
func (w *tableWriter) applyChange(u *updater, key []byte, next change) {
	if len(w.row) == 0 && next.kind != Creation {
		u.recordError(fmt.Errorf("%w: key %q has no row before its change at %s", index.ErrCorrupt, key, next.Sequence))
		return
	}
	countChange := 0
	switch next.kind {
	case Creation:
		if len(w.row) > 0 {
			w.endPendingRow(u, key, next.Sequence)
		}
		w.nextRow, countChange = appendVersion(append(w.nextRow[:0], 0), next.Version), 1
	case Update:
		w.nextRow = append(appendVersion(append(w.nextRow[:0], w.row[0]), next.Version), w.row[1:]...)
	case Rollover:
		u.setEndedRow(HistoryRowTag, key, next.Sequence, w.row)
		w.nextRow = appendVersion(append(w.nextRow[:0], rowFlagContinuesHistory), next.Version)
	case Deletion:
		u.setEndedRow(DeletedRowTag, key, next.Sequence, w.row)
		w.nextRow, countChange = w.nextRow[:0], -1
	}
	w.row, w.nextRow = w.nextRow, w.row
	u.buckets.recordChange(key, next.Version, countChange)
}

// endPendingRow ends w.row at the start of its pending deletion. No read point lies between that and the key's own event.
func (w *tableWriter) endPendingRow(u *updater, key []byte, creation keyspace.Sequence) {
	deleted, _, _ := u.findVersion(w.row, afterAllChanges)
	start, isFound := u.index.options.FindPendingDeletion(key, deleted, creation)
	if !isFound {
		u.recordError(fmt.Errorf("%w: key %q has the version %s before its creation at %s", index.ErrCorrupt, key, deleted.Sequence, creation))
		return
	}
	u.setEndedRow(DeletedRowTag, key, start, w.row)
	u.buckets.recordChange(key, Version{Sequence: start}, -1)
}
