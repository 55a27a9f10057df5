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
	"levee.example/levee/internal/tools/localcluster"
)

const (
	testTimeout = time.Minute
	// ownWatchCount is the number of watches by which the proxy detects a lost leader.
	ownWatchCount = 2
)

// startProxy returns the proxy's process, and a client of it.
func startProxy(t *testing.T, members []*membertest.Member) (*exec.Cmd, *clientv3.Client) {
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

// checkWatchAcrossStall stops the proxy for the stall timeout.
func checkWatchAcrossStall(t *testing.T, members []*membertest.Member, proxy *exec.Cmd, client *clientv3.Client) {
	const eventCount = 24
	responses := openSeparateWatch(t, members, client)
	require.NoError(t, proxy.Process.Signal(syscall.SIGSTOP))
	writer, value := members[0].NewClient(), make([]byte, 64<<10)
	for range eventCount {
		_, _ = rand.Read(value) // It never fails.
		_, err := writer.Put(t.Context(), "key", string(value))
		require.NoError(t, err)
	}
	waitForMetric(t, members, "levee_watch_stalls_total", 1)
	require.NoError(t, proxy.Process.Signal(syscall.SIGCONT))

	for version := int64(0); version < eventCount; {
		select {
		case response := <-responses:
			require.NotEmpty(t, response.Events, "the watch ended with %v", response.Err())
			for _, event := range response.Events {
				version++
				require.Equal(t, version, event.Kv.Version)
			}
		case <-time.After(testTimeout):
			require.FailNow(t, "the watch is silent after the stall")
		}
	}
}

const stallTimeoutArgument = "--watch-stall-timeout=1s"

func TestProxyContinuesAfterAStall(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2} {
		t.Run(fmt.Sprint("memberCount=", memberCount), func(t *testing.T) {
			t.Parallel()
			members := membertest.StartCluster(t, memberCount, stallTimeoutArgument)
			proxy, client := startProxy(t, members)
			checkWatchAcrossStall(t, members, proxy, client)
		})
	}
}

func TestProxyContinuesAfterAStallOnANewConnection(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3, stallTimeoutArgument)[:2]
	members[1].Stop()
	proxy, client := startProxy(t, members)
	waitForMetric(t, members[:1], "levee_watch_watchers", ownWatchCount)
	members[1].Start()
	checkWatchAcrossStall(t, members, proxy, client)
}
