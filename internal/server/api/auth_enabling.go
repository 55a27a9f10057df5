package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/write/changes"
)

// refuseUnenforceableAuth returns Options.AuthEnableRefusal for a request that would enable Auth.
func (s *Server) refuseUnenforceableAuth(request any) error {
	if s.AuthEnableRefusal == nil || !enablesAuth(request) {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "levee: Auth cannot be enabled: %v", s.AuthEnableRefusal)
}

// enablesAuth ignores malformed follow requests, which their handler refuses.
func enablesAuth(request any) (isEnabling bool) {
	switch typed := request.(type) {
	case *pb.AuthEnableRequest:
		return true
	case *wrapperspb.BytesValue:
		decoded, _ := changes.DecodeRequest(typed.Value)
		_ = decoded.Batch.Visit(func(change changes.Change, _ int) (err error) {
			if change.Kind == changes.SetAuth && !isEnabling {
				dump, _ := change.DecodeAuth()
				isEnabling = dump.IsEnabled
			}
			return nil
		})
	}
	return isEnabling
}
