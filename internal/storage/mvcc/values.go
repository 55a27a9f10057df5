package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

const (
	// A group of values is loaded together. Its encoded size is at most maxGroupSizeBytes, unless
	// it is a single value.
	maxGroupSizeBytes    = 576 << 10
	maxGroupVersionCount = 1024
	// minScanVersionCount versions in key order are taken for a part of a longer scan.
	minScanVersionCount = 32
	// maxLogExtentBytes limits one read of the log, unless a single value is larger.
	maxLogExtentBytes = 128 << 10
	// maxLogGapBytes is the size of unneeded bytes that cost less to read than another system call.
	maxLogGapBytes = 8 << 10
	// maxPrefetchGapBytes is the size of unneeded bytes that cost less to read than another disk operation.
	maxPrefetchGapBytes = 32 << 10
	// maxPooledReaderBytes keeps the buffers of very large values out of the pool.
	maxPooledReaderBytes = 3 << 20
)

// valueReader loads groups of encoded values. It belongs to one goroutine at a time.
type valueReader struct {
	// encoded[i] is the value of group[i], or nil until it is loaded.
	group   []Version
	encoded [][]byte
	// arena holds the bytes of encoded, if the group has several versions.
	arena []byte
	// usedCount is the size of the largest group, whose keys must be dropped before pooling.
	usedCount int

	// indexes selects the members of group for one source.
	indexes    []int
	recordKeys []valuestore.RecordKey
	runReader  valuestore.Reader
	logBuffer  []byte
	decoded    []byte
}

// ReadValues calls consume with the value of each of versions, in order. Versions in key order or in
// revision order are read with few, sequential reads. It returns ErrCompacted if a value has been
// reclaimed, possibly after some calls. Reads of large values wait for each other, so consume must not block.
func (s *Store) ReadValues(versions []Version, consume func(index int, value []byte)) error {
	return s.ReadValuesInto(versions, nil, consume)
}

// ReadValuesInto is ReadValues that decompresses each value into the result of getBuffer, if that has ValueSizeBytes.
// The argument of consume may still be other memory. getBuffer may be nil.
func (s *Store) ReadValuesInto(versions []Version, getBuffer func(index int) []byte, consume func(index int, value []byte)) error {
	return s.readValues(versions, false, getBuffer, consume)
}

// ReadOldValues is ReadValues for versions of one key range, in any order, that were current for long. It prefers the runs,
// in which later calls find the neighboring keys in the page cache, to the log, in which each value costs a disk read.
func (s *Store) ReadOldValues(versions []Version, consume func(index int, value []byte)) error {
	return s.readValues(versions, true, nil, consume)
}

func (s *Store) readValues(versions []Version, prefersRuns bool, getBuffer func(int) []byte, consume func(int, []byte)) (err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	for index := range versions {
		if err := s.CheckValueSize(&versions[index]); err != nil {
			return err
		}
	}
	if chargedBytes := e.admitValueRead(versions); chargedBytes > 0 {
		defer e.valueReadMemory.Release(chargedBytes)
	}
	return s.readValuesFrom(e, versions, prefersRuns, getBuffer, consume)
}

// PrefetchValues starts to load the values of versions into the page cache, and does not wait for
// the disk. It skips large values of the value store.
func (s *Store) PrefetchValues(versions []Version) (err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	var keys []valuestore.RecordKey
	var loggedIndexes []int
	firstSegment := e.options.Log.GetSegmentID(0)
	for index := range versions {
		switch version := &versions[index]; {
		case !version.hasLoggedValue():
		case version.address.position.GetSegmentID() < firstSegment:
			keys = append(keys, valuestore.RecordKey{Key: version.Key, ID: getVersionID(version.getValueSequence())})
		default:
			loggedIndexes = append(loggedIndexes, index)
		}
	}
	for extent := range groupLogExtents(versions, loggedIndexes, maxPrefetchGapBytes) {
		e.options.Log.Prefetch(extent.start, extent.sizeBytes)
	}
	return classifyError(e.values.PrefetchRecords(keys))
}

func (s *Store) readValuesFrom(e *engine, versions []Version, prefersRuns bool, getBuffer func(int) []byte, consume func(int, []byte)) error {
	r := s.valueReaders.Get().(*valueReader)
	defer s.releaseValueReader(r)
	isKeyOrdered := len(versions) > 1 && slices.IsSortedFunc(versions, func(a, b Version) int { return bytes.Compare(a.Key, b.Key) })
	for start := 0; start < len(versions); start += len(r.group) {
		if err := r.selectGroup(versions[start:], e.options.DataLimit); err != nil {
			return err
		}
		if err := r.loadGroup(e, isKeyOrdered, prefersRuns); err != nil {
			return classifyError(err)
		}
		for index, encoded := range r.encoded {
			var value []byte
			if version := &r.group[index]; version.ValueSizeBytes > 0 {
				var err error
				var buffer []byte
				output := &r.decoded
				if getBuffer != nil {
					if buffer = slices.Clip(getBuffer(start + index)); len(buffer) == version.ValueSizeBytes {
						output = &buffer
					}
				}
				if value, err = decodeValue(encoded, version.ValueSizeBytes, output); err != nil {
					// A run has checksums of its own, which miss damage to the value before it was copied.
					return describeValueError(version, cmp.Or(verifyEncodedValue(encoded), err))
				}
			}
			consume(start+index, value)
		}
	}
	return nil
}

func (s *Store) releaseValueReader(r *valueReader) {
	clear(r.group[:r.usedCount])
	clear(r.recordKeys[:min(cap(r.recordKeys), r.usedCount)])
	r.usedCount = 0
	if cap(r.arena)+cap(r.logBuffer)+cap(r.decoded)+r.runReader.GetBufferSizeBytes() <= maxPooledReaderBytes {
		s.valueReaders.Put(r)
	}
}

func describeValueError(version *Version, err error) error {
	return fmt.Errorf("read the value of key %q at %s: %w", version.Key, version.Sequence, err)
}

// selectGroup makes a non-empty prefix of versions the group.
func (r *valueReader) selectGroup(versions []Version, limit budget.DataLimit) error {
	count, sizeBytes := 0, 0
	for ; count < min(len(versions), maxGroupVersionCount); count++ {
		nextSizeBytes := sizeBytes + int(versions[count].address.encodedSizeBytes)
		if count > 0 && nextSizeBytes > maxGroupSizeBytes {
			break
		}
		if err := limit.CheckReadSize(int(versions[count].address.encodedSizeBytes)); err != nil {
			return describeValueError(&versions[count], err)
		}
		sizeBytes = nextSizeBytes
	}
	r.group = append(r.group[:0], versions[:count]...)
	r.usedCount = max(r.usedCount, count)
	r.encoded = slices.Grow(r.encoded[:0], count)[:count]
	clear(r.encoded)
	if count > 1 {
		r.arena = slices.Grow(r.arena[:0], sizeBytes)
	}
	return nil
}

func (r *valueReader) setEncoded(index int, encoded []byte) {
	if len(r.group) == 1 {
		// No further read reuses the buffer of encoded before the next group.
		r.encoded[index] = encoded
		return
	}
	r.arena = append(r.arena, encoded...)
	r.encoded[index] = r.arena[len(r.arena)-len(encoded):]
}

// loadGroup loads every value from the first source that has it. The value store comes last in any
// case: a value reaches it before its log segment is deleted, so only that order cannot miss one.
func (r *valueReader) loadGroup(e *engine, isKeyOrdered, prefersRuns bool) error {
	if err := r.loadFromIndex(e); err != nil {
		return err
	}
	isScan := isKeyOrdered && len(r.group) >= minScanVersionCount
	if isKeyOrdered || prefersRuns || slices.ContainsFunc(r.group, needsVerifiedLogRead) {
		if err := r.loadFromRuns(e, isScan); err != nil {
			return err
		}
	}
	if err := r.loadFromLog(e.options.Log); err != nil {
		return err
	}
	if isScan && len(r.indexes) > 0 {
		e.lag.scannedLogValueCount.Add(int64(len(r.indexes)))
		e.store.metrics.scannedLogValues.Add(float64(len(r.indexes)))
	}
	if err := r.loadFromRuns(e, false); err != nil {
		return err
	}
	for index := range r.group {
		if version := &r.group[index]; r.encoded[index] == nil && version.ValueSizeBytes > 0 {
			// Rows are deleted before values, so a version that still has its row has lost its value.
			_, err := e.reloadAddress(version)
			if err == nil {
				err = fmt.Errorf("%w: the value is neither in the log at %s nor in the value store", ErrCorrupt, version.address.position)
			}
			return describeValueError(version, err)
		} else if err := verifyRowChecksum(r.encoded[index], &version.address); err != nil {
			// A stale block of a run can hold the record that an earlier cluster had for this key and sequence.
			return describeValueError(version, err)
		}
	}
	return nil
}

// loadFromIndex replaces addresses from before a snapshot installation, and loads inline values.
func (r *valueReader) loadFromIndex(e *engine) (err error) {
	for index := range r.group {
		version := &r.group[index]
		if version.ValueSizeBytes > 0 && version.address.generation != e.generation {
			if version.address, err = e.reloadAddress(version); err != nil {
				return describeValueError(version, err)
			}
		}
		if version.hasInlineValue() {
			if r.encoded[index], err = readRow(e.index, appendSequenceRowKey(nil, inlineRowTag, version.getValueSequence())); err != nil {
				return describeValueError(version, err)
			}
		}
	}
	return nil
}

// reloadAddress returns the address in the key row of version, or ErrCompacted if the row is gone.
func (e *engine) reloadAddress(version *Version) (valueAddress, error) {
	rowValue, err := readRow(e.index, appendKeyRowKey(nil, version.Key, version.Sequence))
	if err != nil {
		return valueAddress{}, err
	}
	if rowValue == nil {
		return valueAddress{}, ErrCompacted
	}
	reloaded := Version{Sequence: version.Sequence}
	err = decodeKeyRowValue(rowValue, &reloaded, e.generation)
	return reloaded.address, err
}

func (r *valueReader) selectMissing() {
	r.indexes = r.indexes[:0]
	for index := range r.group {
		if r.encoded[index] == nil && r.group[index].hasLoggedValue() {
			r.indexes = append(r.indexes, index)
		}
	}
}

func (r *valueReader) loadFromRuns(e *engine, isScan bool) error {
	if r.selectMissing(); len(r.indexes) == 0 {
		return nil
	}
	r.recordKeys = r.recordKeys[:0]
	for _, index := range r.indexes {
		r.recordKeys = append(r.recordKeys, valuestore.RecordKey{Key: r.group[index].Key, ID: getVersionID(r.group[index].getValueSequence())})
	}
	return r.runReader.Read(e.values, r.recordKeys, isScan, func(keyIndex int, encoded []byte) { r.setEncoded(r.indexes[keyIndex], encoded) })
}

// logExtent is a part of one segment that contains the values of the versions with indexes.
type logExtent struct {
	start     raftlog.Position
	sizeBytes int
	indexes   []int
}

// groupLogExtents sorts indexes, which select from versions, by position, and joins the values that are at most maxGapBytes apart.
func groupLogExtents(versions []Version, indexes []int, maxGapBytes int) iter.Seq[logExtent] {
	return func(yield func(logExtent) bool) {
		getAddress := func(index int) *valueAddress { return &versions[index].address }
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getAddress(a).position, getAddress(b).position) })
		for remaining := indexes; len(remaining) > 0; {
			start := getAddress(remaining[0]).position
			end, count := start, 0
			for ; count < len(remaining); count++ {
				address := getAddress(remaining[count])
				nextEnd := address.position.Add(int(address.encodedSizeBytes))
				if count > 0 && (address.position.GetSegmentID() != start.GetSegmentID() ||
					address.position > end.Add(maxGapBytes) || nextEnd > start.Add(maxLogExtentBytes)) {
					break
				}
				end = max(end, nextEnd)
			}
			if !yield(logExtent{start, int(end - start), remaining[:count]}) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

// loadFromLog reads nearby values together, and skips those whose segment is deleted. After a read
// that waits for the disk, it requests all the others at once.
func (r *valueReader) loadFromLog(log *raftlog.Log) error {
	r.selectMissing()
	var detector diskio.MissDetector
	remaining := r.indexes
	for extent := range groupLogExtents(r.group, r.indexes, maxLogGapBytes) {
		if detector.CheckLastRead() {
			for later := range groupLogExtents(r.group, remaining, maxLogGapBytes) {
				log.Prefetch(later.start, later.sizeBytes)
			}
		}
		remaining = remaining[len(extent.indexes):]
		r.logBuffer = slices.Grow(r.logBuffer[:0], extent.sizeBytes)[:extent.sizeBytes]
		readLog := log.ReadAt
		if slices.ContainsFunc(extent.indexes, func(index int) bool { return needsVerifiedLogRead(r.group[index]) }) {
			readLog = log.ReadVerifiedAt
		}
		if err := readLog(r.logBuffer, extent.start); errors.Is(err, raftlog.ErrSegmentDeleted) {
			continue
		} else if err != nil {
			return describeValueError(&r.group[extent.indexes[0]], err)
		}
		for _, index := range extent.indexes {
			address := &r.group[index].address
			encoded := r.logBuffer[address.position-extent.start:][:address.encodedSizeBytes]
			if err := verifyLoggedValue(encoded, address); err != nil {
				return describeValueError(&r.group[index], fmt.Errorf("log position %s: %w", address.position, err))
			}
			r.setEncoded(index, encoded)
		}
	}
	return nil
}
