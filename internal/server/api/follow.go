package api

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
)

func (s *Server) getFollowMethods() []Method {
	return []Method{newUnaryMethodWithSender(s, changes.FullMethodName, writeClass, s.handleFollowRequest, newResponseBuilder(nil).sendResponse)}
}

func (s *Server) handleFollowRequest(ctx context.Context, encoded *wrapperspb.BytesValue) (buildFunction, error) {
	var result changes.Status
	request, err := changes.DecodeRequest(encoded.Value)
	switch {
	case err != nil:
	case request.Action == changes.ReadAuth:
		return s.readAuthDump(ctx)
	case request.Action == changes.ReadDiskSpace:
		return newLimitBuilder(s.GetDiskUsage().AvailableBytes), nil
	case request.Action == changes.ReadRequestLimit:
		return newLimitBuilder(int64(s.MaxRequestBytes)), nil
	case request.Action == changes.ReadLeaseLimit:
		return newLimitBuilder(s.Executor.GetMaxCopiedLeaseCount()), nil
	case request.Action == changes.ReadKeyLimit:
		return newLimitBuilder(s.Executor.GetMaxCopiedKeyBytes()), nil
	default:
		result, err = s.Executor.ExecuteFollowRequest(ctx, request)
	}
	if errors.Is(err, changes.ErrMalformed) {
		return nil, status.Errorf(codes.InvalidArgument, "levee: %v", err)
	} else if errors.Is(err, apply.ErrCannotFollow) {
		return nil, status.Errorf(codes.FailedPrecondition, "levee: %v", err)
	}
	return func() (proto.Message, error) { return wrapperspb.Bytes(result.Encode()), nil }, err
}

func newLimitBuilder(limit int64) buildFunction {
	return func() (proto.Message, error) { return wrapperspb.Int64(limit), nil }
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

// checkUsersMatchKeys decides on a request of a user without the root role. It must follow the read of the auth state, and precede that of the keys.
func (s *Server) checkUsersMatchKeys(request any) error {
	switch request.(type) {
	case *pb.RangeRequest, *pb.LeaseTimeToLiveRequest, mvcc.KeyRange:
		if current := s.Executor.GetFollowStatus(); current.Phase.IsFollowing() && current.HasLaterUsers() {
			return status.Errorf(codes.Unavailable, "levee: this standby has the users of revision %d and the keys of revision %d; only the root role can read until it has caught up",
				current.UsersRevision, current.Revision)
		}
	}
	return nil
}

func (s *Server) checkNotFollowing() error {
	if current := s.Executor.GetFollowStatus(); current.Phase.IsFollowing() {
		return fmt.Errorf("following cluster %x at revision %d; clients are refused until `levee migrate cutover`", current.SourceClusterID, current.Revision)
	}
	return nil
}
