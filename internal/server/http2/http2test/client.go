package http2test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/server/http2"
)

// Client sends no frame by itself, so a test controls its windows and acknowledgements.
type Client struct {
	*frames.Framer
	Socket *net.TCPConn
	t      testing.TB
}

// SendPreface connects and sends settings, without waiting for the server's.
func SendPreface(t testing.TB, address string, settings ...frames.Setting) *Client {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(Timeout)))
	c := &Client{Framer: frames.NewFramer(socket, socket), Socket: socket.(*net.TCPConn), t: t}
	// A constant buffer bounds what the kernel accepts for a client that does not read.
	require.NoError(t, c.Socket.SetReadBuffer(128<<10))
	c.ReadMetaHeaders = hpack.NewDecoder(4<<10, nil)
	c.SetMaxReadFrameSize(16 << 10)
	_, err = socket.Write([]byte(frames.ClientPreface))
	require.NoError(t, err)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

// ConnectClient returns after both sides have acknowledged the other's settings.
func ConnectClient(t testing.TB, address string, settings ...frames.Setting) *Client {
	c := SendPreface(t, address, settings...)
	require.False(t, SkipToFrame[*frames.SettingsFrame](c).IsAck())
	require.NoError(t, c.WriteSettingsAck())
	require.True(t, SkipToFrame[*frames.SettingsFrame](c).IsAck())
	return c
}

// EncodeFields encodes alternating names and values.
func EncodeFields(namesAndValues ...string) []byte {
	var fields []hpack.HeaderField
	for pair := range slices.Chunk(namesAndValues, 2) {
		fields = append(fields, hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	return http2.EncodeHeaders(fields...)
}

// EncodeRequest encodes a POST request with further alternating names and values.
func EncodeRequest(path string, namesAndValues ...string) []byte {
	return EncodeFields(append([]string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", path}, namesAndValues...)...)
}

// OpenStream sends the result of EncodeRequest.
func (c *Client) OpenStream(streamID uint32, path string, namesAndValues ...string) {
	require.NoError(c.t, c.WriteHeaders(frames.HeadersFrameParam{StreamID: streamID, BlockFragment: EncodeRequest(path, namesAndValues...), EndHeaders: true}))
}

// ReadNextFrame returns a frame that is valid until the next read.
func (c *Client) ReadNextFrame() frames.Frame {
	c.t.Helper()
	frame, err := c.ReadFrame()
	require.NoError(c.t, err)
	return frame
}

// SkipToFrame returns the next frame of one type.
func SkipToFrame[Frame frames.Frame](c *Client) Frame {
	c.t.Helper()
	for {
		if frame, hasType := c.ReadNextFrame().(Frame); hasType {
			return frame
		}
	}
}

// ExchangePing returns once the server has handled all earlier frames, with the headers of those that it sent meanwhile.
func (c *Client) ExchangePing() (received []frames.FrameHeader) {
	c.t.Helper()
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	for {
		frame := c.ReadNextFrame()
		if ping, isPing := frame.(*frames.PingFrame); isPing && ping.IsAck() {
			return received
		}
		received = append(received, frame.Header())
	}
}
