package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
)

const (
	// compressedFlag is the first byte of a compressed message's header.
	compressedFlag = 1
	// inflaterBytes is the memory of a gzip.Reader.
	inflaterBytes = 48 << 10
	// gzipSizeFieldBytes is the length of the decoded size that ends a gzip member.
	gzipSizeFieldBytes = 4
)

var inflaters = sync.Pool{New: func() any { return new(gzip.Reader) }}

// SelectEncoding announces and returns the best encoding that the client accepts. Each message
// may then be compressed or not. It must precede the stream's first write.
func (s *Stream) SelectEncoding() compress.Encoding {
	for _, encoding := range []compress.Encoding{compress.Masked, compress.Gzip} {
		if s.acceptsEncoding(encoding) && s.transport.SetSendCompress(encoding.String()) == nil {
			s.connection.path.isObserved.Store(true)
			return encoding
		}
	}
	return compress.Identity
}

func (s *Stream) acceptsEncoding(encoding compress.Encoding) bool {
	for _, names := range s.metadata["grpc-accept-encoding"] {
		for name := range strings.SplitSeq(names, ",") {
			if strings.TrimSpace(name) == encoding.String() {
				return true
			}
		}
	}
	return false
}

// BeginCompressedMessage is BeginMessage for sizeBytes in the encoding that SelectEncoding returned.
// WritePadding cannot complete such a message.
func (s *Stream) BeginCompressedMessage(sizeBytes int) {
	s.BeginMessage(sizeBytes)
	s.sendHeader[0] = compressedFlag
}

// checkCompressionFlag validates the first byte of a request's header, with grpc-go's errors.
func (s *Stream) checkCompressionFlag(flag byte) error {
	switch name := s.transport.RecvCompress(); {
	case flag == 0 || flag == compressedFlag && name == compress.Gzip.String():
		return nil
	case flag != compressedFlag:
		return status.Errorf(codes.Internal, "grpc: received unexpected payload format %d", flag)
	case name == "" || name == compress.Identity.String():
		return status.Error(codes.Internal, "grpc: compressed flag set with identity or empty encoding")
	default:
		return status.Errorf(codes.Unimplemented, "grpc: Decompressor is not installed for grpc-encoding %q", name)
	}
}

// expandRequest reserves the size in the trailer of a gzip member, and then inflates the member. A reservation that
// is not nil must cover the largest request, and shrinks. The returned reservation may accompany an error.
func (s *Stream) expandRequest(compressed []byte, reservation *budget.Reservation, allowanceBytes int64) (expanded []byte, _ *budget.Reservation, err error) {
	sizeBytes := getExpandedBytes(compressed)
	if limitBytes := int64(s.connection.server.options.MaxMessageBytes); sizeBytes > limitBytes {
		return nil, reservation, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", limitBytes)
	}
	requiredBytes := max(sizeBytes, int64(len(compressed)))*budget.RequestExpansionFactor + inflaterBytes + allowanceBytes
	if reservation != nil {
		reservation.Shrink(requiredBytes)
	} else if reservation, err = s.reserveRequest(requiredBytes); err != nil {
		return nil, nil, err
	}
	expanded = make([]byte, sizeBytes)
	if err := inflateMember(expanded, compressed); err != nil {
		return nil, reservation, status.Errorf(codes.Internal, "grpc: failed to decompress the message: %v", err)
	}
	return expanded, reservation, nil
}

// getExpandedBytes returns the size in the gzip trailer.
func getExpandedBytes(compressed []byte) int64 {
	if len(compressed) < gzipSizeFieldBytes {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(compressed[len(compressed)-gzipSizeFieldBytes:]))
}

// inflateMember fails unless compressed decodes to exactly len(output) bytes.
func inflateMember(output, compressed []byte) error {
	input, inflater := bytes.NewReader(compressed), inflaters.Get().(*gzip.Reader)
	defer inflaters.Put(inflater)
	defer input.Reset(nil)
	if err := inflater.Reset(input); err != nil {
		return err
	}
	if _, err := io.ReadFull(inflater, output); err != nil {
		return err
	}
	// Reading the end verifies the checksum.
	switch _, err := io.ReadFull(inflater, make([]byte, 1)); {
	case err == nil:
		return errors.New("the data exceeds the size in the gzip trailer")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}
