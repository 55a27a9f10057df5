package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

func querySendQueue(descriptor int) (int, error) { return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) }

func queryReceiveQueue(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCINQ)
}

// deferAccept keeps a connection in the kernel until its first bytes arrive, or for timeout.
func deferAccept(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, int(timeout.Seconds()))
}
