package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Probed ports lie below the default ephemeral ranges of Linux and macOS, and
// below 16384, where some systems start theirs. No outgoing connection then takes
// a member's port while the member is down.
const (
	firstProbedPort   = 10_000
	probedPortCount   = 6_000
	maxPortProbeCount = 100
)

func (c *Cluster) formatURL(port int) string {
	if c.options.UsesTLS {
		return fmt.Sprintf("https://127.0.0.1:%d", port)
	}
	return fmt.Sprintf("http://127.0.0.1:%d", port)
}

// PortPair is a member's two TCP ports. Until Close it holds the UDP port with the
// client port's number. That keeps every other PortPair on this machine off the
// TCP ports, also while the member is down.
type PortPair struct {
	ClientPort, PeerPort int
	reservation          net.PacketConn
}

// Close ends the reservation.
func (p *PortPair) Close() error { return p.reservation.Close() }

// ReserveFreePorts reserves a pair of unused local ports. The caller must call Close.
func ReserveFreePorts() (ports *PortPair, err error) {
	for range maxPortProbeCount {
		if ports, err = reservePorts(firstProbedPort + 2*rand.IntN(probedPortCount/2)); err == nil {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("no free port in %d probes: %w", maxPortProbeCount, err)
}

func (c *Cluster) reserveMemberPorts(memberIndex int) (*PortPair, error) {
	if c.options.FirstClientPort != 0 {
		return reservePorts(c.options.FirstClientPort + 2*memberIndex)
	}
	return ReserveFreePorts()
}

func reservePorts(clientPort int) (*PortPair, error) {
	reservation, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", clientPort))
	if err != nil {
		return nil, fmt.Errorf("port %d is not available, probably because another local cluster runs: %w", clientPort, err)
	}
	if err := probePorts(clientPort, clientPort+1); err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	return &PortPair{ClientPort: clientPort, PeerPort: clientPort + 1, reservation: reservation}, nil
}

func probePorts(ports ...int) error {
	for _, port := range ports {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return fmt.Errorf("port %d is not available: %w", port, err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
