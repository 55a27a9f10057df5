package sealed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// A block is the size and the checksum of the rest (4 bytes LE each), and then its records as one MinLZ block.
	blockHeaderBytes = 8
	// A block ends once its records have maxBlockBytes. A sparse reader decodes one or two from each segment.
	maxBlockBytes = 32 << 10
	// A record leaves a larger value in the store, where it costs one large read. A revision with a larger key is not sealed.
	maxValueBytes, maxKeyBytes = 32 << 10, 16 << 10
	// readBufferBytes holds the largest block.
	readBufferBytes = maxBlockBytes + 2*maxValueBytes + maxKeyBytes + 4<<10
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errDamagedBlock = errors.New("damaged block")
)

// Record is one event of a Segment. Its encoding is a header, the event's encoding, and the values that it has.
type Record struct {
	Event mvcc.Event
	// Value and PreviousValue are nil if they must be read from the store.
	Value, PreviousValue []byte
}

// The header is the record's size, and its revision minus Segment.First (4 bytes LE each), so that a reader skips it undecoded. A byte of flags follows.
const recordHeaderBytes = 9

const (
	hasValueFlag = 1 << iota
	hasPreviousValueFlag
)

func appendRecordHeader(buffer []byte, sizeBytes int, revisionOffset mvcc.Revision, flags byte) []byte {
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(sizeBytes)), uint32(revisionOffset)), flags)
}

func (r *Record) decodeFrom(data []byte) (err error) {
	flags := data[recordHeaderBytes-1]
	if data, err = mvcc.DecodeEvent(data[recordHeaderBytes:], &r.Event); err != nil {
		return err
	}
	r.Value, r.PreviousValue = nil, nil
	if flags&hasValueFlag != 0 {
		r.Value, data = data[:r.Event.Version.ValueSizeBytes], data[r.Event.Version.ValueSizeBytes:]
	}
	if flags&hasPreviousValueFlag != 0 {
		r.PreviousValue = data[:r.Event.Previous.ValueSizeBytes]
	}
	return nil
}

func (s *Segment) computeChecksum(compressed []byte, offsetBytes int) uint32 {
	return crc32.Update(s.salt+uint32(offsetBytes), castagnoliTable, compressed)
}

// appendBlock appends the block that follows those in s.Total.
func (s *Segment) appendBlock(output, records []byte) ([]byte, error) {
	start := len(output)
	output = slices.Grow(output, blockHeaderBytes+minlz.MaxEncodedLen(len(records)))[:start+blockHeaderBytes]
	compressed, err := minlz.Encode(output[len(output):], records, minlz.LevelFastest)
	binary.LittleEndian.PutUint32(output[start:], uint32(len(compressed)))
	binary.LittleEndian.PutUint32(output[start+4:], s.computeChecksum(compressed, s.Total.fileBytes))
	return append(output, compressed...), err
}

// blockReader is the working memory of VisitRecords.
type blockReader struct {
	input, records [readBufferBytes]byte
	record         Record
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

// VisitRecords calls visit with the records of extent that have a revision in [first, end), in key order, until it returns false.
// A record is valid only during the call.
// After an error, which may follow some calls, the caller reads the store instead, and FindSegment no longer returns s.
func (c *Cache) VisitRecords(s *Segment, extent Extent, first, end mvcc.Revision, visit func(*Record) bool) error {
	if extent.BlockCount == 0 {
		return nil
	}
	file, err := c.files.AcquireFile(&s.file, s.path)
	if err == nil {
		defer c.files.ReleaseFile(file)
		if extent.fileBytes > readBufferBytes {
			_ = file.Prefetch(int64(extent.offsetBytes), int64(extent.fileBytes)) // It is only advice.
		}
		r := blockReaderPool.Get().(*blockReader)
		defer blockReaderPool.Put(r)
		c.readBytes.Add(float64(extent.fileBytes))
		err = r.visitBlocks(s, file.ReadAt, extent, first, end, visit)
	}
	if err != nil {
		c.discardSegment(s, err)
	}
	return err
}

func (r *blockReader) visitBlocks(s *Segment, readAt func([]byte, int64) (int, error), extent Extent, first, end mvcc.Revision, visit func(*Record) bool) error {
	for offsetBytes, endBytes := extent.offsetBytes, extent.offsetBytes+extent.fileBytes; offsetBytes < endBytes; {
		input, startBytes := r.input[:min(len(r.input), endBytes-offsetBytes)], offsetBytes
		if _, err := readAt(input, int64(offsetBytes)); err != nil {
			return err
		}
		for len(input) >= blockHeaderBytes {
			sizeBytes := blockHeaderBytes + int(binary.LittleEndian.Uint32(input))
			if sizeBytes > len(input) {
				break
			}
			if binary.LittleEndian.Uint32(input[4:]) != s.computeChecksum(input[blockHeaderBytes:sizeBytes], offsetBytes) {
				return fmt.Errorf("%w: wrong checksum at offset %d", errDamagedBlock, offsetBytes)
			}
			records, err := minlz.Decode(r.records[:], input[blockHeaderBytes:sizeBytes])
			for ; err == nil && len(records) > 0; records = records[binary.LittleEndian.Uint32(records):] {
				if revision := s.First + mvcc.Revision(binary.LittleEndian.Uint32(records[4:])); revision < first || revision >= end {
					continue
				}
				if err = r.record.decodeFrom(records); err == nil && !visit(&r.record) {
					return nil
				}
			}
			if err != nil {
				return err
			}
			input, offsetBytes = input[sizeBytes:], offsetBytes+sizeBytes
		}
		if offsetBytes == startBytes {
			return fmt.Errorf("%w: wrong size at offset %d", errDamagedBlock, offsetBytes)
		}
	}
	return nil
}
