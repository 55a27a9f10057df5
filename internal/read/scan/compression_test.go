package scan

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/minio/minlz"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const (
	// scratchPoolBytes lets all workers compress at once.
	scratchPoolBytes      = 16 << 20
	compressionValueBytes = 1000
	compressionListBytes  = listKeyCount * compressionValueBytes
)

// newCompressionFixture stores values that start with randomBytes of incompressible data.
func newCompressionFixture(t *testing.T, randomBytes int, options fixtureOptions) *fixture {
	options.ChunkSizeBytes, options.BlockSizeBytes, options.SortPoolBytes = 16<<10, 64<<10, scratchPoolBytes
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

func TestNothingIsCompressedWithoutScratchMemory(t *testing.T) {
	for _, encoding := range []compress.Encoding{compress.Masked, compress.Gzip} {
		f := newCompressionFixture(t, 100, fixtureOptions{})
		reservation, _ := f.scanner.sortPool.TryReserve(1, scratchPoolBytes-int64(compress.GetScratchBytes(encoding, 0)))
		t.Cleanup(reservation.Release)
		// A filter selects the encoder instead of the cache.
		for minModRevision := range int64(2) {
			request := newListRequest()
			request.MinModRevision = minModRevision
			require.Empty(t, f.readEncoded(t, encoding, request, true).compressedIndexes, "%s, minModRevision=%d", encoding, minModRevision)
		}
	}
}

func TestCompressedPageWaitsForASlotWithoutMemory(t *testing.T) {
	t.Parallel()
	f := newCompressionFixture(t, 100, fixtureOptions{MaxListCount: 1})
	f.scanner.longListBytes = compressionListBytes / 2
	reservation, _ := f.responsePool.TryReserve(0, f.responsePool.GetLimitBytes())
	result := make(chan error)
	go func() {
		_, err := f.readAndVerify(f.newEncodedStream(compress.Masked), newListRequest(), false)
		result <- err
	}()
	require.Eventually(t, f.responsePool.HasWaiters, time.Minute, time.Millisecond)
	// The page releases its slot after blockedTimeout.
	releaseSlot := occupySlot(t, f.scanner.longLists)
	reservation.Release()
	require.Eventually(t, func() bool { return testutil.ToFloat64(f.scanner.metrics.queuedLists) == 1 }, time.Minute, time.Millisecond)
	heldBytes := f.responsePool.GetUsedBytes()
	releaseSlot()
	require.NoError(t, <-result)
	require.Zero(t, heldBytes)
}

// Every other entry of the block belongs to another revision, so each key-value is one run.
func TestPieceOfManyRunsHoldsOnlyChargedMemory(t *testing.T) {
	const entryBytes, capacityBytes, pieceCount = 16, maxBlockEntryCount * 16, 200
	var buffers bufferPool
	source := &block{pageSizeBytes: capacityBytes / pagesPerChunk}
	for index := range maxBlockEntryCount {
		source.keys = binary.BigEndian.AppendUint16(source.keys, uint16(index))
		source.entries = append(source.entries, entry{
			keyEnd: uint32(len(source.keys)), dataEnd: uint32((index + 1) * entryBytes), firstPointIndex: uint16(index % 2), lastPointIndex: uint16(index % 2),
		})
	}
	source.allocatePages(&buffers)
	masked := &segment{end: maxBlockEntryCount, compressed: compress.Compress(compress.Masked, source.getSlices(0, maxBlockEntryCount), compress.StoreOnHeap)}
	selected := entrySpan{end: maxBlockEntryCount}
	measureHeapBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f := newFixture(t, fixtureOptions{})
	for name, fillPiece := range map[string]func(*piece){
		"pages":           func(output *piece) { source.appendPages(output, selected) },
		"masked segment":  func(output *piece) { source.appendSegment(output, masked, selected, true, &buffers) },
		"decoded segment": func(output *piece) { source.appendSegment(output, masked, selected, false, &buffers) },
	} {
		stream, chargedBytes, startBytes := f.newBlockedStream(), 0, measureHeapBytes()
		for range pieceCount {
			output := newPiece(stream, compress.Masked, capacityBytes)
			fillPiece(output)
			require.Positive(t, output.pairCount, name)
			require.LessOrEqual(t, output.heldBytes, capacityBytes, name)
			chargedBytes += output.heldBytes
			require.NoError(t, f.scanner.NewResponse(stream, nil).writeMessage(compress.Masked, output))
		}
		assert.Less(t, measureHeapBytes()-startBytes, chargedBytes*11/10, name)
		runtime.KeepAlive(stream)
	}
}

func TestListOfManyRunsEqualsModel(t *testing.T) {
	for _, encoding := range []compress.Encoding{compress.Identity, compress.Masked, compress.Gzip} {
		const keyCount, maxValueBytes = 2000, 8
		f := newFixture(t, fixtureOptions{ChunkSizeBytes: 8 << 10, BlockSizeBytes: 32 << 10, SortPoolBytes: scratchPoolBytes})
		random := rand.New(rand.NewPCG(1, 1))
		f.putKeys(random, 0, keyCount, maxValueBytes)
		// The hint of this page adds its revision to the blocks of the next lists.
		f.readEncoded(t, encoding, &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount), Limit: 400}, false)
		f.putKeys(random, 0, keyCount, maxValueBytes)
		for _, isStreamed := range []bool{true, false} {
			f.readEncoded(t, encoding, &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount)}, isStreamed)
			f.readEncoded(t, encoding, &pb.RangeRequest{Key: formatKey(777), RangeEnd: formatKey(1777)}, isStreamed)
		}
	}
}
