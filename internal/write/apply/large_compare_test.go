package apply

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestOneRangeCompareOfATxnWithWritesHasABoundedCost(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "apply has visited every key of the range", func(t *testing.T) {
		// Each key of a numberedView costs 1 KiB.
		const keyCount = 4 * maxCompareCostBytes >> 10
		e := evaluator{state: &numberedView{keyCount: keyCount}, writer: new(mvcc.Writer)}
		// A rejection would also bound the cost.
		_, _ = e.evaluateCompare(&compare{key: []byte{0}, rangeEnd: []byte{0}, target: pb.Compare_VERSION, result: pb.Compare_LESS, number: keyCount})
		require.Less(t, e.compareCostBytes, int64(keyCount<<10), "apply has visited every key of the range")
	})
}
