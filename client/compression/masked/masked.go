// Package masked decodes the masked MinLZ encoding, which docs/internals/formats/compression.md specifies.
// Unlike package compression, importing it changes nothing in the process.
package masked

import (
	"errors"
	"fmt"
	"io"
)

// Name identifies the encoding in gRPC headers.
const Name = "levee-masked-minlz"

// Compressor is the encoding.Compressor of grpc-go for Name.
type Compressor struct{}

// Name returns the constant Name.
func (Compressor) Name() string { return Name }

// Compress always fails.
func (Compressor) Compress(io.Writer) (io.WriteCloser, error) {
	return nil, fmt.Errorf("%w: %s is an encoding of responses only", errors.ErrUnsupported, Name)
}

// Decompress returns the decoded bytes of the one message in input. They are valid only if reading them ends with io.EOF.
func (Compressor) Decompress(input io.Reader) (io.Reader, error) {
	d, err := openDecoder(input)
	if err != nil {
		return nil, err
	}
	return d, nil
}
