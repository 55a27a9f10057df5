// Package compress assembles compressed gRPC messages from segments that many
// responses share. docs/internals/formats/compression.md specifies both encodings.
package compress

import (
	"bytes"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/minio/minlz"
)

// Encoding is a value of the grpc-encoding header.
type Encoding uint8

// The encodings of a response.
const (
	Identity Encoding = iota
	// Masked can send any ascending byte ranges of a segment.
	Masked
	// Gzip can send only whole segments.
	Gzip
)

// String returns the encoding's name in gRPC headers.
func (e Encoding) String() string {
	return [...]string{Identity: "identity", Masked: "levee-masked-minlz", Gzip: "gzip"}[e]
}

const (
	// A segment must be smaller than its input by at least 1/minSavingDivisor.
	minSavingDivisor = 8
	// The sizes of the encoders' tables.
	minlzStateBytes, deflateStateBytes = 160 << 10, 1200 << 10
)

// Segment is an immutable run of bytes in compressed form.
type Segment struct {
	// Data holds the compressed bytes, in memory that the caller of Compress owns.
	Data                       [][]byte
	EncodedBytes, DecodedBytes int
	encoding                   Encoding
	// checksum is the CRC-32 of the decoded bytes of a Gzip segment.
	checksum uint32
}

type compressor struct {
	input    []byte
	output   bytes.Buffer
	deflater *flate.Writer
}

var compressors = sync.Pool{New: func() any { return new(compressor) }}

// GetScratchBytes returns the memory that Compress uses, during the call, for inputBytes.
func GetScratchBytes(encoding Encoding, inputBytes int) int {
	if encoding == Gzip {
		return deflateStateBytes + 2*inputBytes
	}
	return minlzStateBytes + 2*inputBytes
}

// Compress compresses the concatenation of input with Masked or Gzip. store must copy its argument, and returns
// Segment.Data. The result is nil, and store is not called, if the input is incompressible or exceeds 8 MiB.
func Compress(encoding Encoding, input [][]byte, store func(compressed []byte) [][]byte) *Segment {
	var decodedBytes int
	for _, data := range input {
		decodedBytes += len(data)
	}
	if decodedBytes == 0 || decodedBytes > minlz.MaxBlockSize {
		return nil
	}
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	joined := c.joinInput(input, decodedBytes)
	// Grow could double the capacity, beyond GetScratchBytes.
	if c.output.Reset(); c.output.Cap() < minlz.MaxEncodedLen(decodedBytes) {
		c.output = *bytes.NewBuffer(make([]byte, 0, minlz.MaxEncodedLen(decodedBytes)))
	}
	var compressed []byte
	var checksum uint32
	if encoding == Gzip {
		compressed, checksum = c.deflate(joined), crc32.ChecksumIEEE(joined)
	} else {
		compressed = minlz.TryEncode(c.output.AvailableBuffer(), joined, minlz.LevelFastest)
	}
	if compressed == nil || len(compressed) > decodedBytes-decodedBytes/minSavingDivisor {
		return nil
	}
	return &Segment{Data: store(compressed), EncodedBytes: len(compressed), DecodedBytes: decodedBytes, encoding: encoding, checksum: checksum}
}

// StoreOnHeap is a store function for Compress that allocates one slice.
func StoreOnHeap(compressed []byte) [][]byte { return [][]byte{bytes.Clone(compressed)} }

// StoreIn returns a store function for Compress that overwrites buffer, which may be the input and must be as long.
func StoreIn(buffer []byte) func(compressed []byte) [][]byte {
	return func(compressed []byte) [][]byte { return [][]byte{buffer[:copy(buffer, compressed)]} }
}

func (c *compressor) joinInput(input [][]byte, sizeBytes int) []byte {
	if len(input) == 1 {
		return input[0]
	}
	if cap(c.input) < sizeBytes {
		c.input = make([]byte, 0, sizeBytes)
	}
	joined := c.input
	for _, data := range input {
		joined = append(joined, data...)
	}
	return joined
}

// deflate returns non-final blocks that end at a byte boundary and refer to no earlier data.
// It cannot fail: the level is valid, and the destination is a bytes.Buffer.
func (c *compressor) deflate(input []byte) []byte {
	if c.deflater == nil {
		c.deflater, _ = flate.NewWriter(nil, flate.DefaultCompression)
	}
	c.deflater.Reset(&c.output)
	_, _ = c.deflater.Write(input)
	_ = c.deflater.Flush()
	return c.output.Bytes()
}
