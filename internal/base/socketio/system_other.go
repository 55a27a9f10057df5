//go:build !linux || race

package socketio

import "golang.org/x/sys/unix"

// Only Linux has a stable raw system call interface, and only the ordinary calls
// tell the race detector which memory they access.

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

func writeSocket(descriptor uintptr, buffers [][]byte) (int, error) {
	return unix.Writev(int(descriptor), buffers)
}
