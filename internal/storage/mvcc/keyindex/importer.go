package keyindex

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// Importer writes the histories of keys that the index does not have, in bounded memory.
type Importer struct {
	ctx     context.Context
	updater *updater
	through keyspace.Sequence
	// endedRows is committed whenever it is full. No reader reaches those rows before the caller's batch is committed.
	endedRows *pebble.Batch
	// row collects the versions before end. Its tag is CurrentRowTag while the key has had no later change.
	row    versionRow
	tag    byte
	end    keyspace.Sequence
	rowKey []byte
}

// Import calls addKeys, which adds rows to batch, and then commitBatch. through is at or after every change so far,
// and no Apply may run meanwhile. After a crash, the same keys can be imported again.
func (x *Index) Import(ctx context.Context, through keyspace.Sequence, batch *pebble.Batch, commitBatch func() error, addKeys func(*Importer) error) (err error) {
	// Afterwards no replay reaches back to the imported changes.
	if err := x.CheckpointThrough(ctx, through); err != nil {
		return err
	}
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	defer x.publishProgress(0)
	i := &Importer{ctx: ctx, through: through, endedRows: x.options.Rows.NewBatch()}
	defer func() { err = errors.Join(err, i.endedRows.Close()) }()
	return x.updateRows(ctx, batch, commitBatch, func(u *updater) {
		i.updater, u.progress.completed, u.progress.started = u, through, keyspace.GetLaterSequence(u.progress.started, through)
		u.recordError(addKeys(i))
		u.recordError(batch.Apply(i.endedRows, nil))
	})
}

// BeginKey precedes the changes of key. Keys ascend.
func (i *Importer) BeginKey(key []byte) {
	i.row, i.tag = append(i.row[:0], 0), CurrentRowTag
	i.updater.buckets.recordChange(key, Version{Sequence: i.through}, 0)
	i.updater.buckets.bucket.forgetCountChanges(i.through)
}

// AddChange adds the change of key that precedes the last one. The oldest must be a Creation.
func (i *Importer) AddChange(key []byte, kind Kind, version Version) {
	u := i.updater
	if kind == Deletion {
		i.tag, i.end = DeletedRowTag, version.Sequence
		u.progress.lastDeletion = keyspace.GetLaterSequence(u.progress.lastDeletion, i.end)
		return
	}
	if i.tag == CurrentRowTag && len(i.row) == 1 {
		u.buckets.recordChange(key, version, 1)
		u.buckets.bucket.forgetCountChanges(i.through)
	}
	if i.row = appendVersion(i.row, version); kind == Update {
		return
	}
	if kind == Rollover {
		i.row[0] = rowFlagContinuesHistory
	}
	if i.tag == CurrentRowTag {
		u.setCurrentRow(key, i.row)
	} else {
		i.rowKey = appendEndedRowKey(i.rowKey[:0], i.tag, key, i.end)
		u.recordError(i.endedRows.Set(i.rowKey, i.row, nil))
	}
	i.row, i.tag, i.end = append(i.row[:0], 0), HistoryRowTag, version.Sequence
	if options := &u.index.options; i.endedRows.Len() >= options.BatchBytes {
		u.recordError(options.Rows.CommitBatch(i.ctx, i.endedRows))
		i.endedRows.Reset()
	}
}
