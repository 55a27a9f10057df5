package rpc

import (
	"time"
	"unsafe"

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

// unlockBuffers lets the kernel tune buffers whose size was set. It needs Linux 5.15.
func unlockBuffers(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
}

// limitReceiveWindow sets the largest window, which the kernel otherwise derives from the socket's first buffer.
func limitReceiveWindow(descriptor, sizeBytes int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, sizeBytes)
}

func queryPathSample(descriptor int) (pathSample, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return pathSample{}, err
	}
	return pathSample{transmitDuration: time.Duration(info.Busy_time-info.Rwnd_limited) * time.Microsecond, deliveryBytesPerSecond: float64(info.Delivery_rate)}, nil
}

// hasSegmentsInOpenWindow needs Linux 5.4, and otherwise reports false.
func hasSegmentsInOpenWindow(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Unacked > 0 && info.Snd_wnd > 0
}

func queryInputSample(descriptor int) (inputSample, error) {
	var counters [unix.SK_MEMINFO_VARS]uint32
	sizeBytes := uint32(unsafe.Sizeof(counters))
	if _, _, errorNumber := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&sizeBytes)), 0); errorNumber != 0 {
		return inputSample{}, errorNumber
	}
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return inputSample{}, err
	}
	return inputSample{idleDuration: time.Duration(info.Last_data_recv) * time.Millisecond, dropCount: counters[unix.SK_MEMINFO_DROPS]}, nil
}
