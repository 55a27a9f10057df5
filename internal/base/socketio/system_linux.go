//go:build !race

package socketio

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSmallVectorLength is the number of buffers whose descriptions fit on the stack.
const maxSmallVectorLength = 8

// largeVectors holds *[]unix.Iovec, which unix.Writev would allocate in each call.
var largeVectors = sync.Pool{New: func() any { return new([]unix.Iovec) }}

func convertResult(count, _ uintptr, errorNumber unix.Errno) (int, error) {
	if errorNumber != 0 {
		return -1, errorNumber
	}
	return int(count), nil
}

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	if len(buffer) > maxSmallTransferBytes {
		return unix.Read(int(descriptor), buffer)
	}
	return convertResult(unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer))))
}

func writeSocket(descriptor uintptr, buffers [][]byte) (int, error) {
	var vector [maxSmallVectorLength]unix.Iovec
	var sizeBytes int
	for index, buffer := range buffers {
		if sizeBytes += len(buffer); index == len(vector) || sizeBytes > maxSmallTransferBytes {
			return writeLargeVector(descriptor, buffers)
		}
		vector[index].Base = unsafe.SliceData(buffer)
		vector[index].SetLen(len(buffer))
	}
	return convertResult(unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), uintptr(len(buffers))))
}

func writeLargeVector(descriptor uintptr, buffers [][]byte) (int, error) {
	pooled := largeVectors.Get().(*[]unix.Iovec)
	defer largeVectors.Put(pooled)
	vector := (*pooled)[:0]
	for index, buffer := range buffers {
		vector = append(vector, unix.Iovec{Base: unsafe.SliceData(buffer)})
		vector[index].SetLen(len(buffer))
	}
	*pooled = vector
	defer clear(vector)
	return convertResult(unix.Syscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector[0])), uintptr(len(vector))))
}
