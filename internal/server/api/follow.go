package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/write/apply"
)

// errWriteRefused has the only kind of message after which clientv3 repeats a write on its next endpoint.
// A client can therefore list the endpoints of both clusters. The write has not been proposed.
var errWriteRefused = status.Error(codes.Unavailable, "there is no connection available")

func (s *Server) getFollowMethods() []Method {
	return []Method{newUnaryMethodWithSender(s, changes.FullMethodName, writeClass, s.handleFollowRequest, newResponseBuilder(nil).sendResponse)}
}

func (s *Server) handleFollowRequest(ctx context.Context, encoded *wrapperspb.BytesValue) (buildFunction, error) {
	var result changes.Status
	request, err := changes.DecodeRequest(encoded.Value)
	if err == nil && request.Action == changes.ReadAuth {
		return s.readAuthDump(ctx)
	} else if err == nil {
		result, err = s.Executor.ExecuteFollowRequest(ctx, request)
	}
	if errors.Is(err, changes.ErrMalformed) {
		return nil, status.Errorf(codes.InvalidArgument, "levee: %v", err)
	} else if errors.Is(err, apply.ErrCannotFollow) {
		return nil, status.Errorf(codes.FailedPrecondition, "levee: %v", err)
	}
	return func() (proto.Message, error) { return wrapperspb.Bytes(result.Encode()), nil }, err
}

func (s *Server) readAuthDump(ctx context.Context) (buildFunction, error) {
	if err := s.Node.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	permit := auth.GetPermit(ctx)
	if s.Executor.GetAuthState().IsRevoked(permit) {
		return nil, auth.ErrPermitRevoked
	}
	return func() (proto.Message, error) {
		state := s.Executor.GetAuthState()
		if state.IsRevoked(permit) {
			return nil, auth.ErrPermitRevoked
		}
		change, err := changes.NewAuthChange(state.Dump())
		return wrapperspb.Bytes(change.Value), err
	}, nil
}

// refuseUnlessPrimary fails the calls that only another cluster may answer. refuseRangeUnlessPrimary decides on a Range.
func (s *Server) refuseUnlessPrimary(fullName string, caller Caller) error {
	refusal := s.Executor.CheckPrimary()
	if refusal == nil || len(caller.GetMetadata(changes.MetadataKey)) > 0 {
		return nil
	}
	switch fullName {
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName:
		return errWriteRefused
	case pb.Maintenance_Snapshot_FullMethodName:
		if s.Executor.GetFollowStatus().Phase == changes.Loading {
			return status.Error(codes.FailedPrecondition, "levee: this cluster has only a part of its source's snapshot")
		}
	}
	if fullName == pb.Watch_Watch_FullMethodName || strings.HasPrefix(fullName, "/"+pb.Lease_ServiceDesc.ServiceName+"/") {
		return refusal
	}
	return nil
}

// refuseRangeUnlessPrimary allows only a serializable read of complete data.
func (s *Server) refuseRangeUnlessPrimary(caller Caller, request *pb.RangeRequest) error {
	refusal := s.Executor.CheckPrimary()
	if refusal == nil || request.Serializable && s.Executor.GetFollowStatus().Phase != changes.Loading || len(caller.GetMetadata(changes.MetadataKey)) > 0 {
		return nil
	}
	return refusal
}

func (s *Server) checkNotFollowing() error {
	if current := s.Executor.GetFollowStatus(); current.Phase.IsFollowing() {
		return fmt.Errorf("following cluster %x at revision %d; clients are refused until `levee migrate cutover`", current.SourceClusterID, current.Revision)
	}
	return nil
}
