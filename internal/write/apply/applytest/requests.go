package applytest

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

const MaxOperationCount = 128

func WrapPut(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func WrapRange(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func WrapTxn(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

func NewPut(key, value string) *pb.RequestOp {
	return WrapPut(&pb.PutRequest{Key: []byte(key), Value: []byte(value)})
}

func NewRange(key string, revision int64) *pb.RequestOp {
	return WrapRange(&pb.RangeRequest{Key: []byte(key), Revision: revision})
}

func NewDelete(key, rangeEnd string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}}}
}

func NewTxn(success ...*pb.RequestOp) *pb.TxnRequest { return &pb.TxnRequest{Success: success} }

func NewLeasedPut(key string, id mvcc.LeaseID) *pb.RequestOp {
	return WrapPut(&pb.PutRequest{Key: []byte(key), Lease: int64(id)})
}

func NewModCompare(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func NewValueCompare(key, rangeEnd string, result pb.Compare_CompareResult, value string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), RangeEnd: []byte(rangeEnd), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}

func NewCompareAndSwap(key string, revision int64, value string) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{NewModCompare(key, revision)}, Success: []*pb.RequestOp{NewPut(key, value)}, Failure: []*pb.RequestOp{NewRange(key, 0)}}
}
