package scan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestPiecesExceedAChunkOnlyWithSpareMemory(t *testing.T) {
	const chunkBytes, keyCount, maxPrefixBytes = 16 << 10, 1000, 64
	for _, test := range []struct {
		name               string
		hasSpareMemory     bool
		responsePoolBytes  int64
		expectedChunkCount int
	}{
		{"spare memory", true, 8 << 20, chunksPerLargePiece},
		{"no spare memory", false, 8 << 20, 1},
		{"the pool refuses a large piece", true, 3 * chunkBytes, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{ChunkSizeBytes: chunkBytes, ResponsePoolBytes: test.responsePoolBytes, HasSpareMemory: func() bool { return test.hasSpareMemory }})
			f.putKeys(rand.New(rand.NewPCG(1, 1)), 0, keyCount, 1<<10)
			stream := f.newStream()
			_, err := f.readAndVerify(stream, &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount)}, true)
			require.NoError(t, err)
			require.LessOrEqual(t, stream.messageSizes[0], chunkBytes+maxPrefixBytes)
			largestBytes := slices.Max(stream.messageSizes)
			require.Greater(t, largestBytes, (test.expectedChunkCount-1)*chunkBytes)
			require.LessOrEqual(t, largestBytes, test.expectedChunkCount*chunkBytes+maxPrefixBytes)
		})
	}
}
