package keyindex

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

const (
	// A bucket above maxBucketKeyCount is split into buckets of targetBucketKeyCount, and one below minBucketKeyCount joins its predecessor.
	minBucketKeyCount, targetBucketKeyCount, maxBucketKeyCount = 128, 512, 1024
	// Changes only widen the bounds, so a bucket is measured again after maxBucketChangeCount.
	maxBucketChangeCount = 4 * maxBucketKeyCount
	// A read point before the last maxCountChanges creations and deletions of a bucket walks its keys instead.
	maxCountChanges = 64
)

// Attribute selects one of the numbers of a version that etcd compares, filters and sorts by.
type Attribute int

// The order is part of the format.
const (
	ModRevision Attribute = iota
	CreateRevision
	VersionNumber
	Lease
	attributeCount
)

// Attributes is indexed by Attribute.
type Attributes [attributeCount]int64

// Bounds contains the Attributes of a set of versions. Min is above Max if the set is empty.
type Bounds struct{ Min, Max Attributes }

var (
	lowestAttributes  = Attributes{math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64}
	highestAttributes = Attributes{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxInt64}
	emptyBounds       = Bounds{Min: highestAttributes, Max: lowestAttributes}
)

// GetWidestBounds returns the Bounds of all versions at a read point.
func GetWidestBounds(at keyspace.Sequence) Bounds {
	bounds := Bounds{Min: lowestAttributes, Max: highestAttributes}
	bounds.Max[ModRevision] = int64(at.Revision)
	return bounds
}

func (b *Bounds) addBounds(other *Bounds) {
	for attribute := range attributeCount {
		b.Min[attribute], b.Max[attribute] = min(b.Min[attribute], other.Min[attribute]), max(b.Max[attribute], other.Max[attribute])
	}
}

func (b *Bounds) addAttributes(added Attributes) { b.addBounds(&Bounds{added, added}) }

// KeyTotals counts live keys.
type KeyTotals struct{ KeyCount, KeyBytes int }

// addKeys adds one key if delta is 1, and removes one if it is -1.
func (t *KeyTotals) addKeys(delta, keyBytes int) {
	t.KeyCount, t.KeyBytes = t.KeyCount+delta, t.KeyBytes+delta*keyBytes
}

// countChange is a creation (delta 1) or a deletion (delta -1).
type countChange struct {
	sequence        keyspace.Sequence
	delta, keyBytes int
}

// bucket is the value of a summary row. It describes the current rows from its key up to that of the next summary row.
// The first bucket starts at the empty key, and has no row while it is new.
type bucket struct {
	KeyTotals
	// changeCount counts the changes since the bounds were exact.
	changeCount int
	// lastChange is at least the sequence of every change.
	lastChange keyspace.Sequence
	bounds     Bounds
	// countChanges has every creation and deletion after countedFrom. It is stored newest first.
	countedFrom  keyspace.Sequence
	countChanges []countChange
}

// forgetCountChanges makes the count unknown before from, and before the last change of the count.
func (b *bucket) forgetCountChanges(from keyspace.Sequence) {
	b.countedFrom = keyspace.GetLaterSequence(b.countedFrom, from)
	for _, forgotten := range b.countChanges {
		b.countedFrom = keyspace.GetLaterSequence(b.countedFrom, forgotten.sequence)
	}
	b.countChanges = b.countChanges[:0]
}

// trimCountChanges sorts them, and keeps the newest that are after floor.
func (b *bucket) trimCountChanges(floor keyspace.Sequence) {
	slices.SortFunc(b.countChanges, func(x, y countChange) int { return y.sequence.Compare(x.sequence) })
	for changeIndex, oldest := range b.countChanges {
		if changeIndex == maxCountChanges || oldest.sequence.Compare(floor) <= 0 {
			b.countedFrom, b.countChanges = keyspace.GetLaterSequence(b.countedFrom, oldest.sequence), b.countChanges[:changeIndex]
			return
		}
	}
}

func (b *bucket) addBucket(next *bucket) {
	b.KeyCount, b.KeyBytes, b.changeCount = b.KeyCount+next.KeyCount, b.KeyBytes+next.KeyBytes, b.changeCount+next.changeCount
	b.lastChange, b.countedFrom = keyspace.GetLaterSequence(b.lastChange, next.lastChange), keyspace.GetLaterSequence(b.countedFrom, next.countedFrom)
	b.countChanges = append(b.countChanges, next.countChanges...)
	b.bounds.addBounds(&next.bounds)
}

func (b *bucket) needsMeasurement() bool {
	return b.KeyCount > maxBucketKeyCount || b.changeCount >= maxBucketChangeCount
}

// appendRowValue requires trimCountChanges.
func (b *bucket) appendRowValue(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(b.KeyCount)), uint64(b.KeyBytes)), uint64(b.changeCount))
	buffer = appendVarintSequence(appendVarintSequence(buffer, b.lastChange), b.countedFrom)
	for attribute := range attributeCount {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(b.bounds.Min[attribute])), uint64(b.bounds.Max[attribute]))
	}
	for _, next := range b.countChanges {
		buffer = binary.AppendUvarint(appendVarintSequence(buffer, next.sequence), uint64(2*next.keyBytes+max(next.delta, 0)))
	}
	return buffer
}

// decodeRowValue omits the countChanges at or before after. An empty rowValue is a new bucket.
func (b *bucket) decodeRowValue(rowValue []byte, after keyspace.Sequence) error {
	if *b = (bucket{bounds: emptyBounds, countChanges: b.countChanges[:0]}); len(rowValue) == 0 {
		return nil
	}
	d := decoder{data: rowValue}
	b.KeyCount, b.KeyBytes, b.changeCount = int(d.readUvarint()), int(d.readUvarint()), int(d.readUvarint())
	b.lastChange, b.countedFrom = d.readSequence(), d.readSequence()
	for attribute := range attributeCount {
		b.bounds.Min[attribute], b.bounds.Max[attribute] = int64(d.readUvarint()), int64(d.readUvarint())
	}
	for len(d.data) > 0 {
		sequence, field := d.readSequence(), int(d.readUvarint())
		if sequence.Compare(after) <= 0 {
			break
		}
		b.countChanges = append(b.countChanges, countChange{sequence, field%2*2 - 1, field / 2})
	}
	return d.getError("summary")
}

// readBucket decodes the bucket of key into b, without the countChanges at or before after. It returns its range, and leaves rows at the next bucket.
// rows has the bounds of all summary rows.
func readBucket(rows *pebble.Iterator, key []byte, after keyspace.Sequence, b *bucket) (r keyspace.KeyRange, err error) {
	if r.Start = []byte{}; rows.SeekLT(appendRowKey(nil, SummaryRowTag, keyspace.GetSuccessorKey(key))) {
		r.Start = bytes.Clone(decodeRowKey(rows.Key()))
		if err = b.decodeRowValue(rows.Value(), after); rows.Next() {
			r.End = bytes.Clone(decodeRowKey(rows.Key()))
		}
	} else {
		err = b.decodeRowValue(nil, after)
	}
	if rows.Error() != nil {
		return r, index.ClassifyError(rows.Error())
	}
	return r, err
}
