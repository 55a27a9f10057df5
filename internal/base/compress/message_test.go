package compress

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	grpcencoding "google.golang.org/grpc/encoding"

	_ "levee.example/levee/client/compression"
)

// newText returns compressible bytes.
func newText(random *rand.Rand, sizeBytes int) []byte {
	words := []string{"namespace ", "container ", "/registry/pods/", "status: Running "}
	text := make([]byte, 0, sizeBytes+16)
	for len(text) < sizeBytes {
		text = append(text, words[random.IntN(len(words))]...)
	}
	return text[:sizeBytes]
}

func storeInPages(compressed []byte) [][]byte {
	return slices.Collect(slices.Chunk(bytes.Clone(compressed), 1000))
}

// decodeMessage requires that a Gzip message is one member, because gRPC's C core accepts no more.
func decodeMessage(t *testing.T, encoding Encoding, encoded []byte) []byte {
	input := bytes.NewReader(encoded)
	var output io.Reader
	if encoding == Gzip {
		member, err := gzip.NewReader(input)
		require.NoError(t, err)
		member.Multistream(false)
		output = member
	} else {
		var err error
		output, err = grpcencoding.GetCompressor(Masked.String()).Decompress(input)
		require.NoError(t, err)
	}
	decoded, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Zero(t, input.Len())
	return decoded
}

func TestRandomMessagesDecodeToTheirParts(t *testing.T) {
	for seed := range uint64(200) {
		random, encoding := rand.New(rand.NewPCG(seed, 0)), []Encoding{Masked, Gzip}[seed%2]
		var inputs [][]byte
		var segments []*Segment
		for range 2 {
			input := newText(random, 500+random.IntN(100_000))
			inputs, segments = append(inputs, input), append(segments, Compress(encoding, slices.Collect(slices.Chunk(input, 30_000)), storeInPages))
		}
		prefix := newText(random, random.IntN(1<<random.IntN(18)))
		message, expected := NewMessage(encoding), bytes.Clone(prefix)
		for range random.IntN(8) {
			switch index, kind := random.IntN(2), random.IntN(3); {
			case kind == 0:
				literal := newText(random, random.IntN(1<<random.IntN(18)))
				message.AppendLiteral(literal)
				expected = append(expected, literal...)
			case kind == 1 || encoding == Gzip:
				message.AppendSegment(segments[index])
				expected = append(expected, inputs[index]...)
			default:
				for start := random.IntN(len(inputs[index])); start < len(inputs[index]) && random.IntN(8) > 0; {
					end := min(start+1+random.IntN(5000), len(inputs[index]))
					message.AppendRange(segments[index], start, end)
					expected, start = append(expected, inputs[index][start:end]...), end+random.IntN(2)*random.IntN(5000)
				}
			}
		}
		require.Equal(t, len(expected)-len(prefix), message.GetDecodedBytes(), "seed=%d", seed)
		buffers, sizeBytes := message.Finish(prefix)
		encoded := bytes.Join(buffers, nil)
		require.Len(t, encoded, sizeBytes, "seed=%d", seed)
		require.True(t, bytes.Equal(expected, decodeMessage(t, encoding, encoded)), "seed=%d", seed)
	}
}

func TestAscendingRangesSendTheirSegmentOnce(t *testing.T) {
	segment := Compress(Masked, [][]byte{newText(rand.New(rand.NewPCG(1, 0)), 100_000)}, StoreOnHeap)
	message := NewMessage(Masked)
	for start := 0; start < 50_000; start += 100 {
		message.AppendRange(segment, start, start+100)
	}
	message.AppendLiteral([]byte("x"))
	message.AppendRange(segment, 60_000, 70_000)
	_, sizeBytes := message.Finish(nil)
	require.Less(t, sizeBytes, segment.EncodedBytes+20)
}

func TestIncompressibleAndOversizedInputsHaveNoSegment(t *testing.T) {
	noise := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, encoding := range []Encoding{Masked, Gzip} {
		for _, input := range [][]byte{nil, []byte("x"), noise, make([]byte, 8<<20+1)} {
			require.Nil(t, Compress(encoding, [][]byte{input}, StoreOnHeap), "%s, %d bytes", encoding, len(input))
		}
	}
}

func TestScratchBytesCoverTheAllocations(t *testing.T) {
	text := newText(rand.New(rand.NewPCG(1, 0)), 128<<10)
	for _, encoding := range []Encoding{Masked, Gzip} {
		// Two collections empty the pools.
		runtime.GC()
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Compress(encoding, [][]byte{text, text}, func([]byte) [][]byte { return nil })
		runtime.ReadMemStats(&after)
		require.LessOrEqual(t, int(after.TotalAlloc-before.TotalAlloc), GetScratchBytes(encoding, 2*len(text)), encoding)
	}
}
