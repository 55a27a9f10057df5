package consensus

import "net"

// maxIPPacketBytes is the limit of the length field in an IP header.
const maxIPPacketBytes = 1<<16 - 1

// updateProbeSize makes the health probes fill the largest packet of a new connection, which is the one that a path may lose.
func (n *Node) updateProbeSize() {
	// Without the list, a probe still exceeds a jumbo frame.
	interfaces, _ := net.Interfaces()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.encoder.MaxPacketBytes = findMaxPacketBytes(interfaces)
}

// findMaxPacketBytes returns the largest MTU of the interfaces that can reach another machine.
func findMaxPacketBytes(interfaces []net.Interface) (sizeBytes int) {
	for _, candidate := range interfaces {
		if candidate.Flags&net.FlagUp != 0 && candidate.Flags&net.FlagLoopback == 0 {
			sizeBytes = max(sizeBytes, min(candidate.MTU, maxIPPacketBytes))
		}
	}
	return sizeBytes
}
