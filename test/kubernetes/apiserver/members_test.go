package apiserver

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

// storageCluster is three members with kubeadm's flags and mutual TLS.
type storageCluster struct {
	*localcluster.Cluster
	// clientFiles is the certificate of kube-apiserver.
	clientFiles transport.TLSInfo
	client      *clientv3.Client
	// metricsURLs is indexed by Member.Index.
	metricsURLs []string
}

func reservePorts(t *testing.T) *localcluster.PortPair {
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	return ports
}

func startStorageCluster(t *testing.T, binaryPath string) *storageCluster {
	// kubeadm's pod runs `etcd` with no subcommand.
	entryPoint := filepath.Join(t.TempDir(), "etcd")
	require.NoError(t, os.Symlink(binaryPath, entryPoint))
	authority := membertest.NewAuthority(t)
	c := &storageCluster{clientFiles: authority.Issue("kube-apiserver-etcd-client")}
	var err error
	c.Cluster, err = localcluster.New(localcluster.Options{
		Command: []string{entryPoint}, MemberCount: 3, DataDirectory: t.TempDir(),
		ExtraEnvironment: []string{"ETCD_MEMORY_BUDGET=512MiB", "ETCD_WITNESS_DIRECTORY=" + t.TempDir()},
		ConfigureMember: func(member *localcluster.Member) error {
			for _, url := range []*string{&member.ClientURL, &member.ListenPeerURL, &member.AdvertisePeerURL} {
				*url = "https" + (*url)[len("http"):]
			}
			ports, server, peer := reservePorts(t), authority.Issue(member.Name), authority.Issue(member.Name)
			c.metricsURLs = append(c.metricsURLs, fmt.Sprintf("http://127.0.0.1:%d", ports.PeerPort))
			member.ExtraArguments = []string{
				fmt.Sprintf("--listen-client-urls=https://127.0.0.1:%d,%s", ports.ClientPort, member.ClientURL),
				"--cert-file=" + server.CertFile, "--key-file=" + server.KeyFile,
				"--trusted-ca-file=" + server.TrustedCAFile, "--client-cert-auth=true",
				"--peer-cert-file=" + peer.CertFile, "--peer-key-file=" + peer.KeyFile,
				"--peer-trusted-ca-file=" + peer.TrustedCAFile, "--peer-client-cert-auth=true",
				"--listen-metrics-urls=" + c.metricsURLs[member.Index], "--snapshot-count=10000",
				"--feature-gates=InitialCorruptCheck=true", "--watch-progress-notify-interval=5s",
			}
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, member := range c.GetMembers() {
			assert.NoError(t, member.GetExitError())
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", member.Name, member.ReadLogTail())
			}
		}
		require.NoError(t, c.Close())
	})
	for _, member := range c.GetMembers() {
		require.NoError(t, member.Start())
	}
	for _, member := range c.GetMembers() {
		c.waitUntilReady(t, member)
	}
	clientTLS, err := c.clientFiles.ClientConfig()
	require.NoError(t, err)
	c.client, err = clientv3.New(clientv3.Config{Endpoints: c.GetEndpoints(), TLS: clientTLS, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })
	return c
}

// waitUntilReady waits for the kubelet's liveness and readiness probes.
func (c *storageCluster) waitUntilReady(t *testing.T, member *localcluster.Member) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		c.fetchPage(t, member, "/livez")
		c.fetchPage(t, member, "/readyz")
	}, waitTimeout, pollInterval)
}

func (c *storageCluster) fetchPage(t require.TestingT, member *localcluster.Member, path string) []byte {
	response, err := http.Get(c.metricsURLs[member.Index] + path)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return body
}

// findLeader returns the member that reports itself as the leader.
func (c *storageCluster) findLeader(t *testing.T) (leader *localcluster.Member) {
	require.Eventually(t, func() bool {
		for _, member := range c.GetMembers() {
			if status, err := c.client.Status(t.Context(), member.ClientURL); err == nil && status.Leader == status.Header.MemberId {
				leader = member
			}
		}
		return leader != nil
	}, waitTimeout, pollInterval, "no member is the leader")
	return leader
}

// countCalls returns the number of finished calls that have all of labels, on all members.
func (c *storageCluster) countCalls(t *testing.T, labels map[string]string) (callCount float64) {
	for _, member := range c.GetMembers() {
		callCount += parseMetrics(t, c.fetchPage(t, member, "/metrics")).sumCounters("grpc_server_handled_total", labels)
	}
	return callCount
}
