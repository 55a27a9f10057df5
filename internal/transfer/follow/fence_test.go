package follow

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// lossyAlarmServer gives no result for the first activation, which takes effect at once only if appliesFirst.
type lossyAlarmServer struct {
	pb.UnimplementedMaintenanceServer
	appliesFirst    bool
	activationCount atomic.Int64
	activeID        atomic.Uint64
}

func (s *lossyAlarmServer) Alarm(_ context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action == pb.AlarmRequest_ACTIVATE {
		isFirst := s.activationCount.Add(1) == 1
		if !isFirst || s.appliesFirst {
			s.activeID.Store(request.MemberID)
		}
		if isFirst {
			return nil, rpctypes.ErrGRPCTimeout
		}
	}
	return &pb.AlarmResponse{Alarms: []*pb.AlarmMember{{MemberID: s.activeID.Load()}}}, nil
}

func TestUnansweredFenceRequestIsPendingUntilItsAlarmIsListed(t *testing.T) {
	t.Parallel()
	for _, appliesFirst := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		t.Cleanup(server.Stop)
		pb.RegisterMaintenanceServer(server, &lossyAlarmServer{appliesFirst: appliesFirst})
		go func() { _ = server.Serve(listener) }()
		c, err := openConnection(sourceRole, Cluster{Endpoints: []string{listener.Addr().String()}}, &reporter{output: t.Output()})
		require.NoError(t, err)
		t.Cleanup(c.close)
		isPending, err := fence{source: &source{connection: c}, id: 7}.activate(t.Context())
		require.NoError(t, err)
		require.Equal(t, !appliesFirst, isPending)
	}
}
