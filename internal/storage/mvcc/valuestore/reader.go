package valuestore

import (
	"bytes"
	"slices"

	"levee.example/levee/internal/base/diskio"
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
	file     *runFile
	block    blockHandle
}

// Read calls found for each of keys that store holds, in no particular order. value is valid
// only during the call, or until the next Read if there is one key.
// Keys in record order are read with few, sequential reads. isScan
// announces that the following keys will be read soon. Keys in another order are requested
// all at once after the first read that waits for the disk.
func (r *Reader) Read(store *Store, keys []RecordKey, isScan bool, found func(keyIndex int, value []byte)) error {
	r.isScan = isScan
	isScattered := !isScan && !slices.IsSortedFunc(keys, func(a, b RecordKey) int { return a.compareKey(&b) })
	var detector diskio.MissDetector
	current := store.acquireLayout()
	defer current.readers.Done()
	r.pending = r.pending[:0]
	err := current.locateRecords(keys, func(located lookup) (err error) {
		if !r.canExtendTo(located) {
			if isScattered && detector.CheckLastRead() {
				if err := current.prefetchRecords(keys); err != nil {
					return err
				}
			}
			err = r.readPending(keys, found)
		}
		r.pending = append(r.pending, located)
		return err
	})
	if err != nil {
		return err
	}
	return r.readPending(keys, found)
}

// PrefetchRecords starts to load the blocks of keys into the page cache, except
// those that Read would read directly.
func (s *Store) PrefetchRecords(keys []RecordKey) error {
	current := s.acquireLayout()
	defer current.readers.Done()
	return current.prefetchRecords(keys)
}

func (l *layout) prefetchRecords(keys []RecordKey) error {
	// locateRecords would read the leaves one at a time.
	if err := l.locateFiles(keys, func(keyIndex int, file *runFile) error { return file.prefetchLeaf(&keys[keyIndex]) }); err != nil {
		return err
	}
	return l.locateRecords(keys, func(located lookup) error {
		if block := located.block; block.SizeBytes < minDirectReadSizeBytes {
			located.file.prefetchRange(block.Offset, int64(block.SizeBytes))
		}
		return nil
	})
}

func (f *runFile) prefetchLeaf(key *RecordKey) error {
	if f.Height == leafLevel {
		return nil
	}
	parent, err := f.findNode(leafLevel+1, func(n node) int { return n.findChildByKey(key) })
	if err != nil || parent == nil {
		return err
	}
	if childIndex := parent.findChildByKey(key); childIndex >= 0 {
		if leaf := parent.getChild(childIndex); f.store.nodes.findNode(nodeID{f.Number, leaf.Offset}) == nil {
			f.prefetchRange(leaf.Offset, int64(leaf.SizeBytes))
		}
	}
	return nil
}

// locateRecords visits the block that can hold each of keys, in the order of locateFiles.
func (l *layout) locateRecords(keys []RecordKey, visit func(lookup) error) error {
	var leaf node
	var leafFile *runFile
	previousIndex := -1
	return l.locateFiles(keys, func(keyIndex int, file *runFile) (err error) {
		key, childIndex := &keys[keyIndex], -1
		if leaf != nil && file == leafFile {
			childIndex = leaf.findChildNear(key, previousIndex)
		}
		// A key that is after the leaf's last entry can belong to a later leaf.
		if childIndex < 0 || childIndex == leaf.getEntryCount()-1 {
			leafFile, previousIndex = file, -1
			if leaf, err = file.findLeaf(key); err != nil || leaf == nil {
				return err
			}
			if childIndex = leaf.findChildByKey(key); childIndex < 0 {
				return nil
			}
		}
		previousIndex = childIndex
		return visit(lookup{keyIndex: keyIndex, file: file, block: leaf.getChild(childIndex)})
	})
}

func (r *Reader) canExtendTo(next lookup) bool {
	if len(r.pending) == 0 {
		return true
	}
	if next.file != r.pending[0].file {
		return false
	}
	block, first, last := next.block, r.pending[0].block, r.pending[len(r.pending)-1].block
	return block == last || block.Offset > last.Offset && block.Offset-last.getEndOffset() <= maxReadGapBytes &&
		block.getEndOffset()-first.Offset <= maxExtentSizeBytes
}

func (r *Reader) readPending(keys []RecordKey, found func(int, []byte)) error {
	if len(r.pending) == 0 {
		return nil
	}
	source, start, end := r.pending[0].file, r.pending[0].block.Offset, r.pending[len(r.pending)-1].block.getEndOffset()
	// A large block is alone in its extent.
	if key, err := source.readOversizedKey(r.pending[0].block); err != nil {
		return err
	} else if key != nil && !slices.ContainsFunc(r.pending, func(l lookup) bool { return key.compareKey(&keys[l.keyIndex]) == 0 }) {
		// The keys are absent, and the block only precedes them.
		r.pending = r.pending[:0]
		return nil
	}
	if err := source.store.options.DataLimit.CheckReadSize(int(r.pending[0].block.SizeBytes)); err != nil {
		return err
	}
	mode := readBuffered
	switch {
	case r.isScan && end-start < minDirectScanSizeBytes:
		source.readAhead(start, end)
	case end-start >= minDirectReadSizeBytes:
		mode = readDirect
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
			if _, records, err = verifyBlock(extent[block.Offset-start:][:block.SizeBytes], source.getSalt().getChecksumMask(block.Offset)); err != nil {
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
