package api

import (
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

// Field numbers of etcd's PutResponse, DeleteRangeResponse, TxnResponse and ResponseOp.
const (
	putPreviousField    protowire.Number = 2
	deleteCountField    protowire.Number = 2
	deletePreviousField protowire.Number = 3
	txnSucceededField   protowire.Number = 2
	txnResponsesField   protowire.Number = 3

	operationRangeField  protowire.Number = 1
	operationPutField    protowire.Number = 2
	operationDeleteField protowire.Number = 3
	operationTxnField    protowire.Number = 4
)

func getExecutedBranch(request *pb.TxnRequest, result *apply.TxnResult) []*pb.RequestOp {
	if result.Succeeded {
		return request.Success
	}
	return request.Failure
}

// hasOnlyPointReads reports whether branch is a short list of Ranges of one key each.
func hasOnlyPointReads(branch []*pb.RequestOp) bool {
	return len(branch) > 0 && len(branch) <= scan.MaxPointReadCount && !slices.ContainsFunc(branch, func(operation *pb.RequestOp) bool {
		return operation.GetRequestRange() == nil || len(operation.GetRequestRange().RangeEnd) > 0
	})
}

func getRangeKeys(branch []*pb.RequestOp) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, operation := range branch {
			if !yield(operation.GetRequestRange().GetKey()) {
				return
			}
		}
	}
}

// appendTxnResult appends the fields of a TxnResponse, except the header.
func appendTxnResult(response *scan.Response, request *pb.TxnRequest, result *apply.TxnResult) error {
	if result.Succeeded {
		response.AppendInteger(txnSucceededField, 1)
	}
	for index, operation := range getExecutedBranch(request, result) {
		operationResult := &result.Operations[index]
		var header pb.ResponseHeader
		if operationResult.Txn == nil {
			header.Revision = int64(operationResult.Revision)
		}
		start := response.BeginField()
		response.AppendHeader(&header)
		if err := appendOperationResult(response, operation, operationResult); err != nil {
			return err
		}
		response.EndField(getOperationField(operation), start)
		response.EndField(txnResponsesField, start)
	}
	return nil
}

// appendOperationResult appends the fields of one operation's response, except the header.
func appendOperationResult(response *scan.Response, operation *pb.RequestOp, result *apply.OperationResult) error {
	switch typed := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return response.AppendRange(typed.RequestRange, result.ReadPoint)
	case *pb.RequestOp_RequestPut:
		if request := typed.RequestPut; request.PrevKv {
			return response.AppendKeyValues(putPreviousField, mvcc.NewKeyRange(request.Key, nil), result.ReadPoint)
		}
	case *pb.RequestOp_RequestDeleteRange:
		response.AppendInteger(deleteCountField, result.Deleted.KeyCount)
		if request := typed.RequestDeleteRange; request.PrevKv && result.Deleted.KeyCount > 0 {
			return response.AppendKeyValues(deletePreviousField, mvcc.NewKeyRange(request.Key, request.RangeEnd), result.ReadPoint)
		}
	case *pb.RequestOp_RequestTxn:
		return appendTxnResult(response, typed.RequestTxn, result.Txn)
	}
	return nil
}

func getOperationField(operation *pb.RequestOp) protowire.Number {
	switch operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return operationRangeField
	case *pb.RequestOp_RequestPut:
		return operationPutField
	case *pb.RequestOp_RequestDeleteRange:
		return operationDeleteField
	default:
		return operationTxnField
	}
}
