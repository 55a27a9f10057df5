package valuestore

import (
	"bytes"
	"slices"

	"levee.example/levee/internal/diskio"
)

// maxReadGapBytes is the size of unneeded bytes that cost less to read than another system call.
const maxReadGapBytes = 16 << 10

// Reader holds the buffers for Read. The zero value is ready, and serves one goroutine at a time.
type Reader struct {
	buffer []byte
	// pending holds the lookups of the next extent, ordered by block.
	pending []lookup
	isScan  bool
}

type lookup struct {
	keyIndex int
	block    blockHandle
}

// Read calls found for each of keys that store holds, in no particular order. value is valid
// only during the call. Keys in record order are read with few, sequential reads. isScan
// announces that the following keys will be read soon. Keys in another order are requested
// all at once after the first read that waits for the disk.
func (r *Reader) Read(store *Store, keys []RecordKey, isScan bool, found func(keyIndex int, value []byte)) error {
	r.isScan = isScan
	isScattered := !isScan && !slices.IsSortedFunc(keys, func(a, b RecordKey) int { return a.compareKey(&b) })
	var detector diskio.MissDetector
	return store.visitRuns(func(source *run, previousID *VersionID) error {
		r.pending = r.pending[:0]
		if err := source.locateRecords(previousID, store.cache, keys, func(located lookup) (err error) {
			if !r.canExtendTo(located.block) {
				if isScattered && detector.CheckLastRead() {
					if err := store.PrefetchRecords(keys); err != nil {
						return err
					}
				}
				err = r.readPending(source, keys, found)
			}
			r.pending = append(r.pending, located)
			return err
		}); err != nil {
			return err
		}
		return r.readPending(source, keys, found)
	})
}

// PrefetchRecords starts to load the blocks of keys into the page cache, except
// those that Read would read directly.
func (s *Store) PrefetchRecords(keys []RecordKey) error {
	return s.visitRuns(func(source *run, previousID *VersionID) error {
		if err := source.prefetchLeaves(previousID, s.cache, keys); err != nil {
			return err
		}
		return source.locateRecords(previousID, s.cache, keys, func(located lookup) error {
			if block := located.block; block.SizeBytes < minDirectReadSizeBytes {
				// It is only advice, and the read that follows reports any error.
				_ = source.bufferedFile.Prefetch(block.Offset, int64(block.SizeBytes))
			}
			return nil
		})
	})
}

// visitRuns passes each run, oldest first, with the LastID of the preceding one.
func (s *Store) visitRuns(visit func(source *run, previousID *VersionID) error) error {
	runs := s.acquireRuns()
	defer releaseRuns(runs)
	previousID := &VersionID{}
	for _, current := range runs {
		if err := visit(current, previousID); err != nil {
			return err
		}
		previousID = &current.LastID
	}
	return nil
}

func (r *run) coversID(previousID, id *VersionID) bool {
	return id.Compare(previousID) > 0 && id.Compare(&r.LastID) <= 0
}

// prefetchLeaves starts to load the leaves that locateRecords would otherwise read one at a time.
func (r *run) prefetchLeaves(previousID *VersionID, cache *nodeCache, keys []RecordKey) error {
	for keyIndex := range keys {
		key := &keys[keyIndex]
		if r.Height == leafLevel || !r.coversID(previousID, &key.ID) {
			continue
		}
		parent, err := r.findNode(cache, leafLevel+1, func(n node) int { return n.findChildByKey(key) })
		if err != nil {
			return err
		}
		if parent == nil {
			continue
		}
		if childIndex := parent.findChildByKey(key); childIndex >= 0 {
			if leaf := parent.getChild(childIndex); cache.findNode(nodeID{r.Number, leaf.Offset}) == nil {
				// It is only advice, and the read that follows reports any error.
				_ = r.bufferedFile.Prefetch(leaf.Offset, int64(leaf.SizeBytes))
			}
		}
	}
	return nil
}

// locateRecords visits the block that can hold each of the keys whose ID is after previousID and at most r.LastID.
func (r *run) locateRecords(previousID *VersionID, cache *nodeCache, keys []RecordKey, visit func(lookup) error) error {
	var leaf node
	for keyIndex := range keys {
		key := &keys[keyIndex]
		if !r.coversID(previousID, &key.ID) {
			continue
		}
		childIndex := -1
		if leaf != nil {
			childIndex = leaf.findChildByKey(key)
		}
		// A key that is after the leaf's last entry can belong to a later leaf.
		if childIndex < 0 || childIndex == leaf.getEntryCount()-1 {
			var err error
			if leaf, err = r.findNode(cache, leafLevel, func(n node) int { return n.findChildByKey(key) }); err != nil {
				return err
			}
			if leaf == nil {
				continue
			}
			if childIndex = leaf.findChildByKey(key); childIndex < 0 {
				continue
			}
		}
		if err := visit(lookup{keyIndex: keyIndex, block: leaf.getChild(childIndex)}); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) canExtendTo(block blockHandle) bool {
	if len(r.pending) == 0 {
		return true
	}
	first, last := r.pending[0].block, r.pending[len(r.pending)-1].block
	return block == last || block.Offset > last.Offset && block.Offset-last.getEndOffset() <= maxReadGapBytes &&
		block.getEndOffset()-first.Offset <= maxExtentSizeBytes
}

func (r *Reader) readPending(source *run, keys []RecordKey, found func(int, []byte)) error {
	if len(r.pending) == 0 {
		return nil
	}
	start, end := r.pending[0].block.Offset, r.pending[len(r.pending)-1].block.getEndOffset()
	mode := readBuffered
	switch {
	case end-start >= minDirectReadSizeBytes:
		mode = readDirect
	case r.isScan:
		source.readAhead(start, end)
	case len(keys) == 1:
		mode = readYielding
	}
	extent, err := source.readExtent(start, end, mode, &r.buffer)
	if err != nil {
		return err
	}
	var block blockHandle
	var records, remaining []byte
	for _, pending := range r.pending {
		if pending.block != block {
			block = pending.block
			if _, records, err = verifyBlock(extent[block.Offset-start:][:block.SizeBytes]); err != nil {
				return source.wrapError(block.Offset, err)
			}
			remaining = records
		}
		// Keys in record order are found without scanning the block from its start again.
		key := &keys[pending.keyIndex]
		value, rest, isFound := findRecord(remaining, key)
		if !isFound {
			value, rest, isFound = findRecord(records, key)
		}
		if isFound {
			found(pending.keyIndex, value)
			remaining = rest
		}
	}
	r.pending = r.pending[:0]
	return nil
}

func findRecord(records []byte, key *RecordKey) (value, remaining []byte, isFound bool) {
	var current record
	for len(records) > 0 {
		if records = decodeRecord(records, &current); current.ID == key.ID && bytes.Equal(current.Key, key.Key) {
			return current.value, records, true
		}
	}
	return nil, nil, false
}

// GetBufferSizeBytes returns the memory that r keeps between calls.
func (r *Reader) GetBufferSizeBytes() int { return len(r.buffer) }
