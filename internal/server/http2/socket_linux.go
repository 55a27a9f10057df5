package http2

import "golang.org/x/sys/unix"

func queryUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}

func queryUnreadBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCINQ)
}
