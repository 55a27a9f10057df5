package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
)

// Probed ports lie below the ephemeral ranges of Linux and macOS, so that no
// outgoing connection takes a member's port while the member is down.
const (
	firstProbedPort   = 10_000
	probedPortCount   = 20_000
	maxPortProbeCount = 100
)

func formatURL(port int) string { return fmt.Sprintf("http://127.0.0.1:%d", port) }

func (c *Cluster) allocatePortsLocked(memberIndex int) (clientPort, peerPort int, err error) {
	if c.options.FirstClientPort != 0 {
		clientPort = c.options.FirstClientPort + 2*memberIndex
		return clientPort, clientPort + 1, probePorts(clientPort, clientPort+1)
	}
	return FindFreePorts(func(clientPort int) bool {
		return slices.ContainsFunc(c.members, func(member *Member) bool { return member.ClientURL == formatURL(clientPort) })
	})
}

// FindFreePorts returns a pair of unused local ports whose first is not isAllocated.
func FindFreePorts(isAllocated func(clientPort int) bool) (clientPort, peerPort int, err error) {
	for range maxPortProbeCount {
		clientPort = firstProbedPort + 2*rand.IntN(probedPortCount/2)
		if isAllocated(clientPort) {
			continue
		}
		if err = probePorts(clientPort, clientPort+1); err == nil {
			return clientPort, clientPort + 1, nil
		}
	}
	return 0, 0, fmt.Errorf("no free port in %d probes: %w", maxPortProbeCount, err)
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
