package client

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// isReadOnlyRequest reports whether the request of a unary call has no effect, and any member may answer it.
func isReadOnlyRequest(request any) bool {
	switch typed := request.(type) {
	case *pb.RangeRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest, *pb.MemberListRequest, *pb.AuthenticateRequest,
		*pb.AuthStatusRequest, *pb.AuthUserGetRequest, *pb.AuthUserListRequest, *pb.AuthRoleGetRequest, *pb.AuthRoleListRequest:
		return true
	case *pb.AlarmRequest:
		return typed.GetAction() == pb.AlarmRequest_GET
	case *pb.TxnRequest:
		return !slices.ContainsFunc(typed.GetSuccess(), isWriteOperation) && !slices.ContainsFunc(typed.GetFailure(), isWriteOperation)
	}
	return false
}

func isWriteOperation(operation *pb.RequestOp) bool {
	if nested := operation.GetRequestTxn(); nested != nil {
		return !isReadOnlyRequest(nested)
	}
	return operation.GetRequestRange() == nil
}

// A repeatableStream has one request, which it sends again if the call moves before its first response. clientv3 repeats no such stream.
type repeatableStream struct {
	grpc.ClientStream
	open func() (grpc.ClientStream, error)
	// request is nil after the first response.
	request any
}

func openRepeatableStream(open func() (grpc.ClientStream, error)) (grpc.ClientStream, error) {
	stream := &repeatableStream{open: open}
	if err := stream.replaceStream(); err != nil {
		return nil, err
	}
	return stream, nil
}

func (s *repeatableStream) replaceStream() error {
	for {
		opened, err := s.open()
		if err == nil {
			s.ClientStream = opened
		}
		if !errors.Is(err, errCallMoved) {
			return err
		}
	}
}

// SendMsg leaves a move to RecvMsg, which gets the same error.
func (s *repeatableStream) SendMsg(request any) error {
	s.request = request
	if err := s.ClientStream.SendMsg(request); !errors.Is(err, errCallMoved) {
		return err
	}
	return nil
}

func (s *repeatableStream) RecvMsg(response any) error {
	for {
		err := s.ClientStream.RecvMsg(response)
		if s.request == nil || !errors.Is(err, errCallMoved) {
			s.request = nil
			return err
		}
		if err := s.replaceStream(); err != nil {
			return err
		}
		if err := errors.Join(s.SendMsg(s.request), s.CloseSend()); err != nil {
			return err
		}
	}
}
