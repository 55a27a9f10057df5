package diskio

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// AlignmentBytes is the alignment of the address, offset and size of every direct transfer.
const AlignmentBytes = 4096

// AlignDown returns the highest multiple of AlignmentBytes that is at most offset.
func AlignDown(offset int64) int64 { return offset &^ (AlignmentBytes - 1) }

// AlignUp returns the lowest multiple of AlignmentBytes that is at least offset.
func AlignUp(offset int64) int64 { return AlignDown(offset + AlignmentBytes - 1) }

// AllocateAligned returns a buffer whose address suits a DirectFile.
func AllocateAligned(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+AlignmentBytes)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & (AlignmentBytes - 1))
	return buffer[padding : padding+sizeBytes : padding+sizeBytes]
}

// DirectFile bypasses the page cache where the file system can, and uses it
// elsewhere. Its ReadAt and Write need aligned arguments.
type DirectFile struct{ vfs.File }

// NewDirectFile takes ownership of file.
func NewDirectFile(file vfs.File) DirectFile {
	setDirectIO(file, true)
	return DirectFile{file}
}

// ReadAt implements io.ReaderAt.
func (f DirectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.runTransfer(func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Write implements io.Writer.
func (f DirectFile) Write(buffer []byte) (int, error) {
	return f.runTransfer(func() (int, error) { return f.File.Write(buffer) })
}

// runTransfer runs a read or write. A file system can accept O_DIRECT and then
// reject the alignment with EINVAL; the file then continues through the page cache.
func (f DirectFile) runTransfer(operation func() (int, error)) (int, error) {
	count, err := operation()
	if count == 0 && errors.Is(err, syscall.EINVAL) && setDirectIO(f.File, false) {
		return operation()
	}
	return count, err
}
