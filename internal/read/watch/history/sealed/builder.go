package sealed

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"unsafe"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxSegmentEventCount bounds the sort of a segment, and the events that a catch-up must read from the store after the last one.
	maxSegmentEventCount = 1 << 16
	// A builder has room for one record in every minRecordBytes of its data.
	minRecordBytes = 64
	// A step reads or compresses about stepBytes. It reads at most maxStepEventCount events, and maxStepPreviousCount previous values, which can be on disk.
	stepBytes, maxStepEventCount, maxStepPreviousCount = 256 << 10, 512, 64
	// stepMemoryBytes covers builder.versions, destinations, block and output.
	stepMemoryBytes = stepBytes + 3*readBufferBytes + (maxStepEventCount+maxStepPreviousCount)*int(unsafe.Sizeof(mvcc.Version{})+unsafe.Sizeof([]byte{}))
	// A segment has at least minBlockCount blocks when it is full.
	minBlockCount = 128
	// Random keys often share fewer than minPrefixBytes.
	minPrefixBytes = 4
)

// recordLocation is a record in builder.data.
type recordLocation struct{ startBytes, endBytes, keyStartBytes, keyEndBytes uint32 }

// builder collects the records of the next segment in revision order, and then writes them in key order.
type builder struct {
	// The records are those of the events from the start of first up to next.
	first mvcc.Revision
	next  mvcc.Sequence
	// data and records never grow beyond their first capacity.
	data    []byte
	records []recordLocation
	// completeCount records precede those of next.Revision.
	completeCount int
	// isFull means that the event at next does not fit.
	isFull bool

	// The value of versions[i] belongs in destinations[i], which is a part of data.
	versions      []mvcc.Version
	destinations  [][]byte
	block, output []byte
}

func getRecordCapacity(segmentBytes int) int {
	return min(segmentBytes/minRecordBytes, maxSegmentEventCount)
}

func getBuilderMemoryBytes(segmentBytes int) int64 {
	return int64(segmentBytes + getRecordCapacity(segmentBytes)*int(unsafe.Sizeof(recordLocation{})) + min(stepMemoryBytes, 4*segmentBytes))
}

func newBuilder(segmentBytes int) *builder {
	return &builder{data: make([]byte, 0, segmentBytes), records: make([]recordLocation, 0, getRecordCapacity(segmentBytes))}
}

func (b *builder) restartAt(first mvcc.Revision) {
	b.first, b.next = first, mvcc.Sequence{Revision: first}
	b.data, b.records, b.completeCount, b.isFull = b.data[:0], b.records[:0], 0, false
}

// isWorthSealing reports whether the complete revisions fill an eighth of the builder. Fewer events cost little to read from the store.
func (b *builder) isWorthSealing() bool {
	return b.completeCount > 0 && (b.completeCount >= cap(b.records)/8 || int(b.records[b.completeCount-1].endBytes) >= cap(b.data)/8)
}

// addEvents adds the next events before the revision end, in one step. After an error, only restartAt may follow.
func (b *builder) addEvents(store Store, end mvcc.Revision, needsPreviousValue func(*mvcc.Event) bool) error {
	b.versions, b.destinations = b.versions[:0], b.destinations[:0]
	startBytes, startCount, previousCount, isStopped := len(b.data), len(b.records), 0, false
	err := store.VisitEvents(b.next, end-1, func(event *mvcc.Event) bool {
		if event.Version.Sequence.Revision > b.next.Revision {
			b.completeCount = len(b.records)
		}
		b.next = event.Version.Sequence
		var flags byte
		// A restore can skip more revisions than a header can express.
		if len(event.Version.Key) > maxKeyBytes || b.next.Revision-b.first > math.MaxUint32 {
			b.isFull, isStopped = true, true
			return false
		}
		b.block = event.AppendEncoding(b.block[:0])
		sizeBytes := recordHeaderBytes + len(b.block)
		if event.Version.ValueSizeBytes <= maxValueBytes {
			flags, sizeBytes = hasValueFlag, sizeBytes+event.Version.ValueSizeBytes
		}
		if event.HasPrevious && event.Previous.ValueSizeBytes <= maxValueBytes && needsPreviousValue(event) {
			flags, sizeBytes, previousCount = flags|hasPreviousValueFlag, sizeBytes+event.Previous.ValueSizeBytes, previousCount+1
		}
		b.isFull = len(b.data)+sizeBytes > cap(b.data) || len(b.records) == cap(b.records)
		isStopped = b.isFull || len(b.data)-startBytes >= stepBytes || len(b.records)-startCount == maxStepEventCount || previousCount > maxStepPreviousCount
		if !isStopped {
			b.appendRecord(event, sizeBytes, flags)
		}
		return !isStopped
	})
	if err != nil {
		return err
	}
	if !isStopped {
		b.next, b.completeCount = mvcc.Sequence{Revision: end}, len(b.records)
	}
	return store.ReadValues(b.versions, func(index int, value []byte) { copy(b.destinations[index], value) })
}

// appendRecord requires that b.block is the encoding of event.
func (b *builder) appendRecord(event *mvcc.Event, sizeBytes int, flags byte) {
	startBytes := len(b.data)
	b.data = append(appendRecordHeader(b.data, sizeBytes, b.next.Revision-b.first, flags), b.block...)
	keyStartBytes := startBytes + bytes.Index(b.data[startBytes:], event.Version.Key)
	key := b.data[keyStartBytes:][:len(event.Version.Key)]
	allocateValue := func(version mvcc.Version) {
		if version.Key = key; version.ValueSizeBytes > 0 {
			b.data = b.data[:len(b.data)+version.ValueSizeBytes]
			b.versions, b.destinations = append(b.versions, version), append(b.destinations, b.data[len(b.data)-version.ValueSizeBytes:])
		}
	}
	if flags&hasValueFlag != 0 {
		allocateValue(event.Version)
	}
	if flags&hasPreviousValueFlag != 0 {
		allocateValue(event.Previous)
	}
	b.records = append(b.records, recordLocation{uint32(startBytes), uint32(len(b.data)), uint32(keyStartBytes), uint32(keyStartBytes + len(key))})
}

func (b *builder) getKey(location recordLocation) []byte {
	return b.data[location.keyStartBytes:location.keyEndBytes]
}

// sortRecords drops the records of an incomplete revision, and precedes writeBlocks.
func (b *builder) sortRecords() {
	b.records = b.records[:b.completeCount]
	slices.SortFunc(b.records, func(x, y recordLocation) int {
		if order := bytes.Compare(b.getKey(x), b.getKey(y)); order != 0 {
			return order
		}
		return cmp.Compare(x.startBytes, y.startBytes)
	})
}

// writeBlocks writes the records after those in s.Total, in one step, and adds their blocks to s.
func (b *builder) writeBlocks(s *Segment, file io.Writer) (err error) {
	b.output = b.output[:0]
	for sizeBytes := 0; sizeBytes < stepBytes && s.Total.EventCount < len(b.records); sizeBytes += len(b.block) {
		var precedingKey []byte
		if s.Total.EventCount > 0 {
			precedingKey = b.getKey(b.records[s.Total.EventCount-1])
		}
		records, startBytes := b.records[s.Total.EventCount:], len(b.output)
		extent, err := b.fillBlock(records)
		if err != nil {
			return err
		}
		if b.output, err = s.appendBlock(b.output, b.block); err != nil {
			return err
		}
		extent.fileBytes = len(b.output) - startBytes
		s.appendIndexEntry(precedingKey, b.getKey(records[0]), b.getKey(records[extent.EventCount-1]), &extent)
	}
	_, err = file.Write(b.output)
	return err
}

// isPrefixChange reports whether nextKey lacks most of the prefix that firstKey and lastKey share. A block
// ends there, because every reader of the many ranges between lastKey and nextKey would otherwise decode it.
func isPrefixChange(firstKey, lastKey, nextKey []byte) bool {
	prefixBytes := max(2*countCommonPrefixBytes(lastKey, nextKey)+2, minPrefixBytes)
	return prefixBytes <= len(firstKey) && bytes.HasPrefix(lastKey, firstKey[:prefixBytes])
}

// fillBlock copies the first of records to b.block.
func (b *builder) fillBlock(records []recordLocation) (extent Extent, _ error) {
	b.block = b.block[:0]
	var record Record
	limitBytes := min(cap(b.data)/minBlockCount, maxBlockBytes)
	for index, location := range records {
		if len(b.block) > limitBytes/8 && isPrefixChange(b.getKey(records[0]), b.getKey(records[index-1]), b.getKey(location)) {
			break
		}
		data := b.data[location.startBytes:location.endBytes]
		if err := record.decodeFrom(data); err != nil {
			return extent, err
		}
		extent.EventCount++
		extent.CurrentBytes += len(record.Event.Version.Key) + record.Event.Version.ValueSizeBytes
		extent.PreviousBytes += len(record.Event.Previous.Key) + record.Event.Previous.ValueSizeBytes
		extent.StoredPreviousBytes += len(record.PreviousValue)
		if b.block = append(b.block, data...); len(b.block) >= limitBytes {
			break
		}
	}
	return extent, nil
}
