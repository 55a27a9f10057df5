package consensus

import (
	"net"
	"slices"

	"levee.example/levee/internal/base/socketio"
)

// CloseUntrustedConnections closes each peer connection with TLS for which isTrusted returns false.
func (n *Node) CloseUntrustedConnections(isTrusted func(net.Addr, *socketio.PeerChain) bool) {
	n.transport.CloseUntrustedConnections(isTrusted)
}

// MayAdvertise lets a process without data be reached only at a URL of the member list. Nothing else shows that it is that member.
func (h *peerHandler) MayAdvertise(url string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.core == nil {
		return true
	}
	status := h.core.GetStatus()
	self, _ := h.core.GetKnownCluster().GetMember(status.ID)
	return status.CommitIndex > 0 || slices.Contains(self.PeerURLs, url)
}
