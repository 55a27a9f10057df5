package apply

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const maxTestOperationCount = 128

func wrapPut(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func wrapRange(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func wrapTxn(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

func newPut(key, value string) *pb.RequestOp {
	return wrapPut(&pb.PutRequest{Key: []byte(key), Value: []byte(value)})
}

func newRange(key string, revision int64) *pb.RequestOp {
	return wrapRange(&pb.RangeRequest{Key: []byte(key), Revision: revision})
}

func newDelete(key, rangeEnd string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}}}
}

func newTxn(success ...*pb.RequestOp) *pb.TxnRequest { return &pb.TxnRequest{Success: success} }

func newPuts(count int) (puts []*pb.RequestOp) {
	for index := range count {
		puts = append(puts, newPut(fmt.Sprint(index), ""))
	}
	return puts
}

func TestValidateTxn(t *testing.T) {
	key := []byte("k")
	eitherBranch := &pb.TxnRequest{Success: []*pb.RequestOp{newPut("a", ""), newDelete("b", "")}, Failure: []*pb.RequestOp{newPut("a", ""), newPut("b", "")}}
	for name, test := range map[string]struct {
		request  *pb.TxnRequest
		expected error
	}{
		"empty":                      {newTxn(), nil},
		"empty operation":            {newTxn(&pb.RequestOp{}), rpctypes.ErrGRPCKeyNotFound},
		"empty compare key":          {&pb.TxnRequest{Compare: []*pb.Compare{{}}}, rpctypes.ErrGRPCEmptyKey},
		"empty key in failure":       {&pb.TxnRequest{Failure: []*pb.RequestOp{newDelete("", "z")}}, rpctypes.ErrGRPCEmptyKey},
		"sort target":                {newTxn(wrapRange(&pb.RangeRequest{Key: key, SortTarget: 5})), rpctypes.ErrGRPCInvalidSortOption},
		"ignored value":              {newTxn(wrapPut(&pb.PutRequest{Key: key, Value: key, IgnoreValue: true})), rpctypes.ErrGRPCValueProvided},
		"ignored lease":              {newTxn(wrapPut(&pb.PutRequest{Key: key, Lease: 1, IgnoreLease: true})), rpctypes.ErrGRPCLeaseProvided},
		"at the limit":               {newTxn(newPuts(128)...), nil},
		"above the limit":            {newTxn(newPuts(129)...), rpctypes.ErrGRPCTooManyOps},
		"nested at the limit":        {newTxn(wrapTxn(newTxn(newPuts(127)...))), nil},
		"nested above the limit":     {newTxn(wrapTxn(newTxn(newPuts(128)...))), rpctypes.ErrGRPCTooManyOps},
		"two puts":                   {newTxn(newPut("a", ""), newPut("b", ""), newPut("a", "")), rpctypes.ErrGRPCDuplicateKey},
		"put before delete":          {newTxn(newPut("b", ""), newDelete("a", "c")), rpctypes.ErrGRPCDuplicateKey},
		"put at range end":           {newTxn(newDelete("a", "c"), newPut("c", "")), nil},
		"overlapping deletes":        {newTxn(newDelete("a", "c"), newDelete("b", "")), nil},
		"put in the wider delete":    {newTxn(newDelete("a", "z"), newDelete("b", "c"), newPut("d", "")), rpctypes.ErrGRPCDuplicateKey},
		"unbounded delete":           {newTxn(newDelete("a", "\x00"), newPut("b", "")), nil},
		"exclusive branches":         {newTxn(wrapTxn(eitherBranch), newPut("c", "")), nil},
		"put in two nested Txns":     {newTxn(wrapTxn(eitherBranch), wrapTxn(newTxn(newPut("a", "")))), rpctypes.ErrGRPCDuplicateKey},
		"delete in an earlier Txn":   {newTxn(wrapTxn(newTxn(newDelete("a", ""))), wrapTxn(newTxn(newPut("a", "")))), rpctypes.ErrGRPCDuplicateKey},
		"delete in a later Txn":      {newTxn(wrapTxn(newTxn(newPut("a", ""))), wrapTxn(newTxn(newDelete("a", "")))), nil},
		"own put with nested delete": {newTxn(newPut("a", ""), wrapTxn(newTxn(newDelete("a", "")))), rpctypes.ErrGRPCDuplicateKey},
	} {
		require.Equal(t, test.expected, ValidateTxn(test.request, maxTestOperationCount), name)
	}
}
