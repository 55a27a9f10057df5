package load

import (
	"bytes"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func newWriteCall(request *pb.TxnRequest, description string, definedErrors ...string) *randomCall {
	call := newRandomCall(pb.KV_Txn_FullMethodName, request, definedErrors...)
	call.isWrite, call.description = true, fmt.Sprintf("%d %s", len(request.Success), description)
	return call
}

// drawDistinctPuts returns Puts of up to maxCount mutable keys, which are adjacent or spread over the table.
func (g callGenerator) drawDistinctPuts(maxCount int) (puts []*pb.PutRequest) {
	keyCount := g.mutable.keyCount
	putCount, first := g.options.drawSize(min(maxCount, keyCount)), g.keys.IntN(keyCount)
	stride := g.options.drawSize(keyCount / putCount)
	for index := range putCount {
		puts = append(puts, g.newPutRequest(g.mutable.getRow((first+index*stride)%keyCount)))
	}
	return puts
}

func (g callGenerator) drawMutablePuts() *randomCall {
	request := &pb.TxnRequest{}
	for _, put := range g.drawDistinctPuts(min(maxTxnOperationCount, maxValueBytes/g.mutable.getRowSizeBytes())) {
		request.Success = append(request.Success, newPutOperation(put))
	}
	return newWriteCall(request, "Puts")
}

// drawIgnoredValuePuts returns a Txn that gives each of its keys that exists a new version with the same value.
func (g callGenerator) drawIgnoredValuePuts() *randomCall {
	request := &pb.TxnRequest{}
	for _, put := range g.drawDistinctPuts(maxTxnOperationCount / 2) {
		put.Value, put.IgnoreValue = nil, true
		request.Success = append(request.Success, newTxnOperation(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: put.Key, Result: pb.Compare_GREATER, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
			Success: []*pb.RequestOp{newPutOperation(put)},
		}))
	}
	return newWriteCall(request, "Puts with ignore_value")
}

// drawSlowWrite returns a Txn whose compare occupies apply.
func (g callGenerator) drawSlowWrite() *randomCall {
	key, rangeEnd, _ := g.drawKeyRange()
	return newWriteCall(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, RangeEnd: rangeEnd, Result: pb.Compare_NOT_EQUAL, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: key}}},
		Success: []*pb.RequestOp{newPutOperation(&pb.PutRequest{Key: g.drawPut().Key})},
	}, "Put after a compare of values", "read too many keys or values")
}

func (g callGenerator) drawValueSort() *randomCall {
	key, rangeEnd, rows := g.drawKeyRange()
	request := &pb.RangeRequest{
		Key: key, RangeEnd: rangeEnd, KeysOnly: g.options.drawOneIn(2), Limit: int64(g.options.drawSize(len(rows)+1) - 1),
		SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_SortOrder(1 + g.options.IntN(2)),
	}
	return g.newListCall(g.drawListMethod(), expectedRange{request, len(rows), sync.OnceValues(func() ([]row, bool) { return g.selectRows(rows, request) })})
}

// drawMutableList returns a list of keys that are being written. Only its bounds and its values can be verified.
func (g callGenerator) drawMutableList() *randomCall {
	method, request, first := g.drawListMethod(), g.drawRange().request, g.keys.IntN(g.mutable.keyCount)
	rowCount := g.options.drawSize(g.mutable.keyCount)
	request.Key, request.RangeEnd, request.Revision = g.formatKey(g.mutable.getRow(first)), g.formatKey(g.mutable.getRow(first+rowCount)), 0
	call := newRandomCall(method.name, request, "response is too large")
	call.description = fmt.Sprintf("mutable, up to %v", expectedRange{request: request, rowCount: rowCount})
	call.verifyResponse = func(reader *messageReader) (func() error, error) {
		parser := &listParser{addKeyValue: func(keyValue *mvccpb.KeyValue) error {
			if bytes.Compare(keyValue.Key, request.Key) < 0 || bytes.Compare(keyValue.Key, request.RangeEnd) >= 0 {
				return newWrongAnswer("key %.60q is outside the range", keyValue.Key)
			}
			return g.verifyMutableValue(keyValue)
		}}
		return func() error { return nil }, parser.parseMessages(reader, method)
	}
	return call
}
