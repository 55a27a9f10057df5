package http2_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

// burstFixture has a blocked writer, and refuses each further stream with a text that depends on its identifier.
type burstFixture struct {
	*fixture
	client     *http2test.Client
	connection *http2.Connection
	getText    func(streamID uint32) string
}

func newBurstFixture(t *testing.T, getText func(streamID uint32) string) burstFixture {
	f := newFixture(t)
	acceptStream := f.Handler
	f.Handler = func(stream *http2.Stream) {
		if stream.GetID() == 1 {
			acceptStream(stream)
		} else {
			stream.Refuse(http2test.EncodeFields(":status", "503", "text", getText(stream.GetID())))
		}
	}
	client, connection := f.blockWriter(8 << 20)
	return burstFixture{f, client, connection, getText}
}

// writeBurst opens the streams after stream 1 without reading, and returns the reader's frame count after the last one.
func (f burstFixture) writeBurst(streamCount int) (finalFrameCount uint64) {
	var input []byte
	for index := range uint32(streamCount) {
		input = append(input, encodeRequestFrame(2*index+3, "/")...)
	}
	finalFrameCount = f.connection.GetReadFrameCount() + uint64(streamCount)
	go func() { _, _ = f.client.Socket.Write(input) }()
	return finalFrameCount
}

func (f burstFixture) requireEachRefusal(streamCount int) {
	isRefused := map[uint32]bool{1: true}
	for len(isRefused) <= streamCount {
		if headers := http2test.SkipToFrame[*frames.MetaHeadersFrame](f.client); headers.StreamEnded() {
			require.False(f.t, isRefused[headers.StreamID], "stream %d", headers.StreamID)
			require.Less(f.t, int(headers.StreamID), 2*streamCount+3)
			require.Equal(f.t, f.getText(headers.StreamID), headers.RegularFields()[0].Value)
			isRefused[headers.StreamID] = true
		}
	}
}

func TestUnreadBurstOfEqualRefusalsNeedsNoMemory(t *testing.T) {
	const streamCount = 5000
	f := newBurstFixture(t, func(uint32) string { return "overloaded" })
	remainder, _ := f.Connections.TryReserve(0, f.Connections.GetAvailableBytes())
	defer remainder.Release()
	finalFrameCount := f.writeBurst(streamCount)
	http2test.WaitUntil(t, func() bool { return f.connection.GetReadFrameCount() >= finalFrameCount })
	f.requireEachRefusal(streamCount)
}

func TestPausedReaderResumesWhenMemoryIsReleased(t *testing.T) {
	const streamCount = 2000
	f := newBurstFixture(t, func(streamID uint32) string { return strconv.Itoa(int(streamID % 3)) })
	remainder, _ := f.Connections.TryReserve(0, f.Connections.GetAvailableBytes())
	finalFrameCount := f.writeBurst(streamCount)
	http2test.WaitUntil(t, f.connection.IsReaderWaitingForWriter)
	remainder.Release()
	http2test.WaitUntil(t, func() bool { return f.connection.GetReadFrameCount() >= finalFrameCount })
	f.requireEachRefusal(streamCount)
}
