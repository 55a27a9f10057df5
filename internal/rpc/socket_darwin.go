package rpc

import "golang.org/x/sys/unix"

func querySendQueue(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

func queryReceiveQueue(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
}
