package valuestore

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// alignmentBytes is the alignment of the address, offset and size of every direct transfer.
const alignmentBytes = 4096

func alignDown(offset int64) int64 { return offset &^ (alignmentBytes - 1) }
func alignUp(offset int64) int64   { return alignDown(offset + alignmentBytes - 1) }

func allocateAligned(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+alignmentBytes)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & (alignmentBytes - 1))
	return buffer[padding : padding+sizeBytes : padding+sizeBytes]
}

// directFile bypasses the page cache where the file system can, and uses it elsewhere. Bulk
// transfers through the page cache would evict the index and keep the cgroup in reclaim.
type directFile struct{ vfs.File }

func newDirectFile(file vfs.File) directFile {
	setDirectIO(file, true)
	return directFile{file}
}

// transfer runs a read or write. A file system can accept O_DIRECT and then reject the alignment
// with EINVAL; the file then continues through the page cache.
func (f directFile) transfer(operation func() (int, error)) error {
	count, err := operation()
	if count == 0 && errors.Is(err, syscall.EINVAL) && setDirectIO(f.File, false) {
		_, err = operation()
	}
	return err
}

func (f directFile) readAligned(buffer []byte, offset int64) error {
	return f.transfer(func() (int, error) { return f.ReadAt(buffer, offset) })
}

func (f directFile) writeAligned(buffer []byte) error {
	return f.transfer(func() (int, error) { return f.Write(buffer) })
}
