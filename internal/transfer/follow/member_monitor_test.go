package follow

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// idleWatchServer creates each watch, and sends nothing more.
type idleWatchServer struct{ pb.UnimplementedWatchServer }

func (idleWatchServer) Watch(stream pb.Watch_WatchServer) error {
	err := stream.Send(&pb.WatchResponse{Created: true, Header: &pb.ResponseHeader{MemberId: 1}})
	<-stream.Context().Done()
	return err
}

func TestUnreachableMemberHasStoppedOnlyIfItClosedItsStreamDuringTheStop(t *testing.T) {
	t.Parallel()
	for name, isClosedDuringStop := range map[string]bool{"during": true, "before": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The path of t.TempDir is too long for a socket.
			directory, err := os.MkdirTemp("", "monitor") //nolint:usetesting // See above.
			require.NoError(t, err)
			defer func() { require.NoError(t, os.RemoveAll(directory)) }()
			listener, err := net.Listen("unix", filepath.Join(directory, "s"))
			require.NoError(t, err)
			server := grpc.NewServer()
			pb.RegisterWatchServer(server, idleWatchServer{})
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			endpoints := []string{"unix://" + listener.Addr().String()}
			c, err := openConnection(sourceRole, Cluster{Endpoints: endpoints}, &reporter{output: io.Discard})
			require.NoError(t, err)
			defer c.close()
			monitor, err := startMemberMonitor(t.Context(), &source{connection: c}, []*pb.Member{{ID: 1, ClientURLs: endpoints}}, nil)
			require.NoError(t, err)
			defer monitor.stopMonitoring()

			// A connection now fails with ENOTDIR, which like ENETUNREACH is no refusal.
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.WriteFile(directory, nil, 0o600))
			monitor.hasStopBegun.Store(isClosedDuringStop)
			server.Stop()
			if isClosedDuringStop {
				require.NoError(t, monitor.waitUntilStopped(t.Context(), time.Minute))
			} else {
				require.Error(t, monitor.waitUntilStopped(t.Context(), time.Second))
			}
		})
	}
}
