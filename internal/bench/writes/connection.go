package writes

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/tools/localcluster"
)

const (
	receiveWindowBytes = 1 << 30
	// The protocol defines the next three.
	initialWindowBytes     = 65535
	initialHeaderTableSize = 4096
	grpcPrefixSizeBytes    = 5
)

// connection pipelines calls of KV.Txn over HTTP/2, with the header fields of clientv3. It needs
// no goroutine for a call, so that one process can load several members to their capacity.
type connection[Call any] struct {
	socket net.Conn
	fields []hpack.HeaderField

	// mutex protects the fields below, and the writes of framer.
	mutex sync.Mutex
	// canSend is signaled when a call ends, when a window grows, and when readError is set.
	canSend      *sync.Cond
	framer       *http2.Framer
	output       *bufio.Writer
	headerBlock  bytes.Buffer
	encoder      *hpack.Encoder
	nextStreamID uint32
	streams      map[uint32]*stream[Call]
	// maxCallCount is 0 until the server's first SETTINGS frame.
	maxCallCount int
	// sendWindowBytes excludes the unsent bytes of the streams.
	sendWindowBytes, initialStreamWindowBytes int
	unacknowledgedBytes                       uint32
	readError                                 error
}

type stream[Call any] struct {
	call Call
	// unsent is the rest of the request. The stream's window is initialStreamWindowBytes plus windowOffsetBytes.
	unsent, response  []byte
	windowOffsetBytes int
}

func dialConnection[Call any](ctx context.Context, endpoint string, certificate localcluster.Certificate) (*connection[Call], error) {
	address, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := certificate.NewClientTLS()
	if err != nil {
		return nil, err
	}
	dial := new(net.Dialer).DialContext
	if tlsConfig != nil {
		tlsConfig.NextProtos = []string{http2.NextProtoTLS}
		dial = (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", address.Host)
	if err != nil {
		return nil, err
	}
	c := &connection[Call]{
		socket: socket, output: bufio.NewWriterSize(socket, 64<<10), nextStreamID: 1, streams: map[uint32]*stream[Call]{},
		sendWindowBytes: initialWindowBytes, initialStreamWindowBytes: initialWindowBytes,
		fields: []hpack.HeaderField{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: address.Scheme}, {Name: ":path", Value: "/etcdserverpb.KV/Txn"},
			{Name: ":authority", Value: address.Host}, {Name: "content-type", Value: "application/grpc"}, {Name: "user-agent", Value: "levee-bench"},
			{Name: "te", Value: "trailers"}, {Name: "client-api-version", Value: "3.7"},
			// clientv3 sends another timeout with each call, so a server cannot take it from the header table.
			{Name: "grpc-timeout", Value: "29999871u", Sensitive: true},
		},
	}
	c.canSend, c.encoder, c.framer = sync.NewCond(&c.mutex), hpack.NewEncoder(&c.headerBlock), http2.NewFramer(c.output, bufio.NewReaderSize(socket, 64<<10))
	c.framer.SetReuseFrames()
	_, err = c.output.WriteString(http2.ClientPreface)
	return c, errors.Join(err, c.framer.WriteSettings(), c.framer.WriteWindowUpdate(0, receiveWindowBytes))
}

// waitUntil sends the buffered frames unless isReady, which runs under mutex, is true at once.
func (c *connection[Call]) waitUntil(isReady func() bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; c.readError == nil && !isReady(); c.canSend.Wait() {
		if err := c.output.Flush(); err != nil {
			return err
		}
	}
	return c.readError
}

// waitForCapacity returns once fewer than maxCallCount calls are in flight, and any request fits the connection's window.
func (c *connection[Call]) waitForCapacity(maxCallCount int) error {
	return c.waitUntil(func() bool {
		return len(c.streams) < min(maxCallCount, c.maxCallCount) && c.sendWindowBytes >= maxValueSizeBytes+1<<10
	})
}

func (c *connection[Call]) waitUntilIdle() error {
	return c.waitUntil(func() bool { return len(c.streams) == 0 })
}

func (c *connection[Call]) flushOutput() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Flush()
}

// startCall buffers one request. buildCall runs under mutex, and returns the message after grpcPrefixSizeBytes of zeros.
func (c *connection[Call]) startCall(buildCall func() (Call, []byte, error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, message, err := buildCall()
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-grpcPrefixSizeBytes))
	c.headerBlock.Reset()
	for _, field := range c.fields {
		_ = c.encoder.WriteField(field) // A bytes.Buffer does not fail.
	}
	streamID := c.nextStreamID
	c.streams[streamID], c.nextStreamID, c.sendWindowBytes = &stream[Call]{call: call, unsent: message}, streamID+2, c.sendWindowBytes-len(message)
	return errors.Join(c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true}),
		c.sendData(streamID))
}

// sendData buffers as much of a request as the window of its stream permits, and keeps a copy of the rest.
func (c *connection[Call]) sendData(streamID uint32) error {
	s := c.streams[streamID]
	if s == nil || len(s.unsent) == 0 {
		return nil
	}
	data := s.unsent[:min(len(s.unsent), max(0, c.initialStreamWindowBytes+s.windowOffsetBytes))]
	s.unsent, s.windowOffsetBytes = bytes.Clone(s.unsent[len(data):]), s.windowOffsetBytes-len(data)
	if len(data) == 0 {
		return nil
	}
	return c.framer.WriteData(streamID, len(s.unsent) == 0, data)
}

// readResponses runs until the socket closes or endCall fails. endCall runs under mutex, and gets the response, or else the description of a failure.
func (c *connection[Call]) readResponses(endCall func(call Call, response []byte, failure string) error) {
	var failure string
	decoder := hpack.NewDecoder(initialHeaderTableSize, func(field hpack.HeaderField) {
		if field.Name == "grpc-status" && field.Value != "0" || field.Name == "grpc-message" && field.Value != "" {
			failure += field.Value + " "
		}
	})
	endStream := func(streamID uint32) error {
		ended := c.streams[streamID]
		if ended == nil {
			return nil
		}
		delete(c.streams, streamID)
		c.sendWindowBytes += len(ended.unsent)
		return endCall(ended.call, ended.response[min(grpcPrefixSizeBytes, len(ended.response)):], strings.TrimSpace(failure))
	}
	for c.readError == nil {
		frame, err := c.framer.ReadFrame()
		c.mutex.Lock()
		switch failure = ""; frame := frame.(type) {
		case *http2.HeadersFrame:
			if _, err = decoder.Write(frame.HeaderBlockFragment()); err == nil && frame.StreamEnded() {
				err = endStream(frame.StreamID)
			}
		case *http2.RSTStreamFrame:
			failure = frame.ErrCode.String()
			err = endStream(frame.StreamID)
		case *http2.DataFrame:
			err = c.receiveData(frame)
		case http2.Frame:
			err = c.handleControlFrame(frame)
		}
		c.readError = err
		c.canSend.Signal()
		c.mutex.Unlock()
	}
}

func (c *connection[Call]) receiveData(frame *http2.DataFrame) error {
	if receiver := c.streams[frame.StreamID]; receiver != nil {
		receiver.response = append(receiver.response, frame.Data()...)
	}
	if c.unacknowledgedBytes += frame.Length; c.unacknowledgedBytes < receiveWindowBytes/2 {
		return nil
	}
	defer func() { c.unacknowledgedBytes = 0 }()
	return c.framer.WriteWindowUpdate(0, c.unacknowledgedBytes)
}

func (c *connection[Call]) handleControlFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return nil
		}
		if limit, hasLimit := frame.Value(http2.SettingMaxConcurrentStreams); hasLimit {
			c.maxCallCount = int(limit)
		} else if c.maxCallCount == 0 {
			c.maxCallCount = math.MaxInt
		}
		if sizeBytes, hasSize := frame.Value(http2.SettingInitialWindowSize); hasSize {
			c.initialStreamWindowBytes = int(sizeBytes)
		}
		err := c.framer.WriteSettingsAck()
		for streamID := range c.streams {
			err = errors.Join(err, c.sendData(streamID))
		}
		return errors.Join(err, c.output.Flush())
	case *http2.PingFrame:
		return errors.Join(c.framer.WritePing(true, frame.Data), c.output.Flush())
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindowBytes += int(frame.Increment)
		} else if s := c.streams[frame.StreamID]; s != nil && len(s.unsent) > 0 {
			s.windowOffsetBytes += int(frame.Increment)
			return errors.Join(c.sendData(frame.StreamID), c.output.Flush())
		}
	case *http2.GoAwayFrame:
		return fmt.Errorf("the server sent GOAWAY with %s: %q", frame.ErrCode, frame.DebugData())
	}
	return nil
}
