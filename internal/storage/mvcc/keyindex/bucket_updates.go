package keyindex

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// bucketUpdater adds the changes of an updater to the summary rows.
type bucketUpdater struct {
	updater *updater
	// rows is nil until the first change. From then on, bucket is that of keyRange.
	rows     *pebble.Iterator
	keyRange keyspace.KeyRange
	bucket   bucket
	// dueStarts are the first keys of the buckets that repairBuckets must examine.
	dueStarts [][]byte
	rowValue  []byte
}

// recordChange takes ascending keys. delta is what the change adds to the number of current rows.
func (b *bucketUpdater) recordChange(key []byte, version Version, delta int) {
	u := b.updater
	if b.rows == nil || !keyspace.IsBeforeEnd(key, b.keyRange.End) {
		b.storeBucket()
		var err error
		if b.rows == nil {
			b.rows, err = u.index.options.Rows.NewIter(getRowBounds(SummaryRowTag, keyspace.KeyRange{}))
		}
		if err == nil {
			b.keyRange, err = readBucket(b.rows, key, keyspace.Sequence{}, &b.bucket)
		}
		u.recordError(err)
	}
	b.bucket.changeCount++
	b.bucket.lastChange = keyspace.GetLaterSequence(b.bucket.lastChange, version.Sequence)
	if version.IsLive() {
		b.bucket.bounds.addAttributes(u.index.options.DecodeAttributes(version))
	}
	if delta != 0 {
		b.bucket.addKeys(delta, len(key))
		b.bucket.countChanges = append(b.bucket.countChanges, countChange{version.Sequence, delta, len(key)})
	}
}

func (b *bucketUpdater) storeBucket() {
	if b.rows == nil {
		return
	}
	u := b.updater
	b.bucket.trimCountChanges(u.floor)
	b.rowValue = b.bucket.appendRowValue(b.rowValue[:0])
	u.recordError(u.batch.Set(appendRowKey(nil, SummaryRowTag, b.keyRange.Start), b.rowValue, nil))
	if b.bucket.needsMeasurement() || b.bucket.KeyCount < minBucketKeyCount && len(b.keyRange.Start) > 0 {
		b.dueStarts = append(b.dueStarts, b.keyRange.Start)
	}
}

// repairBuckets keeps the buckets' sizes and bounds useful. No result depends on it, so a crash may omit it.
func (x *Index) repairBuckets(ctx context.Context, starts [][]byte) (err error) {
	batch := x.options.Rows.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, start := range starts {
		if err := x.repairBucket(start, batch); err != nil {
			return err
		}
		if err := x.options.Rows.CommitBatch(ctx, batch); err != nil {
			return err
		}
		batch.Reset()
	}
	return nil
}

func (x *Index) repairBucket(start []byte, batch *pebble.Batch) (err error) {
	rows, err := x.options.Rows.NewIter(getRowBounds(SummaryRowTag, keyspace.KeyRange{}))
	if err != nil {
		return err
	}
	defer closeIterator(rows, &err)
	var repaired bucket
	keyRange, err := readBucket(rows, start, keyspace.Sequence{}, &repaired)
	if err != nil {
		return err
	}
	// The first bucket has a row, because a split has created the others.
	if rowKey := appendRowKey(nil, SummaryRowTag, start); repaired.KeyCount < minBucketKeyCount && rows.SeekLT(rowKey) {
		var preceding bucket
		keyRange.Start = bytes.Clone(decodeRowKey(rows.Key()))
		if err := errors.Join(preceding.decodeRowValue(rows.Value(), keyspace.Sequence{}), batch.Delete(rowKey, nil)); err != nil {
			return err
		}
		repaired.addBucket(&preceding)
		repaired.trimCountChanges(keyspace.Sequence{})
		// Measuring a run of emptied buckets after each of them would walk their Pebble tombstones again and again.
		if repaired.changeCount = preceding.changeCount; repaired.KeyCount <= maxBucketKeyCount {
			return batch.Set(appendRowKey(nil, SummaryRowTag, keyRange.Start), repaired.appendRowValue(nil), nil)
		}
	}
	return x.measureBucket(keyRange, &repaired, batch)
}

// measureBucket replaces b with one or more buckets that have exact bounds.
func (x *Index) measureBucket(keyRange keyspace.KeyRange, b *bucket, batch *pebble.Batch) (err error) {
	bounds := getRowBounds(CurrentRowTag, keyRange)
	rows, err := x.options.Rows.NewIter(bounds)
	if err != nil {
		return err
	}
	defer closeIterator(rows, &err)
	defer x.options.OnWalkEnd(rows, bounds.LowerBound, bounds.UpperBound)
	partKeyCount := b.KeyCount
	if b.KeyCount > maxBucketKeyCount {
		partCount := b.KeyCount / targetBucketKeyCount
		partKeyCount = (b.KeyCount + partCount - 1) / partCount
		b.forgetCountChanges(keyspace.Sequence{})
	}
	rowKey := appendRowKey(nil, SummaryRowTag, keyRange.Start)
	var lastKey []byte
	b.KeyTotals, b.changeCount, b.bounds = KeyTotals{}, 0, emptyBounds
	for isValid := rows.First(); isValid; isValid = rows.Next() {
		key := decodeRowKey(rows.Key())
		if b.KeyCount == partKeyCount {
			if err := batch.Set(rowKey, b.appendRowValue(nil), nil); err != nil {
				return err
			}
			rowKey, b.KeyTotals, b.bounds = appendRowKey(rowKey[:0], SummaryRowTag, getSeparator(lastKey, key)), KeyTotals{}, emptyBounds
		}
		version, _, _, err := versionRow(rows.Value()).findVersion(afterAllChanges)
		if err != nil {
			return err
		}
		b.bounds.addAttributes(x.options.DecodeAttributes(version))
		if b.addKeys(1, len(key)); b.KeyCount == partKeyCount {
			lastKey = append(lastKey[:0], key...)
		}
	}
	return batch.Set(rowKey, b.appendRowValue(nil), nil)
}

// getSeparator returns the shortest prefix of high that is above low.
func getSeparator(low, high []byte) []byte { return high[:countCommonBytes(low, high)+1] }
