package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// BenchmarkLoadBlock reads from an in-memory file system. The blocks exceed the CPU's caches, as those of a member do.
func BenchmarkLoadBlock(b *testing.B) {
	const keyCount, blockCount = 100_000, 200
	store, random := mvcctest.New(b, mvcctest.Options{}), rand.New(rand.NewPCG(1, 0))
	words := make([]byte, 512)
	for start := 0; start < keyCount; start += 100 {
		var operations []mvcctest.Operation
		for index := range 100 {
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(words)
			var value []byte
			for range 1 + random.IntN(500) {
				value = append(value, words[12*random.IntN(40):][:12]...)
			}
			operations = append(operations, mvcctest.NewPut(formatKey(start+index), value))
		}
		store.Apply(operations...)
	}
	store.Flush()
	revision, _ := store.Store.GetRevisions()
	scanner, builder := &Scanner{store: store.Store, maxCachedValueBytes: maxBlockSizeBytes}, &blockBuilder{}
	var retained [blockCount]*block
	var remaining mvcc.KeyRange
	b.SetBytes(maxBlockSizeBytes)
	for index := 0; b.Loop(); index++ {
		planned, err := builder.planBlock(scanner, remaining, []mvcc.Sequence{mvcc.AtRevision(revision)}, maxBlockSizeBytes, maxChunkSizeBytes/pagesPerChunk)
		require.NoError(b, err)
		_, err = builder.fillBlock(scanner, planned.addReference(), nil, encodingSet{compress.Identity: true})
		require.NoError(b, err)
		retained[index%blockCount].removeReference()
		retained[index%blockCount], remaining.Start = planned, planned.keyRange.End
	}
}
