package migration

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

// runResetDuringGracefulStop closes the cutover's connections to an etcd that has got SIGTERM, after a partition of partitionDuration.
func runResetDuringGracefulStop(t *testing.T, partitionDuration time.Duration, hasDirectPeers bool) {
	binary := membertest.BuildBinary(t)
	o := &operator{testbed: startTestbed(t, []string{"etcd"}, []string{binary, "serve", "--memory-budget=256MiB", "--log-segment-size=4MiB"}, hasDirectPeers), needsStopCommand: true, stopSignal: syscall.SIGTERM}
	o.migrator = newMigrator(t, binary, o.source.proxiedEndpoints, o.target.proxiedEndpoints)
	renewals, err := pb.NewLeaseClient(o.source.client.ActiveConnection()).LeaseKeepAlive(t.Context())
	require.NoError(t, err)
	require.True(t, o.waitForLine(o.startCutover("--stop-timeout=15s"), stopStartedLine))
	o.injectFault(fault{cutoverSubject, sourcePartitionFault}, "")
	time.Sleep(partitionDuration)
	o.serveStopRequest()
	o.waitUntilSourceRefuses()
	o.endFault(true)
	o.waitForCutover()
	if readPhase(t, o.target.GetEndpoints()) == changes.Promoted {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports a failed stream.
		require.Error(t, getError(renewals.Recv()), "etcd answers a renewal beside the target")
	}
}

func TestPartitionDuringAGracefulStopIsNoProofOfTheStop(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	runResetDuringGracefulStop(t, 3*time.Second, false)
}

func TestResetDuringAGracefulStopIsNoProofOfTheStop(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	for name, hasDirectPeers := range map[string]bool{"direct_peers": true, "proxied_peers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runResetDuringGracefulStop(t, 0, hasDirectPeers)
		})
	}
}
