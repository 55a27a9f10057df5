package api

import (
	"bytes"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// recordQueueKeyReuse returns the Txn to execute for request. It may have further operations at the start of Failure.
//
// Package election deletes the key of a failed Lock or Campaign unless it was written since. Mutex and Election of clientv3
// take over an existing key of their lease without a write, so that deletion would release a name that they hold.
// Their Txn therefore writes the key again, with its value and lease, as a repeated Lock does.
func recordQueueKeyReuse(request *pb.TxnRequest) *pb.TxnRequest {
	if !isQueueKeyAcquisition(request) {
		return request
	}
	rewrite := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: request.Compare[0].Key, IgnoreValue: true, IgnoreLease: true}}}
	return &pb.TxnRequest{Compare: request.Compare, Success: request.Success, Failure: slices.Concat([]*pb.RequestOp{rewrite}, request.Failure)}
}

// isQueueKeyAcquisition reports whether request creates the key NAME/LEASE with that lease, or else reads it. Mutex also reads the holder in both branches.
func isQueueKeyAcquisition(request *pb.TxnRequest) bool {
	operationCount := len(request.Success)
	if len(request.Compare) != 1 || operationCount < 1 || operationCount > 2 || len(request.Failure) != operationCount {
		return false
	}
	if operationCount == 2 && (request.Success[1].GetRequestRange() == nil || request.Failure[1].GetRequestRange() == nil) {
		return false
	}
	compare, put, read := request.Compare[0], request.Success[0].GetRequestPut(), request.Failure[0].GetRequestRange()
	isAbsenceCheck := compare.Target == pb.Compare_CREATE && compare.Result == pb.Compare_EQUAL && compare.GetCreateRevision() == 0 && len(compare.RangeEnd) == 0
	return isAbsenceCheck && put.GetLease() != 0 && bytes.Equal(put.Key, compare.Key) && bytes.Equal(read.GetKey(), compare.Key) && len(read.GetRangeEnd()) == 0 &&
		bytes.HasSuffix(put.Key, fmt.Appendf(nil, "/%x", put.Lease))
}
