package grpcproxy

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/tools/localcluster"
)

const testTimeout = time.Minute

// startProxy returns the proxy's process, and a client of it.
func startProxy(t *testing.T, members []*membertest.Member, arguments ...string) (*exec.Cmd, *clientv3.Client) {
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	var endpoints []string
	for _, member := range members {
		endpoints = append(endpoints, member.ClientURL)
	}
	address := fmt.Sprint("127.0.0.1:", ports.ClientPort)
	proxy := exec.CommandContext(t.Context(), "etcd", "grpc-proxy", "start",
		"--endpoints", strings.Join(endpoints, ","), "--listen-addr", address, "--advertise-client-url", address, "--data-dir", t.TempDir())
	proxy.Args = append(proxy.Args, arguments...)
	require.NoError(t, proxy.Start(), "`make test` builds etcd and puts it on PATH")
	t.Cleanup(func() { _ = proxy.Wait() })
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return proxy, client
}

func getMetric(t *testing.T, member *membertest.Member, name string) (value int) {
	response, err := http.Get(member.ClientURL + "/metrics")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	_, sample, _ := strings.Cut(string(body), "\n"+name+" ")
	_, _ = fmt.Sscan(sample, &value) // A missing sample counts as zero.
	return value
}

const movedStreamsMetric = `grpc_server_handled_total{grpc_code="Unavailable",grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"}`

// waitForLeaderWatchMoves waits until each member has ended streamCount streams of the proxy's leader watches.
func waitForLeaderWatchMoves(t *testing.T, members []*membertest.Member, streamCount int) {
	for _, member := range members {
		for deadline := time.Now().Add(testTimeout); getMetric(t, member, movedStreamsMetric) < streamCount; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "%s has not recognized the proxy", member.ClientURL)
		}
	}
}

// startRecognizedProxy is startProxy, but returns once every member has recognized the proxy.
func startRecognizedProxy(t *testing.T, members []*membertest.Member) (*exec.Cmd, *clientv3.Client) {
	proxy, client := startProxy(t, members)
	waitForLeaderWatchMoves(t, members, 1)
	return proxy, client
}

// waitForMetric waits until the values of a metric on members add up to expectedSum, and returns them.
func waitForMetric(t *testing.T, members []*membertest.Member, name string, expectedSum int) []int {
	values := make([]int, len(members))
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(20 * time.Millisecond) {
		sum := 0
		for index, member := range members {
			values[index] = getMetric(t, member, name)
			sum += values[index]
		}
		if sum == expectedSum {
			return values
		}
		require.True(t, time.Now().Before(deadline), "%s is %v, expected a sum of %d", name, values, expectedSum)
	}
}

// openSeparateWatch returns a watch through the proxy. With several members, it is not on the one with the proxy's own watches.
func openSeparateWatch(t *testing.T, members []*membertest.Member, client *clientv3.Client) clientv3.WatchChan {
	const ownWatchCount = 2
	for deadline := time.Now().Add(testTimeout); ; {
		waitForMetric(t, members, "levee_watch_watchers", ownWatchCount)
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		if responses := client.Watch(ctx, "key"); slices.Max(waitForMetric(t, members, "levee_watch_watchers", ownWatchCount+1)) == ownWatchCount || len(members) == 1 {
			return responses
		}
		cancel()
		// The proxy uses its endpoints in turn, and makes two calls for a watch.
		_, err := client.Get(t.Context(), "key")
		require.NoError(t, err)
		require.True(t, time.Now().Before(deadline), "the proxy uses only one member")
	}
}

// checkWatchAcrossEviction stops the proxy until its stream is evicted.
func checkWatchAcrossEviction(t *testing.T, members []*membertest.Member, proxy *exec.Cmd, client *clientv3.Client, eventTimeout time.Duration) {
	const eventCount = 24
	responses := openSeparateWatch(t, members, client)
	require.NoError(t, proxy.Process.Signal(syscall.SIGSTOP))
	writer, value := members[0].NewClient(), make([]byte, 64<<10)
	for range eventCount {
		_, _ = rand.Read(value) // It never fails.
		_, err := writer.Put(t.Context(), "key", string(value))
		require.NoError(t, err)
	}
	waitForMetric(t, members, `levee_watch_evictions_total{reason="stalled"}`, 1)
	require.NoError(t, proxy.Process.Signal(syscall.SIGCONT))

	for version := int64(0); version < eventCount; {
		select {
		case response := <-responses:
			require.NotEmpty(t, response.Events, "the watch ended with %v", response.Err())
			for _, event := range response.Events {
				version++
				require.Equal(t, version, event.Kv.Version)
			}
		case <-time.After(eventTimeout):
			require.FailNow(t, "the watch is silent after the eviction")
		}
	}
}

const stallTimeoutArgument = "--watch-stall-timeout=1s"

func checkRecognizedProxyResumes(t *testing.T, memberCount int) {
	members := membertest.StartCluster(t, memberCount, stallTimeoutArgument)
	proxy, client := startRecognizedProxy(t, members)
	checkWatchAcrossEviction(t, members, proxy, client, testTimeout)
}

// checkNewProxyResumes does not wait until the members have recognized the proxy.
func checkNewProxyResumes(t *testing.T, memberCount int, eventTimeout time.Duration) {
	members := membertest.StartCluster(t, memberCount, stallTimeoutArgument)
	proxy, client := startProxy(t, members)
	checkWatchAcrossEviction(t, members, proxy, client, eventTimeout)
}

func TestProxyWithOneEndpointResumesAfterAnEviction(t *testing.T) {
	t.Parallel()
	checkNewProxyResumes(t, 1, testTimeout)
}

func TestProxyWithSeveralEndpointsResumesAfterAnEviction(t *testing.T) {
	t.Parallel()
	checkRecognizedProxyResumes(t, 2)
}

func TestNewProxyWithSeveralEndpointsResumesAfterAnEviction(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the watch is silent after the eviction", func(t *testing.T) { checkNewProxyResumes(t, 2, 5*time.Second) })
}

func TestProxyWithANamespaceIsRecognized(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1)
	startProxy(t, members, "--namespace=tenant")
	waitForLeaderWatchMoves(t, members, 1)
}

func TestProxyResumesAfterAnEvictionOnANewConnection(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the watch is silent after the eviction", func(t *testing.T) {
		// A member ends this many streams of a connection at once, and later ones only after 20 s.
		const initialStreamCount = 16
		members := membertest.StartCluster(t, 3, stallTimeoutArgument)[:2]
		members[1].Stop()
		proxy, client := startProxy(t, members)
		waitForLeaderWatchMoves(t, members[:1], initialStreamCount)
		members[1].Start()
		checkWatchAcrossEviction(t, members, proxy, client, 5*time.Second)
	})
}
