//go:build !race

package socketio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSmallVectorLength is the number of buffers whose descriptions fit on the stack.
const maxSmallVectorLength = 8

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
			return unix.Writev(int(descriptor), buffers)
		}
		vector[index].Base = unsafe.SliceData(buffer)
		vector[index].SetLen(len(buffer))
	}
	return convertResult(unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), uintptr(len(buffers))))
}
