package rpc

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
)

// encodeRequests returns the input of a connection whose requests each have a body and trailers.
func encodeRequests(t *testing.T, requestCount uint32) []byte {
	input := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(input, nil)
	require.NoError(t, framer.WriteSettings())
	for index := range requestCount {
		headers := http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: []byte{0x82}, EndHeaders: true}
		require.NoError(t, framer.WriteHeaders(headers))
		require.NoError(t, framer.WriteData(headers.StreamID, false, bytes.Repeat([]byte{byte(http2.FrameHeaders)}, 300)))
		require.NoError(t, framer.WriteHeaders(headers))
	}
	return input.Bytes()
}

func TestHTTP2RequestsAreChargedBeforeTheirHandlersRun(t *testing.T) {
	t.Parallel()
	for _, readBytes := range []int{1, 7, frameHeaderBytes, 1 << 20} {
		pool := budget.NewPool("buffers", 1<<30)
		opening := newOpeningRequests(pool.NewReservation(1))
		for input := range slices.Chunk(encodeRequests(t, 4), readBytes) {
			opening.addInput(t.Context(), input)
		}
		for expectedCount := range slices.Backward(make([]int, 4)) {
			require.EqualValues(t, expectedCount*openingRequestBytes, pool.GetUsedBytes(), "readBytes=%d", readBytes)
			opening.removeRequest()
		}
	}
}

func TestHTTP2RequestWithoutMemoryWaitsForThePreviousOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		opening, startTime := newOpeningRequests(budget.NewPool("buffers", 0).NewReservation(1)), time.Now()
		// The second request is malformed, so no handler removes it.
		time.AfterFunc(time.Second, opening.removeRequest)
		opening.addInput(t.Context(), encodeRequests(t, 3))
		require.InDelta(t, time.Second+openingTimeout, time.Since(startTime), float64(sweepInterval))
	})
}

func TestHTTP2RequestsAfterAGoAwayDoNotBlockTheReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		opening, startTime := newOpeningRequests(budget.NewPool("buffers", 0).NewReservation(1)), time.Now()
		time.AfterFunc(time.Second, opening.recordGoAway)
		opening.addInput(t.Context(), encodeRequests(t, 5))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
