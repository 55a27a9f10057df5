package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/apply"
	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/rpc"
	"levee.example/levee/internal/scan"
)

// getKVMethods returns etcd's KV service.
func (s *Server) getKVMethods() []rpc.Method {
	return []rpc.Method{
		newRequestMethod(s, pb.KV_Range_FullMethodName, rpc.Unary, readClass, s.handleRange),
		newRequestMethod(s, pb.KV_RangeStream_FullMethodName, rpc.ServerStreaming, readClass, s.handleRangeStream),
		newRequestMethod(s, pb.KV_Put_FullMethodName, rpc.Unary, writeClass, s.handlePut),
		newRequestMethod(s, pb.KV_DeleteRange_FullMethodName, rpc.Unary, writeClass, s.handleDeleteRange),
		newRequestMethod(s, pb.KV_Txn_FullMethodName, rpc.Unary, writeClass, s.handleTxn),
		newUnaryMethod(s, pb.KV_Compact_FullMethodName, controlClass, s.handleCompact),
	}
}

func (s *Server) handleRange(stream *rpc.Stream, request *pb.RangeRequest) error {
	if err := s.prepareRange(stream.Context(), request); err != nil {
		return err
	}
	return convertSizeError(s.Scanner.SendRange(stream, request, s.newHeader), "")
}

func (s *Server) handleRangeStream(stream *rpc.Stream, request *pb.RangeRequest) error {
	if err := s.prepareRange(stream.Context(), request); err != nil {
		return err
	}
	return s.Scanner.SendRangeStream(stream, request, s.newHeader)
}

// prepareRange validates request, and waits until the store is current enough for it.
func (s *Server) prepareRange(ctx context.Context, request *pb.RangeRequest) error {
	if err := apply.ValidateRange(request); err != nil || request.Serializable {
		return err
	}
	return s.Node.WaitLinearizable(ctx)
}

func (s *Server) handlePut(stream *rpc.Stream, request *pb.PutRequest) error {
	if err := apply.ValidatePut(request); err != nil {
		return err
	}
	return s.executeOperation(stream, request, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
}

func (s *Server) handleDeleteRange(stream *rpc.Stream, request *pb.DeleteRangeRequest) error {
	if err := apply.ValidateDeleteRange(request); err != nil {
		return err
	}
	return s.executeOperation(stream, request, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
}

// executeOperation runs a write request as a Txn with that one operation.
func (s *Server) executeOperation(stream *rpc.Stream, request proto.Message, operation *pb.RequestOp) error {
	if proto.Size(request) > s.MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	result, err := s.Executor.ExecuteTxn(stream.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	if err != nil {
		return err
	}
	defer result.Release()
	response := s.Scanner.NewResponse(stream, result.Renew)
	response.AppendHeader(s.newHeader(result.Revision))
	if err = appendOperationResult(response, operation, &result.Operations[0]); err == nil {
		err = response.Send()
	}
	return convertAppliedError(err)
}

func (s *Server) handleTxn(stream *rpc.Stream, request *pb.TxnRequest) error {
	if err := apply.ValidateTxn(request, s.MaxTxnOperationCount); err != nil {
		return err
	}
	isWrite := containsWrite(request)
	if isWrite && proto.Size(request) > s.MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	result, err := s.Executor.ExecuteTxn(stream.Context(), request)
	if err != nil {
		return err
	}
	defer result.Release()
	response := s.Scanner.NewResponse(stream, result.Renew)
	response.AppendHeader(s.newHeader(result.Revision))
	if err = appendTxnResult(response, request, result); err == nil {
		err = response.Send()
	}
	if isWrite {
		return convertAppliedError(err)
	}
	return convertSizeError(err, "")
}

func (s *Server) handleCompact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	currentRevision, err := s.Executor.Compact(ctx, mvcc.Revision(request.Revision), request.Physical)
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.newHeader(currentRevision)}, nil
}

func containsWrite(request *pb.TxnRequest) bool {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested == nil && operation.GetRequestRange() == nil || nested != nil && containsWrite(nested) {
				return true
			}
		}
	}
	return false
}

// convertAppliedError converts the failure to deliver the response of an applied
// write. It must not become an error that tells the client that nothing changed.
func convertAppliedError(err error) error {
	if errors.Is(err, mvcc.ErrCompacted) || errors.Is(err, budget.ErrExhausted) {
		return rpctypes.ErrGRPCTimeout
	}
	return convertSizeError(err, "the request was applied, but its ")
}

// convertSizeError gives an oversized response the code that grpc-go uses for it, which no client retries.
func convertSizeError(err error, prefix string) error {
	if errors.Is(err, scan.ErrResponseTooLarge) {
		return status.Errorf(codes.ResourceExhausted, "levee: %s%v", prefix, err)
	}
	return err
}
