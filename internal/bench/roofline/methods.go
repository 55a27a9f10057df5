package roofline

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func (s *server) handleCall(call serverCall) error {
	switch call.GetMethodName() {
	case pb.KV_Txn_FullMethodName:
		return handleUnaryCall(call, s.store.applyTxn)
	case pb.KV_Put_FullMethodName:
		return handleUnaryCall(call, s.applyPut)
	case pb.KV_DeleteRange_FullMethodName:
		return handleUnaryCall(call, s.applyDeleteRange)
	case pb.KV_Compact_FullMethodName:
		return handleUnaryCall(call, s.acknowledgeCompaction)
	case pb.KV_Range_FullMethodName:
		return handleRequest(call, s.sendRange)
	case pb.KV_RangeStream_FullMethodName:
		return handleRequest(call, s.sendRangeStream)
	case pb.Watch_Watch_FullMethodName:
		return s.serveWatch(call)
	case pb.Lease_LeaseGrant_FullMethodName:
		return handleUnaryCall(call, s.leases.grantLease)
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		for {
			if err := handleUnaryCall(call, s.leases.renewLease); err != nil {
				return err
			}
		}
	}
	return errUnsupported
}

type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// handleRequest passes the next request of call to sendResponse.
func handleRequest[Request any, Pointer messagePointer[Request]](call serverCall, sendResponse func(serverCall, Pointer) error) error {
	request := Pointer(new(Request))
	if err := call.receiveMessage(request); err != nil {
		return err
	}
	return sendResponse(call, request)
}

// handleUnaryCall answers the next request of call with the result of getResponse.
func handleUnaryCall[Request any, Pointer messagePointer[Request], Response proto.Message](call serverCall, getResponse func(Pointer) (Response, error)) error {
	return handleRequest(call, func(call serverCall, request Pointer) error {
		response, err := getResponse(request)
		if err != nil {
			return err
		}
		return call.sendMessage(mustEncode(response))
	})
}
