package api

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/replication/consensus"
)

// refuseDuringDispute fails every call but Status and a stale backup while this member's data may be wrong.
func (s *Server) refuseDuringDispute(fullName string, stream Stream) error {
	switch err := s.CheckServable(); {
	case err == nil || fullName == pb.Maintenance_Status_FullMethodName:
		return nil
	case fullName == pb.Cluster_MemberUpdate_FullMethodName && errors.As(err, new(consensus.SuspensionError)):
		// A wrong peer URL can be the cause of the suspension.
		return nil
	case fullName != pb.Maintenance_Snapshot_FullMethodName:
		return status.Errorf(codes.Unavailable, "levee: %v", err)
	case slices.Contains(stream.GetMetadata(AllowStaleBackupKey), "true"):
		return nil
	default:
		// clientv3 would repeat a backup forever after Unavailable.
		return status.Errorf(codes.FailedPrecondition, "levee: %v; `levee snapshot save --allow-stale` saves this member's data", err)
	}
}
