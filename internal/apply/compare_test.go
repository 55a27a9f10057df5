package apply

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestCompareCostLimitsOnlyTxnsWithWrites(t *testing.T) {
	m := newTestMember(t)
	newPut := func(key string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("value")}}}}
	}
	const keyCount, keyBytes = 500, 4 << 10
	for index := range keyCount {
		m.runTxn(&pb.TxnRequest{Success: newPut(fmt.Sprintf("k%03d%s", index, strings.Repeat("-", keyBytes-4)))})
	}
	for target, costBytesPerKey := range map[pb.Compare_CompareTarget]int{
		pb.Compare_MOD:   keyBytes + versionOverheadBytes,
		pb.Compare_VALUE: keyBytes + versionOverheadBytes + valueReadOverheadBytes + len("value"),
	} {
		allowedCount := maxCompareCostBytes / (keyCount * costBytesPerKey)
		executeTxn := func(compareCount int, operations []*pb.RequestOp) error {
			compare := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Target: target, Result: pb.Compare_GREATER}
			result, err := m.ExecuteTxn(t.Context(), 0, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, compareCount), Success: operations})
			if err == nil {
				require.True(t, result.Succeeded)
				result.Release()
			}
			return err
		}
		before := m.formatCurrentState()
		require.ErrorIs(t, executeTxn(allowedCount+2, newPut("result")), ErrComparesTooExpensive)
		require.Equal(t, before, m.formatCurrentState())
		require.NoError(t, executeTxn(allowedCount, newPut("result")))
		require.NoError(t, executeTxn(allowedCount+2, nil))
	}
}
