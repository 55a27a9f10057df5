package apply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// walkedView hides the summaries of a Writer, so a compare walks its range as in release 0.5.0.
type walkedView struct{ *mvcc.Writer }

func TestRangeCompareHasTheResultAndTheCostOfAWalk(t *testing.T) {
	t.Parallel()
	const keyCount = 4000
	f, random := mvcctest.New(t, mvcctest.Options{}), rand.New(rand.NewPCG(1, 1))
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%04d%*s", number, number%7, "") }
	f.UpgradeFormat()
	var puts []mvcctest.Operation
	for number := range keyCount {
		puts = append(puts, mvcctest.NewPut(formatKey(number), nil))
	}
	f.Apply(puts...)
	f.Flush()
	provenCount := 0
	for step := range 12 {
		key := formatKey(random.IntN(keyCount))
		revision := f.Apply([]mvcctest.Operation{mvcctest.NewPut(key, nil), mvcctest.NewDelete(key), {Key: key, Lease: 2}, mvcctest.NewPut(append(key, 0), nil)}[step%4])
		if step%5 == 4 {
			f.Flush()
		}
		applied, writer := f.Store.GetAppliedState(), f.Store.BeginWrite()
		defer writer.Abort()
		for range 25 {
			first := random.IntN(keyCount)
			c := &compare{
				key: formatKey(first), rangeEnd: [][]byte{{0}, formatKey(first + random.IntN(keyCount))}[random.IntN(2)], number: []int64{0, 1, 2, int64(revision)}[random.IntN(4)],
				target: []pb.Compare_CompareTarget{pb.Compare_VERSION, pb.Compare_CREATE, pb.Compare_MOD, pb.Compare_LEASE}[random.IntN(4)], result: pb.Compare_CompareResult(random.IntN(4)),
			}
			walked, summarized := evaluator{state: walkedView{writer}, writer: writer}, evaluator{state: writer, writer: writer}
			expected, err := walked.evaluateCompare(c)
			require.NoError(t, err)
			actual, err := summarized.evaluateCompare(c)
			require.NoError(t, err)
			require.Equal(t, []any{expected, walked.compareCostBytes}, []any{actual, summarized.compareCostBytes}, "%+v", c)
			if isProven, _ := summarized.proveRangeCompare(c); isProven && walked.compareCostBytes > keyCount/2*versionOverheadBytes {
				provenCount++
			}
		}
		require.NoError(t, writer.Commit(applied))
	}
	require.Greater(t, provenCount, 10)
}
