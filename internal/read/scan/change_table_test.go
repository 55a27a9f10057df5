package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
)

func TestDifferencesAtManyRevisionsShareOneChangeTable(t *testing.T) {
	t.Parallel()
	const keyCount, roundCount, readerCount = 1500, 12, 4
	for name, cacheBytes := range map[string]int64{"the changes fit": 4 << 20, "only the newest fit": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, fixtureOptions{CacheSizeBytes: cacheBytes, ChunkSizeBytes: 1 << 10}), rand.New(rand.NewPCG(1, 0))
			revisions := []mvcc.Revision{f.putKeys(random, 0, keyCount, 40)}
			for round := range roundCount {
				for range 20 {
					// Half of the writes go to a few keys, which are deleted and created again.
					if index := random.IntN(pickOne(random, 8, keyCount)); random.IntN(4) == 0 {
						revisions = append(revisions, f.deleteKeys(index, index+2))
					} else {
						revisions = append(revisions, f.putKeys(random, index, index+1+random.IntN(2), 40))
					}
				}
				var readers errgroup.Group
				for range readerCount {
					keyRange := makeRange(0, keyCount)
					request := &pb.RangeRequest{MinModRevision: int64(revisions[0]) + 1}
					if round > 0 {
						keyRange = pickOne(random, keyRange, makeRange(random.IntN(6), keyCount-random.IntN(200)))
						request.Revision, request.MinModRevision = pickOne(random, 0, int64(pickOne(random, revisions...))), int64(pickOne(random, revisions...))+1
					}
					request.Key, request.RangeEnd = keyRange.Start, keyRange.End
					readers.Go(func() error {
						_, err := f.readAndVerify(f.newStream(), request, true)
						return err
					})
				}
				require.NoError(t, readers.Wait())
			}
			builtCount := testutil.ToFloat64(f.scanner.metrics.changeTablesBuilt)
			require.Equal(t, name == "the changes fit", builtCount == 1, "%g tables were built", builtCount)
			require.Positive(t, f.scanner.changes.setLimit(cacheBytes))
			require.LessOrEqual(t, f.scanner.changes.setLimit(cacheBytes), cacheBytes/changeCacheShare)
			require.Zero(t, f.scanner.changes.setLimit(0))
		})
	}
}
