package valuestore

import "bytes"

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
// announces that the following keys will be read soon.
func (r *Reader) Read(store *Store, keys []RecordKey, isScan bool, found func(keyIndex int, value []byte)) error {
	r.isScan = isScan
	runs := store.acquireRuns()
	defer releaseRuns(runs)
	var previousID VersionID
	for _, current := range runs {
		if err := r.readRun(current, &previousID, store.cache, keys, found); err != nil {
			return err
		}
		previousID = current.LastID
	}
	return nil
}

// readRun reads those keys whose ID is after previousID and at most source.LastID.
func (r *Reader) readRun(source *run, previousID *VersionID, cache *nodeCache, keys []RecordKey, found func(int, []byte)) error {
	r.pending = r.pending[:0]
	var leaf node
	for keyIndex := range keys {
		key := &keys[keyIndex]
		if key.ID.Compare(previousID) <= 0 || key.ID.Compare(&source.LastID) > 0 {
			continue
		}
		childIndex := -1
		if leaf != nil {
			childIndex = leaf.findChildByKey(key)
		}
		// A key that is after the leaf's last entry can belong to a later leaf.
		if childIndex < 0 || childIndex == leaf.getEntryCount()-1 {
			var err error
			if leaf, err = source.findLeaf(cache, func(n node) int { return n.findChildByKey(key) }); err != nil {
				return err
			}
			if leaf == nil {
				continue
			}
			if childIndex = leaf.findChildByKey(key); childIndex < 0 {
				continue
			}
		}
		block := leaf.getChild(childIndex)
		if !r.canExtendTo(block) {
			if err := r.readPending(source, keys, found); err != nil {
				return err
			}
		}
		r.pending = append(r.pending, lookup{keyIndex: keyIndex, block: block})
	}
	return r.readPending(source, keys, found)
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
	isDirect := end-start >= minDirectReadSizeBytes
	if r.isScan && !isDirect {
		source.readAhead(start, end)
	}
	extent, err := source.readExtent(start, end, isDirect, &r.buffer)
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
