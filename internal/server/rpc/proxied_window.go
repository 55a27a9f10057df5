package rpc

import (
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/grpccall"
)

// getProxiedStreamWindowBytes returns a window that holds the largest request.
func (s *Server) getProxiedStreamWindowBytes() int {
	return min(max(s.options.MaxMessageBytes+grpccall.MessagePrefixBytes, renewalWindowBytes), http2.UnlimitedWindowBytes)
}

// raiseProxiedWindows runs on the reader. HAProxy stops reading a connection while one of its streams is full. The WINDOW_UPDATE frame
// for a request can then wait behind a response, and the reverse. So a proxied request has all its credit from the start, and is charged on arrival.
func (s *Stream) raiseProxiedWindows() {
	t := s.connection.transport.Load()
	if t.hasProxiedWindows || !t.HasPushSetting() || !s.isClientGRPCGo() {
		return
	}
	t.hasProxiedWindows = true
	t.RaiseStreamWindow(s.connection.server.getProxiedStreamWindowBytes())
	t.ExtendReceiveWindow(proxiedWindowBytes)
	t.GrantUnlimitedCredit()
}
