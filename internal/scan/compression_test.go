package scan

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/minio/minlz"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/compress"
	"levee.example/levee/internal/mvcc/mvcctest"
)

const (
	compressionValueBytes = 1000
	compressionListBytes  = listKeyCount * compressionValueBytes
)

// newCompressionFixture stores values that start with randomBytes of incompressible data.
func newCompressionFixture(t *testing.T, randomBytes int, options fixtureOptions) *fixture {
	options.ChunkSizeBytes, options.BlockSizeBytes = 16<<10, 64<<10
	f, random := newFixture(t, options), rand.NewChaCha8([32]byte{})
	var operations []mvcctest.Operation
	for index := range listKeyCount {
		value := make([]byte, compressionValueBytes)
		_, _ = random.Read(value[:randomBytes])
		operations = append(operations, mvcctest.NewPut(formatKey(index), value))
	}
	f.Apply(operations...)
	return f
}

// readEncoded runs and verifies request, and returns its stream.
func (f *fixture) readEncoded(t *testing.T, encoding compress.Encoding, request *pb.RangeRequest, isStreamed bool) *fakeStream {
	stream := f.newEncodedStream(encoding)
	_, err := f.readAndVerify(stream, request, isStreamed)
	require.NoError(t, err)
	return stream
}

func TestListsAreCompressedWhenThatPays(t *testing.T) {
	fastPath := fixtureOptions{HasFastPaths: true}
	for name, testCase := range map[string]struct {
		encoding                             compress.Encoding
		randomBytes                          int
		options                              fixtureOptions
		isStreamCompressed, isPageCompressed bool
	}{
		"masked":                {compress.Masked, 100, fastPath, true, true},
		"gzip on a full link":   {compress.Gzip, 100, fixtureOptions{}, true, true},
		"gzip on an idle link":  {compress.Gzip, 100, fastPath, false, false},
		"nothing accepted":      {compress.Identity, 100, fixtureOptions{}, false, false},
		"incompressible":        {compress.Masked, compressionValueBytes, fixtureOptions{}, false, false},
		"page exceeds its pool": {compress.Masked, 100, fixtureOptions{ResponsePoolBytes: 48 << 10}, true, false},
	} {
		f := newCompressionFixture(t, testCase.randomBytes, testCase.options)
		for isStreamed, isCompressed := range map[bool]bool{true: testCase.isStreamCompressed, false: testCase.isPageCompressed} {
			if stream := f.readEncoded(t, testCase.encoding, newListRequest(), isStreamed); isCompressed {
				require.Less(t, len(bytes.Join(stream.messages, nil)), compressionListBytes/5, "%s, isStreamed=%t", name, isStreamed)
			} else {
				require.Empty(t, stream.compressedIndexes, "%s, isStreamed=%t", name, isStreamed)
			}
		}
	}
}

func TestFilteredStreamIsCompressed(t *testing.T) {
	request := newListRequest()
	request.MinModRevision = 1
	stream := newCompressionFixture(t, 100, fixtureOptions{}).readEncoded(t, compress.Masked, request, true)
	require.Less(t, len(bytes.Join(stream.messages, nil)), compressionListBytes/5)
}

func TestCompressedBlocksStayCachedAndServeOtherEncodings(t *testing.T) {
	f := newCompressionFixture(t, 100, fixtureOptions{CacheSizeBytes: 3 * compressionListBytes / 4})
	f.readEncoded(t, compress.Masked, newListRequest(), true)
	readBytes := testutil.ToFloat64(f.scanner.metrics.readBytes)
	f.deleteKeys(100, 101)
	f.readEncoded(t, compress.Masked, newListRequest(), true)
	f.readEncoded(t, compress.Identity, &pb.RangeRequest{Key: formatKey(90), RangeEnd: formatKey(120)}, true)
	require.Equal(t, readBytes, testutil.ToFloat64(f.scanner.metrics.readBytes))
}

func TestMaskedBlocksHoldOnlyRequestedKeys(t *testing.T) {
	const first, end, literalType, blockType = 105, 295, 0, 1
	f := newCompressionFixture(t, 100, fixtureOptions{})
	f.readEncoded(t, compress.Masked, newListRequest(), true)
	var blocks []byte
	message := f.readEncoded(t, compress.Masked, &pb.RangeRequest{Key: formatKey(first), RangeEnd: formatKey(end)}, false).messages[0]
	readInteger := func() uint64 {
		value, sizeBytes := binary.Uvarint(message)
		message = message[sizeBytes:]
		return value
	}
	for readInteger(); len(message) > 0; {
		switch operation := readInteger(); operation & 3 {
		case blockType:
			decoded, err := minlz.Decode(nil, message[:operation>>2])
			require.NoError(t, err)
			blocks = append(blocks, decoded...)
			fallthrough
		case literalType:
			message = message[operation>>2:]
		default:
			readInteger()
		}
	}
	for index, isExpected := range map[int]bool{first - 1: false, (first + end) / 2: true, end: false} {
		require.Equal(t, isExpected, bytes.Contains(blocks, formatKey(index)), "key %d", index)
	}
}
