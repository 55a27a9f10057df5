package migration

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"levee.example/levee/internal/tools/expectedfailure"
)

// getDocumentedStopCommand returns the script of docs/migration.md for the current processes.
func (c *processCluster) getDocumentedStopCommand(t *testing.T) string {
	manual, err := os.ReadFile("../../docs/migration.md")
	require.NoError(t, err)
	script := regexp.MustCompile("send_signal TERM\n[^`]+").Find(manual)
	require.NotEmpty(t, script)
	return fmt.Sprintf("send_signal() { %s; }\n%s", strings.Replace(c.getKillCommand(), "KILL", "$1", 1), script)
}

func (m etcdMigration) restartSourceWithFlags(extraFlags ...string) {
	etcd := m.source.processes[0]
	etcd.kill()
	m.source.processes[0] = startProcess(m.t, append(etcd.command.Args, extraFlags...)...)
	m.source.members[0].WaitUntilReady()
}

// addSourceListeners restarts etcd with a further client listener at each of hosts, each with a stream that makes its drain last 5.4 s. It returns their clients.
func (m etcdMigration) addSourceListeners(hosts ...string) (clients []*clientv3.Client) {
	urls := []string{m.source.endpoints[0]}
	for _, host := range hosts {
		urls = append(urls, strings.Replace(urls[0], "127.0.0.1", host, 1))
	}
	m.restartSourceWithFlags("--listen-client-urls", strings.Join(urls, ","))
	for _, url := range urls[1:] {
		client := newClient(m.t, clientv3.Config{Endpoints: []string{url}})
		require.NoError(m.t, getError(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(m.t.Context(), grpc.WaitForReady(true))))
		clients = append(clients, client)
	}
	return clients
}

func (m etcdMigration) addSourceUser() {
	require.NoError(m.t, getError(m.source.members[0].NewClient().UserAdd(m.t.Context(), "user", "password")))
}

func TestDocumentedStopAllowsAFinalCheck(t *testing.T) {
	t.Parallel()
	// etcd usually drains its listeners in the order of their URLs.
	for name, hosts := range map[string][]string{"one_listener": nil, "advertised_first": {"127.0.0.2"}, "advertised_last": {"127.0.0.10"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startEtcdMigration(t)
			m.addSourceListeners(hosts...)
			m.addSourceUser()
			cutover := m.startUntil("will serve only if", "cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t))
			require.NoError(t, cutover.waitForExit())
		})
	}
}

func TestDocumentedStopWaitsForAnUnadvertisedSourceEndpoint(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	// The advertised listener usually drains first.
	clients := m.addSourceListeners("127.0.0.2")
	m.addSourceUser()
	m.migrator = newMigrator(t, m.binary, clients[0].Endpoints(), []string{m.target.ClientURL})
	require.NoError(t, m.startUntil("stopping the source", "cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t)).waitForExit())
}

func TestDocumentedStopEndsIfItsSignalsReachNoMember(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	_, script, _ := strings.Cut(m.source.getDocumentedStopCommand(t), "\n")
	cutover := m.startUntil("the source serves again", "cutover", "--stop-timeout=1s", "--stop-source-command", "send_signal() { return 255; }\n"+script)
	require.Error(t, cutover.waitForExit())
	require.NoError(t, getError(m.sourceClient.Put(t.Context(), "key", "value")))
}

func TestDocumentedStopAllowsAFinalCheckIfAnAdvertisedClientURLReachesTheTarget(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.restartSourceWithFlags("--advertise-client-urls", m.target.ClientURL)
	m.addSourceUser()
	require.NoError(t, m.startUntil("stopping the source", "cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t)).waitForExit())
}

func TestDocumentedStopAllowsAFinalCheckThroughAProxyAtTheSourceEndpoint(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.addSourceUser()
	m.migrator = newMigrator(t, m.binary, []string{startTCPProxy(t.Context(), t, m.source.endpoints[0], 0)}, []string{m.target.ClientURL})
	require.NoError(t, m.startUntil("stopping the source", "cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t)).waitForExit())
}

func TestDocumentedStopAllowsAFinalCheckBesideAGatewayWatch(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	expectedfailure.Run(t, "stopped without a final check", func(t *testing.T) {
		m := startEtcdMigration(t)
		m.addSourceUser()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, m.source.endpoints[0]+"/v3/watch", strings.NewReader(`{"create_request":{"key":"eA=="}}`))
		require.NoError(t, err)
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }() // etcd has closed the connection.
		require.NoError(t, m.startUntil("stopping the source", "cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t)).waitForExit())
	})
}

// startTCPProxy forwards url to backendURL. Like HAProxy, it keeps a connection for retryDuration if the backend refuses it.
// Once resetContext has ended, it resets every connection.
func startTCPProxy(resetContext context.Context, t *testing.T, backendURL string, retryDuration time.Duration) (url string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for {
			frontend, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer func() { _ = frontend.Close() }() // No result depends on it.
				defer context.AfterFunc(resetContext, func() {
					_ = frontend.(*net.TCPConn).SetLinger(0) // The connection may be closed already.
					_ = frontend.Close()
				})()
				backend, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(backendURL, "http://"))
				if err != nil {
					time.Sleep(retryDuration)
					return
				}
				go func() {
					_, _ = io.Copy(backend, frontend) // Any result ends the connection.
					_ = backend.Close()
				}()
				_, _ = io.Copy(frontend, backend)
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestChangeOfUsersAfterTheCutoversListenerHasClosedIsNotLost(t *testing.T) {
	t.Parallel()
	// etcd usually drains its listeners in the order of their URLs, so the last one accepts calls until the second has closed.
	for range 10 {
		m := startEtcdMigration(t)
		otherClients := m.addSourceListeners("127.0.0.2", "127.0.0.3")
		m.addSourceUser()
		stream, err := pb.NewLeaseClient(m.sourceClient.ActiveConnection()).LeaseKeepAlive(t.Context(), grpc.WaitForReady(true))
		require.NoError(t, err)
		cutover := m.startUntil("stopping the source", "cutover", "--stop-source-command", m.getSignalCommand("TERM"))
		require.Error(t, getError(stream.Recv()))
		if slices.ContainsFunc(otherClients, func(client *clientv3.Client) bool {
			return getError(pb.NewAuthClient(client.ActiveConnection()).UserDelete(t.Context(), &pb.AuthUserDeleteRequest{Name: "user"})) == nil
		}) {
			require.False(t, cutover.waitForLine("promoting the target"), "the target has a user whose deletion etcd has acknowledged")
			return
		}
		cutover.kill()
	}
	require.FailNow(t, "the cutover's listener never drained first")
}

func TestChangeOfUsersAfterAResetOfTheCutoversConnectionsIsNotLost(t *testing.T) {
	t.Parallel()
	// etcd usually drains the cutover's listener first, and the other one accepts calls until then.
	for range 10 {
		m := startEtcdMigration(t)
		resetContext, resetConnections := context.WithCancel(t.Context())
		t.Cleanup(resetConnections)
		proxyURL, etcd := startTCPProxy(resetContext, t, m.source.endpoints[0], 0), m.source.processes[0].command
		etcd.Args = append(etcd.Args, "--advertise-client-urls", proxyURL)
		otherClient := m.addSourceListeners("127.0.0.2")[0]
		m.migrator = newMigrator(t, m.binary, []string{proxyURL}, []string{m.target.ClientURL})
		m.addSourceUser()
		// This stream prolongs the drain beyond the reset.
		connection := m.sourceClient.ActiveConnection()
		require.NoError(t, getError(pb.NewLeaseClient(connection).LeaseKeepAlive(t.Context(), grpc.WaitForReady(true))))
		cutover := m.startUntil("stopping the source", "cutover", "--stop-source-command", m.getSignalCommand("TERM"))
		require.True(t, connection.WaitForStateChange(t.Context(), connectivity.Ready))
		// The cutover checks the users every 125 ms of the drain, and reports nothing of that. It must not promote after any number of checks.
		time.Sleep(time.Second)
		resetConnections()
		if getError(pb.NewAuthClient(otherClient.ActiveConnection()).UserDelete(t.Context(), &pb.AuthUserDeleteRequest{Name: "user"})) == nil {
			require.False(t, cutover.waitForLine("promoting the target"), "the target has a user whose deletion etcd has acknowledged")
			return
		}
		cutover.kill()
	}
	require.FailNow(t, "the cutover's listener never drained first")
}

// A draining etcd runs the calls that have begun. The cutover notices the change only if a check falls between it and SIGKILL.
func TestChangeOfUsersThatBeganBeforeTheDrainIsNotLost(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	expectedfailure.RunIntermittent(t, "the target has a user whose deletion etcd has acknowledged", func(t *testing.T) {
		m := startEtcdMigration(t)
		m.addSourceUser()
		connection := m.sourceClient.ActiveConnection()
		call, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, pb.Auth_UserDelete_FullMethodName, grpc.WaitForReady(true))
		require.NoError(t, err)
		cutover := m.startUntil("stopping the source", "cutover", "--stop-source-command", m.getSignalCommand("TERM"))
		require.True(t, connection.WaitForStateChange(t.Context(), connectivity.Ready))
		// The cutover reports no single check, and makes one every 125 ms.
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, call.SendMsg(&pb.AuthUserDeleteRequest{Name: "user"}))
		require.NoError(t, call.RecvMsg(&pb.AuthUserDeleteResponse{}))
		m.source.processes[0].kill()
		require.False(t, cutover.waitForLine("promoting the target"), "the target has a user whose deletion etcd has acknowledged")
	})
}

func (m etcdMigration) advertisePeerURL(url string) {
	members, err := m.sourceClient.MemberList(m.t.Context())
	require.NoError(m.t, err)
	require.NoError(m.t, getError(m.sourceClient.MemberUpdate(m.t.Context(), members.Members[0].ID, []string{url})))
}

// etcd's default peer URL is http://localhost:2380, where the target can listen on the cutover's machine. These tests use the target's own port.
func (m etcdMigration) advertiseLocalhost(scheme string) {
	m.advertisePeerURL(strings.Replace(m.target.PeerURL, "http://127.0.0.1", scheme+"://localhost", 1))
}

func TestCutoverRefusesBeforeTheFenceIfNoCheckCanBeFinal(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.advertiseLocalhost("http")
	m.addSourceUser()
	cutover := m.startCommand("cutover", "--stop-source-command", m.source.getDocumentedStopCommand(t))
	require.False(t, cutover.waitForLine("fencing the source"))
	require.Error(t, cutover.waitForExit())
	require.NoError(t, getError(m.sourceClient.Put(t.Context(), "key", "")))
}

func TestCutoverPromotesAfterItsTimeoutIfAPeerURLIsNotEtcdsListener(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"http", "https", "proxy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, expectedText := startEtcdMigration(t), "writes will pause for at least 15s"
			if name == "proxy" {
				m.advertisePeerURL(startTCPProxy(t.Context(), t, m.source.members[0].PeerURL, 2500*time.Millisecond))
				expectedText = "waiting up to 15s"
			} else {
				m.advertiseLocalhost(name)
			}
			cutover := m.startCommand("cutover", "--stop-timeout=15s", "--stop-source-command", m.source.getDocumentedStopCommand(t))
			require.True(t, cutover.waitForLine(expectedText))
			require.NoError(t, cutover.waitForExit())
		})
	}
}
