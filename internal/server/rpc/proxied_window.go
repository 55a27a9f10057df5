package rpc

import (
	"slices"

	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/grpccall"
)

// getProxiedStreamWindowBytes returns a window that holds the largest request.
func (s *Server) getProxiedStreamWindowBytes() int {
	return min(max(s.options.MaxMessageBytes+grpccall.MessagePrefixBytes, renewalWindowBytes), http2.UnlimitedWindowBytes)
}

// isProxied reports whether the stream has a header that proxies add, or a setting that grpc-go does not send.
// X-Forwarded-For shows nothing, because grpc-gateway adds it to the metadata of a direct call.
func (s *Stream) isProxied() bool {
	return s.connection.transport.Load().HasPushSetting() && s.isClientGRPCGo() ||
		slices.ContainsFunc(s.transport.GetStream().GetRequest().Fields, func(field hpack.HeaderField) bool {
			return field.Name == "via" || field.Name == "x-forwarded-proto"
		})
}

// raiseProxiedWindows runs on the reader. HAProxy stops reading a connection while one of its streams is full. The WINDOW_UPDATE frame
// for a request can then wait behind a response, and the reverse. In nghttpx, requests without credit
// fill the window of the client's connection, and so stop the admitted ones. So a proxied request has all its credit from the start, and is charged on arrival.
func (s *Stream) raiseProxiedWindows() {
	t := s.connection.transport.Load()
	if t.hasProxiedWindows || !s.isProxied() {
		return
	}
	t.hasProxiedWindows = true
	t.RaiseStreamWindow(s.connection.server.getProxiedStreamWindowBytes())
	t.ExtendReceiveWindow(proxiedWindowBytes)
	t.GrantUnlimitedCredit()
}
