package api

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
)

// DiskUsage describes how close a member is to the NOSPACE alarm.
type DiskUsage struct {
	// InUseBytes is the part of SizeBytes that uncompacted versions take.
	SizeBytes, InUseBytes int64
	// QuotaBytes is the size at which the NOSPACE alarm is raised.
	QuotaBytes int64
	// AvailableBytes is the disk space that Puts may take, whatever the quota.
	AvailableBytes int64
}

func (s *Server) getMaintenanceMethods() []Method {
	return []Method{
		newReportMethod(s, pb.Maintenance_Status_FullMethodName, s.getStatus),
		newUnaryMethod(s, pb.Maintenance_MoveLeader_FullMethodName, controlClass, s.moveLeader),
		newUnaryMethod(s, pb.Maintenance_Defragment_FullMethodName, readClass, s.defragmentStore),
		newUnaryMethod(s, pb.Maintenance_HashKV_FullMethodName, readClass, s.hashKeyValues),
		newUnaryMethod(s, pb.Maintenance_Hash_FullMethodName, readClass, s.hashStore),
		newRequestMethod(s, pb.Maintenance_Snapshot_FullMethodName, rpc.ServerStreaming, readClass, s.sendBackup),
	}
}

// isAnsweredWhileWaiting reports whether a member that does not serve answers the method, because an operator needs it for recovery.
func isAnsweredWhileWaiting(fullName string) bool {
	return fullName == pb.Maintenance_Status_FullMethodName || fullName == pb.Maintenance_Snapshot_FullMethodName
}

func (s *Server) getStatus(context.Context, *pb.StatusRequest) (buildFunction, error) {
	status, usage := s.Node.GetStatus(), s.GetDiskUsage()
	response := &pb.StatusResponse{
		Header:           s.newCurrentHeader(),
		Version:          version.EtcdServer,
		StorageVersion:   version.EtcdCluster,
		DbSize:           usage.SizeBytes,
		DbSizeInUse:      usage.InUseBytes,
		DbSizeQuota:      usage.QuotaBytes,
		Leader:           uint64(status.Leader),
		RaftIndex:        status.CommitIndex,
		RaftTerm:         status.Term,
		RaftAppliedIndex: status.AppliedIndex,
		IsLearner:        status.IsLearner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if status.Leader == 0 {
		response.Errors = append(response.Errors, rpctypes.ErrNoLeader.Error())
	}
	if status.WaitingReason != "" {
		response.Errors = append(response.Errors, status.WaitingReason)
	}
	if err := s.CheckServable(); err != nil && err.Error() != status.WaitingReason {
		response.Errors = append(response.Errors, err.Error())
	}
	if err := s.checkNotFollowing(); err != nil {
		response.Errors = append(response.Errors, err.Error())
	}
	return func() (proto.Message, error) {
		complete := proto.CloneOf(response)
		for _, alarm := range s.Executor.GetAlarms() {
			complete.Errors = append(complete.Errors, (&pb.AlarmMember{MemberID: uint64(alarm.Member), Alarm: alarm.Type}).String())
		}
		return complete, nil
	}, nil
}

func (s *Server) moveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	if err := s.Node.MoveLeader(ctx, consensus.NodeID(request.TargetID)); err != nil {
		return nil, err
	}
	return &pb.MoveLeaderResponse{Header: s.newCurrentHeader()}, nil
}

func (s *Server) defragmentStore(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	defer prometheus.NewTimer(s.metrics.defragmentSeconds).ObserveDuration()
	s.metrics.defragmentations.Inc()
	defer s.metrics.defragmentations.Dec()
	if err := s.Store.Defragment(ctx); err != nil {
		return nil, err
	}
	// `etcdctl alarm disarm` usually follows at once, and needs the free disk space.
	if err := s.Node.DeleteUnneededSegments(); err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: s.newCurrentHeader()}, nil
}

func (s *Server) hashKeyValues(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	defer prometheus.NewTimer(s.metrics.hashRevisionSeconds).ObserveDuration()
	result, err := s.Store.ComputeHash(ctx, mvcc.Revision(request.Revision))
	if err != nil {
		return nil, err
	}
	return &pb.HashKVResponse{Header: s.newCurrentHeader(), Hash: result.Hash, HashRevision: int64(result.Revision), CompactRevision: int64(result.CompactedRevision)}, nil
}

func (s *Server) hashStore(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	defer prometheus.NewTimer(s.metrics.hashSeconds).ObserveDuration()
	result, err := s.Store.ComputeHash(ctx, 0)
	if err != nil {
		return nil, err
	}
	return &pb.HashResponse{Header: s.newHeader(result.Revision), Hash: result.Hash}, nil
}
