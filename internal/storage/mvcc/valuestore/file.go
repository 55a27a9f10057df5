package valuestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	runFileSuffix = ".run"
	// Smaller reads use the page cache, so that a value that is read often costs no disk access.
	minDirectReadSizeBytes = 64 << 10
	// A scan reads a piece of each run. Read-ahead joins the smaller pieces into fewer disk operations.
	minDirectScanSizeBytes = readAheadBytes / 2
	// maxExtentSizeBytes limits one read of a Reader, unless a single block is larger.
	maxExtentSizeBytes = 640 << 10
	// readAheadBytes is the unit in which a scan prefetches a run that it reads in small pieces.
	readAheadBytes = 256 << 10
	// leafLevel is the level of the nodes whose children are record blocks.
	leafLevel = 1
)

// fileDescriptor locates the tree of a file.
type fileDescriptor struct {
	// Number is the file's salt, followed by serialNumberBits of its serial number.
	Number uint64
	// Root is the last block of the file.
	Root   blockHandle
	Height uint32
}

func (d *fileDescriptor) getFileName() string {
	return fmt.Sprintf("%012d%s%s", d.getSerialNumber(), d.getSalt().formatNameSuffix(), runFileSuffix)
}

func (d *fileDescriptor) getSerialNumber() uint64 { return d.Number & (1<<serialNumberBits - 1) }
func (d *fileDescriptor) getSalt() fileSalt       { return fileSalt(d.Number >> serialNumberBits) }
func (d *fileDescriptor) getSizeBytes() int64     { return diskio.AlignUp(d.Root.getEndOffset()) }

// runFile is an immutable file with the records of one key range of a run.
type runFile struct {
	fileDescriptor
	// firstKey is at or before the file's first record, and after the records of the preceding file of its run.
	firstKey RecordKey
	store    *Store
	path     string
	entry    diskio.CacheEntry
	// garbageBytes estimates the size of the records that are no longer live.
	garbageBytes atomic.Int64
	// isOversized marks a large file that was written without a size limit.
	isOversized bool
}

func (f *runFile) getLiveBytes() int64 { return f.getSizeBytes() - f.garbageBytes.Load() }

func (f *runFile) getGarbageFraction() float64 {
	return float64(f.garbageBytes.Load()) / float64(f.getSizeBytes())
}

// useBufferedFile calls use with a descriptor that reads through the page cache.
func (f *runFile) useBufferedFile(use func(vfs.File) error) error {
	opened, err := f.store.files.AcquireFile(&f.entry, f.path)
	if err != nil {
		return err
	}
	defer f.store.files.ReleaseFile(opened)
	return use(opened.File)
}

// readDirectly opens the file for each read, which costs little beside a disk access of minDirectReadSizeBytes.
func (f *runFile) readDirectly(buffer []byte, offset int64) error {
	opened, err := f.store.options.FS.Open(f.path)
	if err != nil {
		return err
	}
	defer diskio.CloseReadOnlyFile(opened)
	_, err = diskio.NewDirectFile(opened).ReadAt(buffer, offset)
	return err
}

// prefetchRange is only advice, and the read that follows reports any error.
func (f *runFile) prefetchRange(offset, sizeBytes int64) {
	_ = f.useBufferedFile(func(file vfs.File) error { return file.Prefetch(offset, sizeBytes) })
}

func (f *runFile) verifySizeAndHeader() error {
	err := f.useBufferedFile(func(file vfs.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.Size() != f.getSizeBytes() {
			return fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, info.Size(), f.getSizeBytes())
		}
		header := make([]byte, fileHeaderSizeBytes)
		if _, err := file.ReadAt(header, 0); err != nil {
			return err
		}
		_, err = decodeFileHeader(header, runMagic, runFileVersion)
		return err
	})
	if err != nil {
		return f.wrapError(0, err)
	}
	return nil
}

func (f *runFile) wrapError(offset int64, err error) error {
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: file is truncated", ErrCorrupt)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return fmt.Errorf("read %s at offset %d: %w", f.getFileName(), offset, err)
}

// readMode says how an extent is read.
type readMode int

const (
	readBuffered readMode = iota
	// readYielding is for point reads, of which many are concurrent.
	readYielding
	readDirect
)

// readExtent returns the bytes [start, end) of the file, in *buffer, which grows as needed.
func (f *runFile) readExtent(start, end int64, mode readMode, buffer *[]byte) ([]byte, error) {
	alignedStart := diskio.AlignDown(start)
	alignedSize := int(diskio.AlignUp(end) - alignedStart)
	if len(*buffer) < alignedSize {
		*buffer = diskio.AllocateAligned(alignedSize + 4*diskio.AlignmentBytes)
	}
	extent := (*buffer)[start-alignedStart : end-alignedStart]
	var err error
	if mode == readDirect {
		err = f.readDirectly((*buffer)[:alignedSize], alignedStart)
	} else {
		err = f.readThroughCache(extent, start, mode)
	}
	if err != nil {
		return nil, f.wrapError(start, err)
	}
	return extent, nil
}

func (f *runFile) readThroughCache(buffer []byte, offset int64, mode readMode) error {
	return f.useBufferedFile(func(file vfs.File) (err error) {
		if mode == readYielding {
			_, err = diskio.ReadYielding(file, buffer, offset)
		} else {
			_, err = file.ReadAt(buffer, offset)
		}
		return err
	})
}

// readAhead starts loading the next unit into the page cache if a small read of [start, end) has
// entered a new one. The kernel's own read-ahead is off: its window of several MiB for each scan
// and run would displace the index.
func (f *runFile) readAhead(start, end int64) {
	if unit := end / readAheadBytes; unit > start/readAheadBytes {
		f.prefetchRange((unit+1)*readAheadBytes, readAheadBytes)
	}
}

func (f *runFile) checkBlockSize(sizeBytes uint32) error {
	return f.store.options.DataLimit.CheckValueSize(int(sizeBytes))
}

// readBlock returns the verified payload of one block, in a new buffer.
func (f *runFile) readBlock(handle blockHandle) ([]byte, error) {
	if err := f.checkBlockSize(handle.SizeBytes); err != nil {
		return nil, err
	}
	block := make([]byte, handle.SizeBytes)
	if err := f.readThroughCache(block, handle.Offset, readBuffered); err != nil {
		return nil, f.wrapError(handle.Offset, err)
	}
	_, payload, err := verifyBlock(block, f.getSalt().getChecksumMask(handle.Offset))
	if err != nil {
		return nil, f.wrapError(handle.Offset, err)
	}
	return payload, nil
}

// findNode descends from the root to targetLevel, through the children that chooseChild selects. It
// returns nil if chooseChild returns -1.
func (f *runFile) findNode(targetLevel uint32, chooseChild func(node) int) (node, error) {
	handle := f.Root
	for level := f.Height; ; level-- {
		current, err := f.store.nodes.getNode(f, handle)
		if err != nil || level == targetLevel {
			return current, err
		}
		index := chooseChild(current)
		if index < 0 {
			return nil, nil
		}
		handle = current.getChild(index)
	}
}

// findLeaf returns the leaf that can refer to key, or nil if key precedes all records.
func (f *runFile) findLeaf(key *RecordKey) (node, error) {
	return f.findNode(leafLevel, func(n node) int { return n.findChildByKey(key) })
}
