package load

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// setLoopbackSource gives a dialer one of 64 loopback addresses, each with its own ports. A flood from one
// address spends the machine's processors on the search for a free port, and leaves none to the other clients.
func setLoopbackSource(dialer *net.Dialer, index int) {
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index%64))}
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		// A failure only makes the kernel choose the port earlier.
		return socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
	}
}
