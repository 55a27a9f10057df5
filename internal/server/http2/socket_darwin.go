package http2

import "golang.org/x/sys/unix"

func queryUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

func queryUnreadBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
}
