package http2

import (
	"bytes"
	"encoding/binary"
	"math"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes is the default limit of a payload. grpc-go's client accepts no more.
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	maxWindowBytes     = math.MaxInt32
	maxStreamID        = math.MaxInt32
)

// HeaderBlock is an immutable encoded header list. It uses no dynamic table, so all streams of all connections can share it.
type HeaderBlock []byte

// EncodeHeaders encodes fields, whose names must be in lower case.
func EncodeHeaders(fields ...hpack.HeaderField) HeaderBlock {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSizeLimit(0)
	for _, field := range fields {
		_ = encoder.WriteField(field) // A bytes.Buffer returns no error.
	}
	return block.Bytes()
}

// appendFrameHeader replaces the Framer's write methods, which copy every payload.
func appendFrameHeader(output []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(payloadBytes)<<8|uint32(frameType))
	return binary.BigEndian.AppendUint32(append(output, byte(flags)), streamID)
}

func appendReset(output []byte, streamID uint32, code http2.ErrCode) []byte {
	return binary.BigEndian.AppendUint32(appendFrameHeader(output, http2.FrameRSTStream, 0, streamID, 4), uint32(code))
}

// appendHeaderFrames appends a HEADERS frame, and as many CONTINUATION frames as block needs.
func appendHeaderFrames(output []byte, streamID uint32, block HeaderBlock, endsStream bool) []byte {
	frameType, flags := http2.FrameHeaders, http2.Flags(0)
	if endsStream {
		flags = http2.FlagHeadersEndStream
	}
	for len(block) > maxFrameBytes {
		output = append(appendFrameHeader(output, frameType, flags, streamID, maxFrameBytes), block[:maxFrameBytes]...)
		frameType, flags, block = http2.FrameContinuation, 0, block[maxFrameBytes:]
	}
	return append(appendFrameHeader(output, frameType, flags|http2.FlagHeadersEndHeaders, streamID, len(block)), block...)
}
