package rpc

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The end of a watch stream blocks until a sender has run. See journal/bugs/stacks-of-ending-streams.md.
func TestStacksOfEndingStreamsAreCharged(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the stacks of the ending streams exceed their charge", func(t *testing.T) {
		const streamCount, stackBytes = 100, 8 << 10
		var endingCount atomic.Int64
		server := startServer(t, func(stream *Stream) error {
			return stream.ServeRequests(func() error { return echoMessage(stream) }, func(err error) error {
				endingCount.Add(1)
				<-t.Context().Done()
				return err
			})
		})
		client, pool := server.dial(t), server.plan.Writes.Streams
		for range streamCount {
			requireEcho(t, openStream(t.Context(), t, client))
		}
		waitUntil(t, func() bool { return pool.GetUsedBytes() == streamCount*streamBytes })
		require.NoError(t, client.Close())
		waitUntil(t, func() bool { return endingCount.Load() == streamCount })
		require.GreaterOrEqual(t, pool.GetUsedBytes(), int64(streamCount*(streamBytes+stackBytes)), "the stacks of the ending streams exceed their charge")
	})
}
