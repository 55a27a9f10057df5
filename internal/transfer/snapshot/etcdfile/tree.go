package etcdfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bbolt's cursors trust the pages that they map: a damaged one makes them read
// outside the file, or loop while their stack grows. So bbolt only locks the file
// and picks its meta page, and the B+trees are walked here, with every offset checked.
const (
	pageHeaderSizeBytes   = 16 // ID (8), flags (2), element count (2), overflow page count (4)
	elementSizeBytes      = 16 // branch: position, key size (4 each), page ID (8); leaf: flags, position, key size, value size
	bucketHeaderSizeBytes = 16 // root page ID (8), sequence (8); an inline page follows if the ID is 0

	branchPageFlag = 1
	leafPageFlag   = 2

	maxTreeDepth = 32
	// maxNodeSizeBytes allows several values of the 10 MiB above which etcd warns.
	maxNodeSizeBytes = 256 << 20
	// prefetchSizeBytes covers a typical leaf. Churn scatters a tree's leaves over
	// the file, so the kernel's own readahead does not find them.
	prefetchSizeBytes = 16 << 10
)

var (
	byteOrder = binary.NativeEndian
	// errStopWalk ends a walk without an error.
	errStopWalk = errors.New("stop the walk")
)

// pageFile is the pages of a database.
type pageFile struct {
	file                     vfs.File
	pageSizeBytes, pageCount uint64
	// maxBufferBytes is the caller's limit on the size of a node.
	maxBufferBytes uint64
}

// bucket is the root of one B+tree. The zero value is an empty bucket.
type bucket struct {
	rootPageID uint64
	inlinePage []byte
}

func decodeBucket(value []byte) (bucket, error) {
	if len(value) < bucketHeaderSizeBytes {
		return bucket{}, fmt.Errorf("%w: bucket header of %d bytes", ErrDamaged, len(value))
	}
	return bucket{rootPageID: byteOrder.Uint64(value), inlinePage: value[bucketHeaderSizeBytes:]}, nil
}

// treeWalk visits the rows of one bucket in order, holding one node per level.
type treeWalk struct {
	*pageFile
	isDescending bool
	// visit's arguments are valid only during the call.
	visit func(key, value []byte) error

	buffers     [maxTreeDepth][]byte
	previousKey []byte
	// nodeCount cannot exceed pageCount unless a node has several parents.
	nodeCount uint64
}

func (p *pageFile) walkBucket(root bucket, isDescending bool, visit func(key, value []byte) error) (err error) {
	w := &treeWalk{pageFile: p, isDescending: isDescending, visit: visit}
	if root.rootPageID != 0 {
		err = w.walkPage(root.rootPageID, 0)
	} else if root.inlinePage != nil {
		err = w.walkNode(root.inlinePage, 0)
	}
	if errors.Is(err, errStopWalk) {
		return nil
	}
	return err
}

// getValue returns a copy of the value of key in a small bucket, or nil.
func (p *pageFile) getValue(root bucket, key string) (found []byte, err error) {
	err = p.walkBucket(root, false, func(rowKey, value []byte) error {
		if string(rowKey) == key {
			found = bytes.Clone(value)
		}
		return nil
	})
	return found, err
}

func (w *treeWalk) walkPage(id uint64, depth int) error {
	if w.nodeCount++; id >= w.pageCount || depth >= maxTreeDepth || w.nodeCount > w.pageCount {
		return fmt.Errorf("%w: invalid reference to page %d at depth %d", ErrDamaged, id, depth)
	}
	node := slices.Grow(w.buffers[depth][:0], int(w.pageSizeBytes))[:w.pageSizeBytes]
	if _, err := w.file.ReadAt(node, int64(id*w.pageSizeBytes)); err != nil {
		return err
	}
	overflowCount := uint64(byteOrder.Uint32(node[12:]))
	sizeBytes := (1 + overflowCount) * w.pageSizeBytes
	if byteOrder.Uint64(node) != id || id+overflowCount >= w.pageCount || sizeBytes > maxNodeSizeBytes {
		return fmt.Errorf("%w: page %d has ID %d and %d overflow pages", ErrDamaged, id, byteOrder.Uint64(node), overflowCount)
	}
	if sizeBytes > w.maxBufferBytes {
		return fmt.Errorf("%w: page %d has %d bytes, and the limit is %d", ErrValuesTooLarge, id, sizeBytes, w.maxBufferBytes)
	}
	if overflowCount > 0 {
		node = slices.Grow(node, int(sizeBytes-w.pageSizeBytes))[:sizeBytes]
		if _, err := w.file.ReadAt(node[w.pageSizeBytes:], int64((id+1)*w.pageSizeBytes)); err != nil {
			return err
		}
	}
	w.buffers[depth] = node
	return w.walkNode(node, depth)
}

func (w *treeWalk) walkNode(node []byte, depth int) error {
	if len(node) < pageHeaderSizeBytes {
		return fmt.Errorf("%w: inline page of %d bytes", ErrDamaged, len(node))
	}
	flags, count := byteOrder.Uint16(node[8:]), int(byteOrder.Uint16(node[10:]))
	if flags != branchPageFlag && flags != leafPageFlag || pageHeaderSizeBytes+count*elementSizeBytes > len(node) {
		return fmt.Errorf("%w: page %d has flags %#x and %d elements", ErrDamaged, byteOrder.Uint64(node), flags, count)
	}
	// An element's positions are relative to its own start, so it extends to the end of the node.
	getElement := func(index int) []byte {
		if w.isDescending {
			index = count - 1 - index
		}
		return node[pageHeaderSizeBytes+index*elementSizeBytes:]
	}
	if flags == leafPageFlag {
		for index := range count {
			if err := w.visitRow(getElement(index)); err != nil {
				return err
			}
		}
		return nil
	}
	for index := range count {
		_ = w.file.Prefetch(int64(byteOrder.Uint64(getElement(index)[8:])*w.pageSizeBytes), prefetchSizeBytes) // Only advice.
	}
	for index := range count {
		if err := w.walkPage(byteOrder.Uint64(getElement(index)[8:]), depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (w *treeWalk) visitRow(element []byte) error {
	keyStart := uint64(byteOrder.Uint32(element[4:]))
	valueStart := keyStart + uint64(byteOrder.Uint32(element[8:]))
	end := valueStart + uint64(byteOrder.Uint32(element[12:]))
	if end > uint64(len(element)) {
		return fmt.Errorf("%w: the row after %.40q extends beyond its page", ErrDamaged, w.previousKey)
	}
	key := element[keyStart:valueStart]
	if !w.isDescending && bytes.Compare(key, w.previousKey) <= 0 {
		return fmt.Errorf("%w: row %.40q follows row %.40q", ErrDamaged, key, w.previousKey)
	}
	w.previousKey = append(w.previousKey[:0], key...)
	return w.visit(key, element[valueStart:end])
}
