//go:build !linux

package load

import "net"

// setLoopbackSource does nothing, because other systems have one loopback address.
func setLoopbackSource(*net.Dialer, int) {}
