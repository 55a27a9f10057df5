package regression

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// http2Greeting is the client preface and an empty SETTINGS frame.
const http2Greeting = http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// openIdleConnections opens connections that send greeting, and nothing more.
func (f *fixture) openIdleConnections(serverURL string, connectionCount int, greeting string) {
	for range connectionCount {
		socket, err := net.Dial("tcp", strings.TrimPrefix(serverURL, "http://"))
		require.NoError(f.t, err)
		f.t.Cleanup(func() { _ = socket.Close() })
		// The member may already have closed it.
		_, _ = io.WriteString(socket, greeting)
	}
}

func (f *fixture) requireLive(serverURL string) {
	response, err := f.newHTTPClient().Get(serverURL + "/livez")
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	require.Equal(f.t, http.StatusOK, response.StatusCode)
}

func startMemberWithMetricsURL(t *testing.T, budgetMebibytes int, command ...string) (f *fixture, metricsURL string) {
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { _ = ports.Close() })
	metricsURL = fmt.Sprint("http://127.0.0.1:", ports.ClientPort)
	return startCluster(t, localcluster.Options{
		MemberCount: 1, Command: command, ExtraArguments: []string{"--listen-metrics-urls=" + metricsURL, "--value-copy-delay=1s"},
	}, budgetMebibytes), metricsURL
}

func TestIdleConnectionsDoNotBlockProbes(t *testing.T) {
	f, metricsURL := startMemberWithMetricsURL(t, chooseSize(128, 2048))
	for _, serverURL := range []string{metricsURL, f.ClientURL} {
		for _, greeting := range []string{"", "GET /livez HTTP/1.1\r\n", "GET /version HTTP/1.1\r\nHost: member\r\n\r\n", http2Greeting} {
			f.openIdleConnections(serverURL, chooseSize(200, 2000), greeting)
			f.requireLive(serverURL)
		}
	}
}

func TestConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	f, metricsURL := startMemberWithMetricsURL(t, 2048, "sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh")
	writer := f.newClient(f.address)
	putValue := func() {
		_, err := writer.Put(verifytest.NewContext(t), "key", newRandomValue(mebibyte))
		require.NoError(t, err)
	}
	putValue()
	f.openIdleConnections(f.ClientURL, 1124, http2Greeting)
	f.openIdleConnections(metricsURL, chooseSize(400, 1124), "GET")
	f.openIdleConnections(f.AdvertisePeerURL, chooseSize(400, 1124), "")
	// The member creates files for a new log segment and for the values.
	for range 70 {
		putValue()
	}
	f.requireWithinBudget(5 * time.Second)
	f.requireLive(metricsURL)
	f.putKeys("/new-client/", 1, 10, 1)
}

func TestHealthWatchesDoNotBlockWatchCreation(t *testing.T) {
	f := startMember(t, chooseSize(128, 2048))
	health := healthpb.NewHealthClient(f.newConnection(f.address))
	for _, nameBytes := range []int{40_000, 4_000, 400, 40, 4} {
		for range 50 {
			stream, err := health.Watch(verifytest.NewContext(t), &healthpb.HealthCheckRequest{Service: strings.Repeat("x", nameBytes)})
			require.NoError(t, err)
			_, err = stream.Recv()
			require.NoError(t, err)
		}
	}
	response := <-f.newClient(f.address).Watch(verifytest.NewContext(t), "/registry/pods/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	require.True(t, response.Created)
}

// Connections open idle streams until they are refused. A client that connects afterwards still has every kind of call.
func TestIdleStreamsDoNotExcludeANewClient(t *testing.T) {
	f := startMember(t, chooseSize(128, 2048))
	for range chooseSize(16, 40) {
		connection := f.newConnection(f.address)
		for method, request := range map[string]any{
			pb.Lease_LeaseKeepAlive_FullMethodName: &pb.LeaseKeepAliveRequest{ID: 1}, healthpb.Health_Watch_FullMethodName: &healthpb.HealthCheckRequest{},
		} {
			var err error
			for err == nil {
				err = openStream(method, request)(f, connection)
			}
			require.ErrorContains(t, err, "overloaded")
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client := f.newClient(f.address)
	lease, err := client.Grant(ctx, 60)
	require.NoError(t, err)
	_, err = client.KeepAliveOnce(ctx, lease.ID)
	require.NoError(t, err)
	require.True(t, (<-client.Watch(ctx, "key", clientv3.WithCreatedNotify())).Created)
	_, err = client.Get(ctx, "key")
	require.NoError(t, err)
	f.requireWithinBudget(time.Second)
}
