package rpc

import (
	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2/grpccall"
)

// SelectEncoding announces and returns the best encoding that the client accepts. Each message
// may then be compressed or not. It must precede the stream's first write.
func (s *Stream) SelectEncoding() compress.Encoding {
	encoding := s.transport.SelectEncoding(compress.Masked, compress.Gzip)
	if encoding != compress.Identity {
		s.connection.path.isObserved.Store(true)
	}
	return encoding
}

// BeginCompressedMessage is BeginMessage for sizeBytes in the encoding that SelectEncoding returned.
// WritePadding cannot complete such a message.
func (s *Stream) BeginCompressedMessage(sizeBytes int) {
	s.transport.BeginCompressedMessage(sizeBytes)
	s.recordMessages(1, sizeBytes)
}

// expandRequest reserves the sizeBytes that a gzip member declares, and then inflates the member. A reservation that
// is not nil must cover the largest request, and shrinks. The returned reservation may accompany an error.
func (s *Stream) expandRequest(compressed grpccall.GzipMessage, sizeBytes int64, reservation *budget.Reservation, allowanceBytes int64) (expanded []byte, _ *budget.Reservation, err error) {
	requiredBytes := max(sizeBytes, int64(len(compressed)))*budget.RequestExpansionFactor + grpccall.GzipDecoderBytes + allowanceBytes
	if reservation != nil {
		reservation.Shrink(requiredBytes)
	} else if reservation, err = s.reserveRequest(requiredBytes); err != nil {
		return nil, nil, err
	}
	expanded = make([]byte, sizeBytes)
	return expanded, reservation, compressed.DecodeInto(expanded)
}
