package grpccall

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/compress"
)

// GzipDecoderBytes is the memory that DecodeInto uses beside its input and output.
const GzipDecoderBytes = 48 << 10

// GzipMessage is the body of a compressed request: one gzip member.
type GzipMessage []byte

// GetDecodedBytes returns the size that the message declares, so that the caller can reserve it. DecodeInto verifies it.
func (m GzipMessage) GetDecodedBytes(limitBytes int) (int, error) {
	const sizeFieldBytes = 4
	if len(m) < sizeFieldBytes {
		return 0, newDecodeError(io.ErrUnexpectedEOF)
	}
	sizeBytes := int(binary.LittleEndian.Uint32(m[len(m)-sizeFieldBytes:]))
	if sizeBytes > limitBytes {
		return 0, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", limitBytes)
	}
	return sizeBytes, nil
}

// DecodeInto fails unless the message decodes to exactly len(output) bytes, with a valid checksum.
func (m GzipMessage) DecodeInto(output []byte) error {
	decoder := gzipDecoders.Get().(*gzipDecoder)
	decoder.input.Reset(m)
	err := decoder.fillOutput(output)
	decoder.input.Reset(nil)
	gzipDecoders.Put(decoder)
	if err != nil {
		return newDecodeError(err)
	}
	return nil
}

func newDecodeError(cause error) error {
	return status.Errorf(codes.Internal, "grpc: failed to decompress the message: %v", cause)
}

type gzipDecoder struct {
	input  bytes.Reader
	reader gzip.Reader
}

var gzipDecoders = sync.Pool{New: func() any { return new(gzipDecoder) }}

func (d *gzipDecoder) fillOutput(output []byte) error {
	err := d.reader.Reset(&d.input)
	if err == nil {
		_, err = io.ReadFull(&d.reader, output)
	}
	if err != nil {
		return err
	}
	// Reading the end verifies the checksum.
	excessBytes, err := io.CopyN(io.Discard, &d.reader, 1)
	if excessBytes > 0 {
		return fmt.Errorf("the data exceeds the declared %d bytes", len(output))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// SelectEncoding announces and returns the first of candidates that the client accepts, or else
// compress.Identity. Each message may then be compressed or not. Call it once, before the first write.
func (c *Call) SelectEncoding(candidates ...compress.Encoding) compress.Encoding {
	acceptedNames := strings.Join(c.GetMetadata("grpc-accept-encoding"), ",")
	for _, candidate := range candidates {
		for name := range strings.SplitSeq(acceptedNames, ",") {
			if !c.hasSentHeaders && strings.TrimSpace(name) == candidate.String() {
				c.AddResponseMetadata("grpc-encoding", candidate.String())
				return candidate
			}
		}
	}
	return compress.Identity
}
