package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowNetworkMakesAPathSlow(t *testing.T) {
	require.True(t, isPathSlow(30e6, 200e3, sweepInterval), "a stream at 1 Gbit/s")
	require.True(t, isPathSlow(12e6, 200e3, 100*time.Millisecond), "pages at 1 Gbit/s, with pauses for decoding")
	require.False(t, isPathSlow(300e6, 2e6, sweepInterval), "a stream at 10 Gbit/s")
	require.False(t, isPathSlow(20e6, 200e3, 20*time.Millisecond), "a slow client at 10 Gbit/s")
	require.False(t, isPathSlow(1e6, 1000, sweepInterval), "events that wait for delayed acknowledgements")
	require.False(t, isPathSlow(0, 200e3, sweepInterval), "an unreachable client")
}
