package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

func querySendQueue(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

func queryReceiveQueue(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
}

func deferAccept(int, time.Duration) error { return unix.ENOPROTOOPT }

func unlockBuffers(int) error { return unix.ENOPROTOOPT }

func limitReceiveWindow(int, int) error { return unix.ENOPROTOOPT }

func queryPathSample(int) (pathSample, error) { return pathSample{}, unix.ENOPROTOOPT }

func hasSegmentsInOpenWindow(int) bool { return false }

func queryInputSample(int) (inputSample, error) { return inputSample{}, unix.ENOPROTOOPT }
