package api

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/write/apply"
)

// guardedReadBytes is the memory of one element of appendExecutedReads, without its keys.
const guardedReadBytes = 256

// guardResponse makes call end once its caller may no longer read what the response has. The guard retains no value of request.
func (s *Server) guardResponse(call *txnCall, permit auth.Permit, request *pb.TxnRequest, result *apply.TxnResult) error {
	guarded := s.newGuardedStream(call.stream)
	guarded.addPermit(permit)
	if call.isReadOnly {
		// The compares are not retained, so runAuthorized decides on a revocation that has preceded the result.
		if err := guarded.checkPermit(); err != nil {
			return err
		}
	}
	if permit != (auth.Permit{}) {
		reads := appendExecutedReads(nil, request, result)
		for _, read := range reads {
			call.guardBytes += int64(guardedReadBytes + len(read.GetRequestRange().Key) + len(read.GetRequestRange().RangeEnd))
		}
		guarded.request = &pb.TxnRequest{Success: reads}
	}
	guarded.isApplied, call.stream = !call.isReadOnly, guarded
	return nil
}

// appendExecutedReads appends a Range for each operation whose response has stored keys.
func appendExecutedReads(reads []*pb.RequestOp, request *pb.TxnRequest, result *apply.TxnResult) []*pb.RequestOp {
	appendRead := func(key, rangeEnd []byte) {
		reads = append(reads, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: rangeEnd}}})
	}
	for index, operation := range getExecutedBranch(request, result) {
		switch read, put, deletion := operation.GetRequestRange(), operation.GetRequestPut(), operation.GetRequestDeleteRange(); {
		case read != nil:
			appendRead(read.Key, read.RangeEnd)
		case put.GetPrevKv():
			appendRead(put.Key, nil)
		case deletion.GetPrevKv():
			appendRead(deletion.Key, deletion.RangeEnd)
		case operation.GetRequestTxn() != nil:
			reads = appendExecutedReads(reads, operation.GetRequestTxn(), result.Operations[index].Txn)
		}
	}
	return reads
}

// containsList reports whether the response to request can have the keys of a range.
func containsList(request *pb.TxnRequest) bool {
	isList := func(operation *pb.RequestOp) bool {
		if nested := operation.GetRequestTxn(); nested != nil {
			return containsList(nested)
		}
		deletion := operation.GetRequestDeleteRange()
		return len(operation.GetRequestRange().GetRangeEnd()) > 0 || deletion.GetPrevKv() && len(deletion.GetRangeEnd()) > 0
	}
	return slices.ContainsFunc(request.Success, isList) || slices.ContainsFunc(request.Failure, isList)
}
