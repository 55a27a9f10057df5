package apply_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

func newPuts(count int) (puts []*pb.RequestOp) {
	for index := range count {
		puts = append(puts, applytest.NewPut(fmt.Sprint(index), ""))
	}
	return puts
}

func TestValidateTxn(t *testing.T) {
	key := []byte("k")
	eitherBranch := &pb.TxnRequest{Success: []*pb.RequestOp{applytest.NewPut("a", ""), applytest.NewDelete("b", "")}, Failure: []*pb.RequestOp{applytest.NewPut("a", ""), applytest.NewPut("b", "")}}
	for name, test := range map[string]struct {
		request  *pb.TxnRequest
		expected error
	}{
		"empty":                      {applytest.NewTxn(), nil},
		"empty operation":            {applytest.NewTxn(&pb.RequestOp{}), rpctypes.ErrGRPCKeyNotFound},
		"empty compare key":          {&pb.TxnRequest{Compare: []*pb.Compare{{}}}, rpctypes.ErrGRPCEmptyKey},
		"empty key in failure":       {&pb.TxnRequest{Failure: []*pb.RequestOp{applytest.NewDelete("", "z")}}, rpctypes.ErrGRPCEmptyKey},
		"sort target":                {applytest.NewTxn(applytest.WrapRange(&pb.RangeRequest{Key: key, SortTarget: 5})), rpctypes.ErrGRPCInvalidSortOption},
		"ignored value":              {applytest.NewTxn(applytest.WrapPut(&pb.PutRequest{Key: key, Value: key, IgnoreValue: true})), rpctypes.ErrGRPCValueProvided},
		"ignored lease":              {applytest.NewTxn(applytest.WrapPut(&pb.PutRequest{Key: key, Lease: 1, IgnoreLease: true})), rpctypes.ErrGRPCLeaseProvided},
		"at the limit":               {applytest.NewTxn(newPuts(128)...), nil},
		"above the limit":            {applytest.NewTxn(newPuts(129)...), rpctypes.ErrGRPCTooManyOps},
		"nested at the limit":        {applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(newPuts(127)...))), nil},
		"nested above the limit":     {applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(newPuts(128)...))), rpctypes.ErrGRPCTooManyOps},
		"two puts":                   {applytest.NewTxn(applytest.NewPut("a", ""), applytest.NewPut("b", ""), applytest.NewPut("a", "")), rpctypes.ErrGRPCDuplicateKey},
		"put before delete":          {applytest.NewTxn(applytest.NewPut("b", ""), applytest.NewDelete("a", "c")), rpctypes.ErrGRPCDuplicateKey},
		"put at range end":           {applytest.NewTxn(applytest.NewDelete("a", "c"), applytest.NewPut("c", "")), nil},
		"overlapping deletes":        {applytest.NewTxn(applytest.NewDelete("a", "c"), applytest.NewDelete("b", "")), nil},
		"put in the wider delete":    {applytest.NewTxn(applytest.NewDelete("a", "z"), applytest.NewDelete("b", "c"), applytest.NewPut("d", "")), rpctypes.ErrGRPCDuplicateKey},
		"unbounded delete":           {applytest.NewTxn(applytest.NewDelete("a", "\x00"), applytest.NewPut("b", "")), nil},
		"exclusive branches":         {applytest.NewTxn(applytest.WrapTxn(eitherBranch), applytest.NewPut("c", "")), nil},
		"put in two nested Txns":     {applytest.NewTxn(applytest.WrapTxn(eitherBranch), applytest.WrapTxn(applytest.NewTxn(applytest.NewPut("a", "")))), rpctypes.ErrGRPCDuplicateKey},
		"delete in an earlier Txn":   {applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(applytest.NewDelete("a", ""))), applytest.WrapTxn(applytest.NewTxn(applytest.NewPut("a", "")))), rpctypes.ErrGRPCDuplicateKey},
		"delete in a later Txn":      {applytest.NewTxn(applytest.WrapTxn(applytest.NewTxn(applytest.NewPut("a", ""))), applytest.WrapTxn(applytest.NewTxn(applytest.NewDelete("a", "")))), nil},
		"own put with nested delete": {applytest.NewTxn(applytest.NewPut("a", ""), applytest.WrapTxn(applytest.NewTxn(applytest.NewDelete("a", "")))), rpctypes.ErrGRPCDuplicateKey},
	} {
		require.Equal(t, test.expected, apply.ValidateTxn(test.request, applytest.MaxOperationCount), name)
	}
}
