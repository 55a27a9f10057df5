package valuestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/diskio"
)

const (
	runFileSuffix = ".run"
	// Smaller reads use the page cache, so that a value that is read often costs no disk access.
	minDirectReadSizeBytes = 64 << 10
	// maxExtentSizeBytes limits one read of a Reader, unless a single block is larger.
	maxExtentSizeBytes = 640 << 10
	// readAheadBytes is the unit in which a scan prefetches a run that it reads in small pieces.
	readAheadBytes = 256 << 10
	// leafLevel is the level of the nodes whose children are record blocks.
	leafLevel = 1
)

// runDescriptor is the manifest entry of a run. The fields are exported for encoding/binary.
type runDescriptor struct {
	Number uint64
	// LastID ends the run's interval of versions, which starts after the preceding run's LastID.
	LastID VersionID
	// Root is the last block of the file.
	Root   blockHandle
	Height uint32
}

func (d *runDescriptor) getFileName() string { return fmt.Sprintf("%012d%s", d.Number, runFileSuffix) }
func (d *runDescriptor) getSizeBytes() int64 { return diskio.AlignUp(d.Root.getEndOffset()) }

// run is an open, immutable file of records.
type run struct {
	runDescriptor
	bufferedFile vfs.File
	directFile   diskio.DirectFile
	// The files are closed when referenceCount reaches 0.
	referenceCount atomic.Int32
	// garbageBytes estimates the size of the records that are no longer live.
	garbageBytes atomic.Int64
}

func openRun(fileSystem vfs.FS, directory string, descriptor runDescriptor) (*run, error) {
	path := fileSystem.PathJoin(directory, descriptor.getFileName())
	bufferedFile, err := fileSystem.Open(path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	secondFile, err := fileSystem.Open(path)
	if err != nil {
		return nil, errors.Join(err, bufferedFile.Close())
	}
	r := &run{runDescriptor: descriptor, bufferedFile: bufferedFile, directFile: diskio.NewDirectFile(secondFile)}
	r.referenceCount.Store(1)
	if err := r.verifyFile(); err != nil {
		r.releaseReference()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return r, nil
}

func (r *run) verifyFile() error {
	info, err := r.bufferedFile.Stat()
	if err != nil {
		return err
	}
	if info.Size() != r.getSizeBytes() {
		return fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, info.Size(), r.getSizeBytes())
	}
	header := make([]byte, fileHeaderSizeBytes)
	if _, err := r.bufferedFile.ReadAt(header, 0); err != nil {
		return err
	}
	return verifyFileHeader(header, runMagic)
}

func (r *run) releaseReference() {
	if r.referenceCount.Add(-1) == 0 {
		diskio.CloseReadOnlyFile(r.bufferedFile)
		diskio.CloseReadOnlyFile(r.directFile)
	}
}

func (r *run) wrapError(offset int64, err error) error {
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: file is truncated", ErrCorrupt)
	}
	return fmt.Errorf("read %s at offset %d: %w", r.getFileName(), offset, err)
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
func (r *run) readExtent(start, end int64, mode readMode, buffer *[]byte) ([]byte, error) {
	alignedStart := diskio.AlignDown(start)
	alignedSize := int(diskio.AlignUp(end) - alignedStart)
	if len(*buffer) < alignedSize {
		*buffer = diskio.AllocateAligned(alignedSize + 4*diskio.AlignmentBytes)
	}
	extent := (*buffer)[start-alignedStart : end-alignedStart]
	var err error
	switch mode {
	case readDirect:
		_, err = r.directFile.ReadAt((*buffer)[:alignedSize], alignedStart)
	case readYielding:
		_, err = diskio.ReadYielding(r.bufferedFile, extent, start)
	default:
		_, err = r.bufferedFile.ReadAt(extent, start)
	}
	if err != nil {
		return nil, r.wrapError(start, err)
	}
	return extent, nil
}

// readAhead starts loading the next unit into the page cache if a small read of [start, end) has
// entered a new one. The kernel's own read-ahead is off: its window of several MiB for each scan
// and run would displace the index.
func (r *run) readAhead(start, end int64) {
	if unit := end / readAheadBytes; unit > start/readAheadBytes {
		// It is only advice, and the read that follows reports any error.
		_ = r.bufferedFile.Prefetch((unit+1)*readAheadBytes, readAheadBytes)
	}
}

// readBlock returns the verified payload of one block, in a new buffer.
func (r *run) readBlock(handle blockHandle) ([]byte, error) {
	block := make([]byte, handle.SizeBytes)
	if _, err := r.bufferedFile.ReadAt(block, handle.Offset); err != nil {
		return nil, r.wrapError(handle.Offset, err)
	}
	_, payload, err := verifyBlock(block)
	if err != nil {
		return nil, r.wrapError(handle.Offset, err)
	}
	return payload, nil
}

// findNode descends from the root to targetLevel, through the children that chooseChild selects. It
// returns nil if chooseChild returns -1.
func (r *run) findNode(cache *nodeCache, targetLevel uint32, chooseChild func(node) int) (node, error) {
	handle := r.Root
	for level := r.Height; ; level-- {
		current, err := cache.getNode(r, handle)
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

// runScanner reads all records of a run in order.
type runScanner struct {
	run *run
	// current is valid until the next call of advanceRecord.
	current record
	// records is the rest of the current block, and extent the buffered bytes from offset on.
	records, extent, buffer []byte
	offset, readSizeBytes   int64
	// keepsGarbage makes a merge copy the records without a liveness check.
	keepsGarbage bool
}

func newRunScanner(r *run, readSizeBytes int) *runScanner {
	return &runScanner{run: r, offset: fileHeaderSizeBytes, readSizeBytes: int64(readSizeBytes)}
}

// advanceRecord moves to the next record and reports whether there is one.
func (s *runScanner) advanceRecord() (bool, error) {
	for len(s.records) == 0 {
		if s.offset == s.run.Root.getEndOffset() {
			return false, nil
		}
		if err := s.fillExtent(blockHeaderSizeBytes); err != nil {
			return false, err
		}
		sizeBytes := int64(getBlockSize(s.extent))
		if err := s.fillExtent(sizeBytes); err != nil {
			return false, err
		}
		kind, payload, err := verifyBlock(s.extent[:sizeBytes])
		if err != nil {
			return false, s.run.wrapError(s.offset, err)
		}
		s.extent, s.offset = s.extent[sizeBytes:], s.offset+sizeBytes
		if kind == blockKindRecords {
			s.records = payload
		}
	}
	s.records = decodeRecord(s.records, &s.current)
	return true, nil
}

// fillExtent makes extent at least sizeBytes long.
func (s *runScanner) fillExtent(sizeBytes int64) (err error) {
	if int64(len(s.extent)) >= sizeBytes {
		return nil
	}
	remainingBytes := s.run.Root.getEndOffset() - s.offset
	if sizeBytes > remainingBytes {
		return s.run.wrapError(s.offset, io.EOF)
	}
	s.extent, err = s.run.readExtent(s.offset, s.offset+min(max(sizeBytes, s.readSizeBytes), remainingBytes), readDirect, &s.buffer)
	return err
}
