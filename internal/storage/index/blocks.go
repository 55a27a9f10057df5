package index

import (
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// While Pebble builds a block, it keeps every key in full, but it ends the block by the size of the keys without their common
// prefix. A block of lease rows could so take 14 MiB in each flush and compaction. keyLimitWriter ends such a block early.
const (
	maxBlockKeyBytes = 1 << 20
	// Pebble ends a block before a row that takes it past dataBlockSizeBytes, if it has minBlockPercent of that.
	minBlockPercent = 25
	// keyBundleSize is Pebble's default, and part of the schema's name in every table.
	keyBundleSize = 16
)

// newKeySchema returns Pebble's default schema with a keyLimitWriter. It encodes the same bytes.
func newKeySchema() *colblk.KeySchema {
	schema := colblk.DefaultKeySchema(NewComparer(), keyBundleSize)
	newDefaultWriter := schema.NewKeyWriter
	schema.NewKeyWriter = func() colblk.KeyWriter { return &keyLimitWriter{KeyWriter: newDefaultWriter()} }
	return &schema
}

type keyLimitWriter struct {
	colblk.KeyWriter
	rowCount, keyBytes int
	// encodedBytes is the last result of Size for rowCount, and previousEncodedBytes that for one row less.
	encodedBytes, previousEncodedBytes uint32
}

func (w *keyLimitWriter) Reset() {
	w.KeyWriter.Reset()
	*w = keyLimitWriter{KeyWriter: w.KeyWriter}
}

func (w *keyLimitWriter) WriteKey(row int, key []byte, prefixBytes, sharedPrefixBytes int32) {
	w.rowCount, w.keyBytes, w.previousEncodedBytes = row+1, w.keyBytes+len(key), w.encodedBytes
	w.KeyWriter.WriteKey(row, key, prefixBytes, sharedPrefixBytes)
}

// Size overstates the size only where Pebble then moves the last row to a new block, so no block is encoded with that size.
func (w *keyLimitWriter) Size(rowCount int, offset uint32) uint32 {
	sizeBytes := w.KeyWriter.Size(rowCount, offset)
	if rowCount != w.rowCount {
		return sizeBytes
	}
	if w.encodedBytes = sizeBytes; w.keyBytes > maxBlockKeyBytes && w.previousEncodedBytes > dataBlockSizeBytes*minBlockPercent/100 {
		return sizeBytes + dataBlockSizeBytes
	}
	return sizeBytes
}
