package valuestore

import "unsafe"

const (
	// RecordOverheadBytes is the memory that a Batch needs per record beyond the key and the
	// value. The factor covers the growth of the slice. The stored totals of logged bytes depend on it.
	RecordOverheadBytes = 2 * int64(unsafe.Sizeof(record{}))

	batchChunkSizeBytes = 256 << 10
)

// Batch collects the records of one run in memory, in any order. The zero value is empty.
type Batch struct {
	records []record
	// chunk is the free part of the newest allocation for keys and values.
	chunk []byte
	// streamedValues replace the empty values of their records.
	streamedValues map[VersionID]streamedValue
}

// Add copies key and value into b.
func (b *Batch) Add(key RecordKey, value []byte) {
	b.records = append(b.records, record{RecordKey: RecordKey{Key: b.copyBytes(key.Key), ID: key.ID}, value: b.copyBytes(value)})
}

// AddStreamed is Add for a value of sizeBytes that is too large to load. Append calls
// streamPieces several times, and each call must pass the whole value to consume or fail.
func (b *Batch) AddStreamed(key RecordKey, sizeBytes int, streamPieces func(consume func(piece []byte)) error) {
	b.Add(key, nil)
	if b.streamedValues == nil {
		b.streamedValues = map[VersionID]streamedValue{}
	}
	b.streamedValues[key.ID] = streamedValue{sizeBytes, streamPieces}
}

func (b *Batch) copyBytes(data []byte) []byte {
	if len(data) > len(b.chunk) {
		if len(data) > batchChunkSizeBytes/16 {
			return append([]byte(nil), data...)
		}
		b.chunk = make([]byte, batchChunkSizeBytes)
	}
	copied := b.chunk[:len(data):len(data)]
	b.chunk = b.chunk[copy(copied, data):]
	return copied
}
