package rpc

import "golang.org/x/sys/unix"

func querySendQueue(descriptor int) (int, error) { return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) }

func queryReceiveQueue(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCINQ)
}
