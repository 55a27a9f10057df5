package compress

import (
	"fmt"
	"slices"

	"github.com/minio/minlz"
)

// DecodeInto writes the DecodedBytes of a Masked segment to the start of output.
func (s *Segment) DecodeInto(output []byte) {
	encoded := s.Data[0]
	if len(s.Data) > 1 {
		encoded = slices.Concat(s.Data...)
	}
	decoded, err := minlz.Decode(output[:s.DecodedBytes], encoded)
	if err != nil || len(decoded) != s.DecodedBytes || &decoded[0] != &output[0] {
		panic(fmt.Sprintf("compress: a %s segment of %d bytes decoded to %d bytes, error %v", s.encoding, s.DecodedBytes, len(decoded), err))
	}
}
