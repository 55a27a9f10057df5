package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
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

// getPortPath returns the file that records a member's client port, or "". A sole member dials nobody, so it works on any port.
func (c *Cluster) getPortPath(memberIndex int) string {
	if !c.options.KeepsPorts || c.options.MemberCount == 1 {
		return ""
	}
	return filepath.Join(c.options.DataDirectory, fmt.Sprintf("member%d.port", memberIndex))
}

// readRecordedPort returns zero if there is none.
func (c *Cluster) readRecordedPort(memberIndex int) (int, error) {
	content, err := os.ReadFile(c.getPortPath(memberIndex))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(content))
}

// recordPorts runs once all members have their ports, so a start that fails on a busy port can be repeated with others.
func (c *Cluster) recordPorts() (err error) {
	for memberIndex, ports := range c.portReservations {
		if path := c.getPortPath(memberIndex); path != "" {
			err = errors.Join(err, os.WriteFile(path, []byte(strconv.Itoa(ports.ClientPort)), 0o600))
		}
	}
	return err
}

func (c *Cluster) reserveMemberPorts(memberIndex int) (*PortPair, error) {
	requestedPort := c.options.FirstClientPort
	if requestedPort != 0 {
		requestedPort += 2 * memberIndex
	}
	switch recordedPort, err := c.readRecordedPort(memberIndex); {
	case err != nil:
		return nil, fmt.Errorf("read the port in %q: %w", c.getPortPath(memberIndex), err)
	case recordedPort == 0 && requestedPort == 0:
		return ReserveFreePorts()
	case recordedPort != 0 && requestedPort != 0 && recordedPort != requestedPort:
		return nil, fmt.Errorf("the cluster in %q needs its former port %d instead of %d: use --port 0, or another --data-dir", c.options.DataDirectory, recordedPort, requestedPort)
	default:
		return reservePorts(cmp.Or(recordedPort, requestedPort))
	}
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
