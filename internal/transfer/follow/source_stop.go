package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
)

// stoppedMemberTimeout is the time without an answer after which a member counts as stopped, as when its machine is powered off.
const stoppedMemberTimeout = 500 * time.Millisecond

// ErrStopCommandRequired reports a cutover from etcd without CutoverOptions.StopSource.
var ErrStopCommandRequired = errors.New("a cutover from etcd needs --stop-source-command, because a fenced etcd answers stale reads and renews leases")

// stopSource runs options.StopSource, and waits for up to options.FenceTimeout until no member of an etcd source answers.
func (m *migration) stopSource(ctx context.Context, options CutoverOptions, members *source) error {
	if options.StopSource == nil {
		return nil
	}
	m.reporter.reportStepf("stopping the source")
	if m.source.isLevee {
		return options.StopSource(ctx)
	}
	if err := options.StopSource(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(options.FenceTimeout)
	var checks errgroup.Group
	for _, member := range members.clients {
		checks.Go(func() error {
			for members.isMemberRunning(ctx, member, m.source.clusterID) {
				if wait.SleepFor(ctx, retryInterval) != nil || time.Now().After(deadline) {
					return fmt.Errorf("the source still answers at %s after --stop-source-command", member.Endpoints()[0])
				}
			}
			return context.Cause(ctx)
		})
	}
	return checks.Wait()
}

// connectToAllMembers also connects to the members that the source's endpoints omit.
func (s *source) connectToAllMembers(ctx context.Context, timeout time.Duration) (*source, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := callUnary(ctx, s.connection, func(ctx context.Context, member *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(member).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	if err != nil {
		return nil, err
	}
	cluster := s.Cluster
	for _, member := range response.Members {
		cluster.Endpoints = slices.Concat(cluster.Endpoints, member.ClientURLs)
	}
	members, err := openConnection(sourceRole, cluster, s.reporter)
	if err != nil {
		return nil, err
	}
	members.token.Store(s.token.Load())
	return &source{connection: members, clusterID: s.clusterID, isLevee: s.isLevee}, nil
}

func (c *connection) isMemberRunning(ctx context.Context, member *clientv3.Client, clusterID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, stoppedMemberTimeout)
	defer cancel()
	var response *pb.StatusResponse
	err := c.runAttempt(ctx, member.ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) (err error) {
		response, err = pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
		return err
	})
	if err != nil {
		return isServerError(err)
	}
	return response.GetHeader().GetClusterId() == clusterID
}

// isServerError reports whether err is a server's answer, as opposed to a connection failure or a timeout.
func isServerError(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		_, isEtcdError := errors.AsType[rpctypes.EtcdError](rpctypes.Error(err))
		return isEtcdError
	default:
		return true
	}
}
