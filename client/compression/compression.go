// Package compression lets gRPC clients receive Levee's compressed lists and watch events. Import it for its side effect:
//
//	import _ "levee.example/levee/client/compression"
//
// Every call of the process then names the encoding in its grpc-accept-encoding header. Servers that do not know it,
// such as etcd, ignore the name. The encoding is for responses only, so do not pass Name to grpc.UseCompressor.
package compression

import (
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/encoding"
)

// Name identifies the encoding in gRPC headers. docs/formats/compression.md specifies it.
const Name = "levee-masked-minlz"

func init() { encoding.RegisterCompressor(compressor{}) }

type compressor struct{}

func (compressor) Name() string { return Name }

func (compressor) Compress(io.Writer) (io.WriteCloser, error) {
	return nil, fmt.Errorf("%w: %s is an encoding of responses only", errors.ErrUnsupported, Name)
}

func (compressor) Decompress(input io.Reader) (io.Reader, error) { return openDecoder(input) }
