package client

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"levee.example/levee/client/compression/masked"
)

// minExpansionBufferBytes exceeds gRPC's frames of 16 KiB, so a mem.SliceBuffer of this capacity comes from decompressor.
const minExpansionBufferBytes = 64 << 10

// expansionBuffers holds the *[]byte of released messages.
var expansionBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, minExpansionBufferBytes)) }}

var errMalformedCompression = errors.New("malformed compressed message")

// decompressor is a grpc.Decompressor, whose result gRPC passes to the codec without a copy.
type decompressor struct{ maxMessageBytes int }

func (decompressor) Type() string { return masked.Name }

// Do stops above maxMessageBytes, which gRPC then reports.
func (d decompressor) Do(input io.Reader) ([]byte, error) {
	output, err := masked.AppendMessage((*expansionBuffers.Get().(*[]byte))[:0], input, d.maxMessageBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformedCompression, err)
	}
	return output, nil
}

// rawMessage is a response in its receive buffers. The standard codec would copy each value twice and allocate it,
// which costs more CPU than the server needs to send it. Each decode method releases the buffers.
type rawMessage struct{ buffers mem.BufferSlice }

func (m *rawMessage) releaseBuffers() {
	for _, buffer := range m.buffers {
		if expanded, isSlice := buffer.(mem.SliceBuffer); isSlice && cap(expanded) >= minExpansionBufferBytes {
			expansionBuffers.Put(new([]byte(expanded)))
		}
	}
	m.buffers.Free()
	m.buffers = nil
}

// rawCodec sends protobuf messages, and receives a rawMessage.
type rawCodec struct{}

// Name is empty, so that requests keep the default content type.
func (rawCodec) Name() string { return "" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return encoding.GetCodecV2(grpcproto.Name).Marshal(message)
}

func (rawCodec) Unmarshal(buffers mem.BufferSlice, message any) error {
	raw, isRaw := message.(*rawMessage)
	if !isRaw {
		return fmt.Errorf("rawCodec cannot decode a %T", message)
	}
	buffers.Ref()
	raw.buffers = buffers
	return nil
}

// getCallOptions returns the options of a call that receives rawMessage.
func (c *Client) getCallOptions() []grpc.CallOption {
	return []grpc.CallOption{grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(c.config.MaxCallRecvMsgSize)}
}
