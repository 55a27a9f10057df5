package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/write/apply"
)

var errFollowing = status.Errorf(codes.Unavailable, "levee: %v", apply.ErrFollowing)

// errWriteWhileFollowing has the only kind of message after which clientv3 repeats a write on its next endpoint.
// A client can therefore list the endpoints of both clusters. The write has not been proposed.
var errWriteWhileFollowing = status.Error(codes.Unavailable, "there is no connection available")

func (s *Server) getFollowMethods() []Method {
	return []Method{newUnaryMethod(s, changes.FullMethodName, writeClass, s.handleFollowRequest)}
}

func (s *Server) handleFollowRequest(ctx context.Context, encoded *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
	var result changes.Status
	request, err := changes.DecodeRequest(encoded.Value)
	if err == nil {
		result, err = s.Executor.ExecuteFollowRequest(ctx, request)
	}
	if errors.Is(err, changes.ErrMalformed) {
		return nil, status.Errorf(codes.InvalidArgument, "levee: %v", err)
	} else if errors.Is(err, apply.ErrCannotFollow) {
		return nil, status.Errorf(codes.FailedPrecondition, "levee: %v", err)
	}
	return wrapperspb.Bytes(result.Encode()), err
}

// refuseWhileFollowing fails the calls that only the source may answer. refuseRangeWhileFollowing decides on a Range.
func (s *Server) refuseWhileFollowing(fullName string, caller Caller) error {
	phase := s.Executor.GetFollowStatus().Phase
	if !phase.IsFollowing() || len(caller.GetMetadata(changes.MetadataKey)) > 0 {
		return nil
	}
	switch fullName {
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName:
		return errWriteWhileFollowing
	case pb.Maintenance_Snapshot_FullMethodName:
		if phase == changes.Loading {
			return status.Error(codes.FailedPrecondition, "levee: this cluster has only a part of its source's snapshot")
		}
	}
	if fullName == pb.Watch_Watch_FullMethodName || strings.HasPrefix(fullName, "/"+pb.Lease_ServiceDesc.ServiceName+"/") {
		return errFollowing
	}
	return nil
}

// refuseRangeWhileFollowing allows only a serializable read of complete data.
func (s *Server) refuseRangeWhileFollowing(caller Caller, request *pb.RangeRequest) error {
	phase := s.Executor.GetFollowStatus().Phase
	if !phase.IsFollowing() || phase == changes.Streaming && request.Serializable || len(caller.GetMetadata(changes.MetadataKey)) > 0 {
		return nil
	}
	return errFollowing
}

func (s *Server) checkNotFollowing() error {
	if current := s.Executor.GetFollowStatus(); current.Phase.IsFollowing() {
		return fmt.Errorf("following cluster %x at revision %d; clients are refused until `levee migrate cutover`", current.SourceClusterID, current.Revision)
	}
	return nil
}
