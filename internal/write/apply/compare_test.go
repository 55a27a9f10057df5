package apply_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

func TestCompareCostLimitsOnlyTxnsWithWrites(t *testing.T) {
	m := applytest.NewMember(t)
	newPutBranch := func(key string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("value")}}}}
	}
	const keyCount, keyBytes = 500, 4 << 10
	for index := range keyCount {
		m.RunTxn(&pb.TxnRequest{Success: newPutBranch(fmt.Sprintf("k%03d%s", index, strings.Repeat("-", keyBytes-4)))})
	}
	for target, costBytesPerKey := range map[pb.Compare_CompareTarget]int{
		pb.Compare_MOD:   keyBytes + apply.VersionOverheadBytes,
		pb.Compare_VALUE: keyBytes + apply.VersionOverheadBytes + apply.ValueReadOverheadBytes + len("value"),
	} {
		allowedCount := apply.MaxCompareCostBytes / (keyCount * costBytesPerKey)
		executeTxn := func(compareCount int, operations []*pb.RequestOp) error {
			compare := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Target: target, Result: pb.Compare_GREATER}
			result, err := m.ExecuteTxn(t.Context(), 0, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, compareCount), Success: operations})
			if err == nil {
				require.True(t, result.Succeeded)
				result.Release()
			}
			return err
		}
		before := m.FormatCurrentState()
		require.ErrorIs(t, executeTxn(allowedCount+2, newPutBranch("result")), apply.ErrComparesTooExpensive)
		require.Equal(t, before, m.FormatCurrentState())
		require.NoError(t, executeTxn(allowedCount, newPutBranch("result")))
		require.NoError(t, executeTxn(allowedCount+2, nil))
	}
}
