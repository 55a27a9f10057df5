// Package compression lets gRPC clients receive Levee's compressed responses. Import it for its side effect:
//
//	import _ "levee.example/levee/client/compression"
//
// Every call of the process then names the encoding in its grpc-accept-encoding header. Servers that do not know it,
// such as etcd, ignore the name.
package compression

import (
	"google.golang.org/grpc/encoding"

	"levee.example/levee/client/compression/masked"
)

// Name identifies the encoding in gRPC headers. It is for responses only, so do not pass it to grpc.UseCompressor.
const Name = masked.Name

func init() { encoding.RegisterCompressor(masked.Compressor{}) }
