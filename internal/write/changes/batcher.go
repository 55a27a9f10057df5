package changes

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// A batch exceeds these limits only if it is one revision. A member accepts messages of 512 KiB more than its --max-request-bytes.
	maxBatchBytes       = 500 << 10
	maxBatchChangeCount = 4096
	// stagedKeyListBytes is the size from which consecutive deletions in one revision are staged, and that of a revision from which all its deletions are.
	stagedKeyListBytes = 16 << 10
)

// Batcher divides a stream into batches of whole revisions. Its memory does not depend on the number of keys that a revision deletes,
// apart from about 20 bytes for each stagedKeyListBytes.
type Batcher struct {
	// SendBatch receives each batch in order. It must not keep the batch.
	SendBatch func(context.Context, Batch) error
	// RequestLimitBytes is the result of ReadRequestLimit. Unless it is zero, what a revision's Puts or a SetAuth have beyond it is staged.
	RequestLimitBytes int

	batch       Batch
	changeCount int
	// The events of openRevision are openEvents, followed by deletions of openDeletedKeys.
	openRevision    mvcc.Revision
	openEvents      Batch
	openEventCount  int
	openDeletedKeys KeyList
}

// AddChange adds a change that is no event. It takes effect before the open revision.
func (b *Batcher) AddChange(ctx context.Context, change Change) error {
	if change.Kind == SetAuth && b.exceedsRequestLimit(len(change.Value)) {
		return b.sendAuthInParts(ctx, change.Value)
	}
	return b.addEncoded(ctx, Batch(nil).Append(change), 1)
}

func (b *Batcher) exceedsRequestLimit(sizeBytes int) bool {
	return b.RequestLimitBytes > 0 && sizeBytes > b.RequestLimitBytes
}

func (b *Batcher) sendAuthInParts(ctx context.Context, dump []byte) error {
	var offset int64
	for part := range slices.Chunk(dump, min(b.RequestLimitBytes, maxBatchBytes)) {
		if err := b.AddChange(ctx, Change{Kind: StageAuth, Version: offset, Value: part}); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	if err := b.Flush(ctx); err != nil {
		return err
	}
	return b.SendBatch(ctx, Batch(nil).Append(Change{Kind: SetAuth, Version: offset}))
}

// AddEvent adds an event at keyValue.ModRevision, and ends any earlier revision.
func (b *Batcher) AddEvent(ctx context.Context, keyValue *mvccpb.KeyValue, isDelete bool) error {
	if revision := mvcc.Revision(keyValue.ModRevision); revision != b.openRevision {
		if err := b.EndRevision(ctx); err != nil {
			return err
		}
		b.openRevision = revision
	}
	if !isDelete {
		if err := b.endDeletedKeys(ctx); err != nil {
			return err
		}
		put := newPutChange(b.openRevision, keyValue)
		if len(b.openEvents) > 0 && b.exceedsRequestLimit(len(b.openEvents)+len(put.Key)+len(put.Value)) {
			b.addOpenEvent(Change{Kind: DeleteStagedKeys})
			put.Kind = StagePut
			return b.AddChange(ctx, put)
		}
		b.addOpenEvent(put)
		return nil
	}
	if b.openDeletedKeys = b.openDeletedKeys.Append(keyValue.Key); len(b.openDeletedKeys) < stagedKeyListBytes {
		return nil
	}
	return b.endDeletedKeys(ctx)
}

func newPutChange(revision mvcc.Revision, keyValue *mvccpb.KeyValue) Change {
	return Change{
		Kind: Put, Revision: revision, Key: keyValue.Key, Value: keyValue.Value,
		CreateRevision: mvcc.Revision(keyValue.CreateRevision), Version: keyValue.Version, Lease: mvcc.LeaseID(keyValue.Lease),
	}
}

func (b *Batcher) addOpenEvent(change Change) {
	change.Revision = b.openRevision
	b.openEvents, b.openEventCount = b.openEvents.Append(change), b.openEventCount+1
}

// endDeletedKeys moves openDeletedKeys to openEvents.
func (b *Batcher) endDeletedKeys(ctx context.Context) error {
	keys := b.openDeletedKeys
	if b.openDeletedKeys = keys[:0]; len(keys) > 0 && len(b.openEvents)+len(keys) >= stagedKeyListBytes {
		b.addOpenEvent(Change{Kind: DeleteStagedKeys})
		return b.AddChange(ctx, Change{Kind: StageKeys, Key: keys})
	}
	for key := range keys.GetKeys() {
		b.addOpenEvent(Change{Kind: Delete, Key: key})
	}
	return nil
}

// EndRevision declares that the open revision, if any, has no further events.
func (b *Batcher) EndRevision(ctx context.Context) error {
	if err := b.endDeletedKeys(ctx); err != nil {
		return err
	}
	events, eventCount := b.openEvents, b.openEventCount
	b.openEvents, b.openEventCount = b.openEvents[:0], 0
	return b.addEncoded(ctx, events, eventCount)
}

func (b *Batcher) addEncoded(ctx context.Context, encoded Batch, changeCount int) (err error) {
	if len(b.batch)+len(encoded) > maxBatchBytes || b.changeCount+changeCount > maxBatchChangeCount {
		err = b.Flush(ctx)
	}
	b.batch, b.changeCount = append(b.batch, encoded...), b.changeCount+changeCount
	return err
}

// Flush sends all changes except the events of the open revision.
func (b *Batcher) Flush(ctx context.Context) error {
	batch := b.batch
	if b.batch, b.changeCount = b.batch[:0], 0; len(batch) == 0 {
		return nil
	}
	return b.SendBatch(ctx, batch)
}
