package rpc

import (
	"context"
	"time"

	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/base/wait"
)

// RedirectConnection makes a client with other endpoints use only those for duration. The stream's connection takes
// no further calls, and its open ones continue. The client reconnects at once, so new gRPC connections wait meanwhile.
func (s *Stream) RedirectConnection(duration time.Duration) {
	s.connection.server.redirectionEndTime.Store(new(time.Now().Add(duration)))
	s.connection.transport.Load().Drain()
}

// Refuse resets the stream with REFUSED_STREAM, after which gRPC repeats the call once. It requires that the call has had no effect and no response.
func (s *Stream) Refuse() { s.transport.GetStream().Reset(frames.ErrCodeRefusedStream) }

// waitForRedirectionEnd ignores the redirections that begin during the wait.
func (s *Server) waitForRedirectionEnd(ctx context.Context) {
	if endTime := s.redirectionEndTime.Load(); endTime != nil && time.Until(*endTime) > 0 {
		_ = wait.SleepFor(ctx, time.Until(*endTime)) // The caller checks ctx.
	}
}
