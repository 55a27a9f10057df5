package http2_test

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

func encodeFrames(writeFrames func(*frames.Framer)) []byte {
	var encoded bytes.Buffer
	writeFrames(frames.NewFramer(&encoded, nil))
	return encoded.Bytes()
}

func encodeFrame(frameType frames.FrameType, flags frames.Flags, streamID uint32, payload ...byte) []byte {
	return encodeFrames(func(framer *frames.Framer) { _ = framer.WriteRawFrame(frameType, flags, streamID, payload) })
}

func encodeRequestFrame(streamID uint32, path string, namesAndValues ...string) []byte {
	return encodeFrame(frames.FrameHeaders, frames.FlagHeadersEndHeaders, streamID, http2test.EncodeRequest(path, namesAndValues...)...)
}

func encodeCancellation(streamID uint32) []byte {
	return encodeFrame(frames.FrameRSTStream, 0, streamID, 0, 0, 0, byte(frames.ErrCodeCancel))
}

func sendBytes(t *testing.T, client *http2test.Client, input []byte) {
	_, err := client.Socket.Write(input)
	require.NoError(t, err)
}

type invalidInput struct {
	encoded      []byte
	expectedCode frames.ErrCode
}

// Each input of both tables follows the opening of stream 1.
var (
	incompleteHeaders    = encodeFrame(frames.FrameHeaders, 0, 3)
	connectionViolations = map[string]invalidInput{
		"oversized frame":            {encodeFrame(frames.FrameData, 0, 1, make([]byte, 16385)...), frames.ErrCodeFrameSize},
		"data on idle stream":        {encodeFrame(frames.FrameData, 0, 3, 1), frames.ErrCodeProtocol},
		"data on stream 0":           {encodeFrame(frames.FrameData, 0, 0, 1), frames.ErrCodeProtocol},
		"excess padding":             {encodeFrame(frames.FrameData, frames.FlagDataPadded, 1, 1), frames.ErrCodeProtocol},
		"even stream ID":             {encodeRequestFrame(2, "/"), frames.ErrCodeProtocol},
		"reused stream ID":           {slices.Concat(encodeCancellation(1), encodeRequestFrame(1, "/")), frames.ErrCodeProtocol},
		"invalid HPACK index":        {encodeFrame(frames.FrameHeaders, frames.FlagHeadersEndHeaders, 3, 0xfe), frames.ErrCodeCompression},
		"oversized HPACK table":      {encodeFrame(frames.FrameHeaders, frames.FlagHeadersEndHeaders, 3, 0x3f, 0xe1, 0x1f), frames.ErrCodeCompression},
		"interrupted header block":   {slices.Concat(incompleteHeaders, encodeCancellation(1)), frames.ErrCodeProtocol},
		"short ping":                 {encodeFrame(frames.FramePing, 0, 0, 1), frames.ErrCodeFrameSize},
		"connection window overflow": {encodeFrame(frames.FrameWindowUpdate, 0, 0, 0x7f, 0xff, 0xff, 0xff), frames.ErrCodeFlowControl},
		"empty continuations":        {slices.Concat(incompleteHeaders, bytes.Repeat(encodeFrame(frames.FrameContinuation, 0, 3), 40)), frames.ErrCodeEnhanceYourCalm},
		// HAProxy 2.6 sends this after a pause of the server, and often hangs if the connection stays open.
		"reset of stream 0": {encodeCancellation(0), frames.ErrCodeProtocol},
		"large continuations": {
			slices.Concat(incompleteHeaders, bytes.Repeat(encodeFrame(frames.FrameContinuation, 0, 3, make([]byte, 12000)...), 3)), frames.ErrCodeEnhanceYourCalm,
		},
	}
	streamViolations = map[string]invalidInput{
		"oversized header list": {encodeRequestFrame(3, "/", "token", strings.Repeat("a", http2.MaxHeaderListBytes)), frames.ErrCodeFrameSize},
		"upper-case name":       {encodeRequestFrame(3, "/", "Token", "a"), frames.ErrCodeProtocol},
		"newline in value":      {encodeRequestFrame(3, "/", "token", "a\nb"), frames.ErrCodeProtocol},
		"repeated path":         {encodeRequestFrame(3, "/", ":path", "/"), frames.ErrCodeProtocol},
		"empty path":            {encodeRequestFrame(3, ""), frames.ErrCodeProtocol},
		"excess content":        {slices.Concat(encodeRequestFrame(3, "/", "content-length", "1"), encodeFrame(frames.FrameData, 0, 3, 1, 2)), frames.ErrCodeProtocol},
		"data after end": {
			slices.Concat(encodeRequestFrame(3, "/"), bytes.Repeat(encodeFrame(frames.FrameData, frames.FlagDataEndStream, 3), 2)), frames.ErrCodeStreamClosed,
		},
	}
)

func TestViolationEndsTheConnection(t *testing.T) {
	for name, input := range connectionViolations {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client := f.connectDefaultClient()
			f.openStream(client, 1)
			sendBytes(t, client, input.encoded)
			require.Equal(t, input.expectedCode, http2test.SkipToFrame[*frames.GoAwayFrame](client).ErrCode)
			http2test.ReceiveValue(t, f.aborts)
		})
	}
}

func TestViolationEndsOnlyItsStream(t *testing.T) {
	for name, input := range streamViolations {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client := f.connectDefaultClient()
			stream := f.openStream(client, 1)
			sendBytes(t, client, input.encoded)
			requireReset(t, client, 3, input.expectedCode)
			writeZeros(t, stream, 1)
			http2test.SkipToFrame[*frames.DataFrame](client)
		})
	}
}

// repeatUntilClosed writes input until the socket fails.
func repeatUntilClosed(client *http2test.Client, input []byte) {
	for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
		_, err = client.Socket.Write(input)
	}
}

func TestFloodEndsTheConnection(t *testing.T) {
	for name, frame := range map[string][]byte{
		"ping":          encodeFrame(frames.FramePing, 0, 0, make([]byte, 8)...),
		"settings":      encodeFrame(frames.FrameSettings, 0, 0),
		"empty data":    encodeFrame(frames.FrameData, 0, 1),
		"reset":         encodeCancellation(1),
		"priority":      encodeFrame(frames.FramePriority, 0, 1, 0, 0, 0, 0, 0),
		"window update": encodeFrame(frames.FrameWindowUpdate, 0, 0, 0, 0, 0, 1),
		"unknown type":  encodeFrame(0xee, 0, 0),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client := f.connectDefaultClient()
			f.openStream(client, 1)
			go repeatUntilClosed(client, bytes.Repeat(frame, 1000))
			var violation *http2.ConnectionError
			require.ErrorAs(t, http2test.ReceiveValue(t, f.Results), &violation)
			require.Equal(t, frames.ErrCodeEnhanceYourCalm, violation.Code)
		})
	}
}

func TestResetStreamsStayChargedUntilFinish(t *testing.T) {
	const poolBytes, streamCount = 256 << 10, 2000
	f := newFixture(t)
	f.Streams = budget.NewPool("streams", poolBytes)
	client := f.connectDefaultClient()
	for index := range uint32(streamCount) {
		sendBytes(t, client, slices.Concat(encodeRequestFrame(2*index+1, "/"), encodeCancellation(2*index+1)))
	}
	// Each refusal is a header block and a reset. The connection survives, because a client's timeouts look the same.
	frameCount := len(client.ExchangePing())
	for ; frameCount < 2*(streamCount-len(f.streams)); frameCount++ {
		client.ReadNextFrame()
	}
	require.Empty(t, client.ExchangePing())
	require.Equal(t, streamCount, frameCount/2+len(f.streams))
	require.Less(t, len(f.streams), poolBytes/f.Options.StreamWindowBytes)
	for len(f.streams) > 0 {
		(<-f.streams).Finish(trailers)
	}
	f.openStream(client, 2*streamCount+1)
}

func TestUnreadRefusalsPauseTheReader(t *testing.T) {
	const streamCount = 300
	f := newFixture(t)
	f.Connections = budget.NewPool("connections", 128<<10)
	refusal, refusals := http2test.EncodeFields(":status", "503", "reason", strings.Repeat("~", 10000)), make(chan struct{}, streamCount)
	f.Handler = func(stream *http2.Stream) {
		stream.Refuse(refusal)
		refusals <- struct{}{}
	}
	client := f.connectDefaultClient()
	connection := http2test.ReceiveValue(t, f.Accepted)
	var input []byte
	for index := range uint32(streamCount) {
		input = append(input, encodeRequestFrame(2*index+1, "/")...)
	}
	sendBytes(t, client, input)
	http2test.WaitUntil(t, func() bool { return connection.GetStatus().SocketStallDuration > 0 })
	require.Less(t, len(refusals), streamCount/3)
	for index := range uint32(streamCount) {
		requireReset(t, client, 2*index+1, frames.ErrCodeNo)
	}
}

func TestIncompleteInputTimesOut(t *testing.T) {
	preface := slices.Concat([]byte(frames.ClientPreface), encodeFrame(frames.FrameSettings, 0, 0))
	for name, input := range map[string][]byte{
		"no preface":   nil,
		"no settings":  []byte(frames.ClientPreface),
		"frame header": slices.Concat(preface, []byte{0}),
		"header block": slices.Concat(preface, incompleteHeaders),
		"data":         slices.Concat(preface, encodeRequestFrame(1, "/"), encodeFrame(frames.FrameData, 0, 1, 1, 2)[:10]),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Options.FrameTimeout = time.Millisecond
			socket, err := net.Dial("tcp", f.StartOnLoopback(t))
			require.NoError(t, err)
			defer func() { _ = socket.Close() }()
			_, err = socket.Write(input)
			require.NoError(t, err)
			require.ErrorContains(t, http2test.ReceiveValue(t, f.Results), "a frame stayed incomplete")
		})
	}
}
