package divergence_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/datadir"
)

// getDisputedRevision repeats its call, because the start of a dispute closes connections.
func getDisputedRevision(t *testing.T, m *membertest.Member) (revision int64) {
	client := m.NewClient()
	require.Eventually(t, func() bool {
		status, err := client.Status(t.Context(), m.ClientURL)
		if err == nil {
			revision = status.Header.Revision
		}
		return err == nil
	}, timeout, 20*time.Millisecond)
	return revision
}

// markUnconfirmedCopy stops m, and marks it as the receiver of a snapshot.
func markUnconfirmedCopy(t *testing.T, m *membertest.Member) (markerPath string) {
	m.Stop()
	directory, err := datadir.Open(vfs.Default, m.DataDirectory)
	require.NoError(t, err)
	generation := directory.GetGeneration()
	require.NoError(t, errors.Join(directory.MarkUnconfirmedCopy(generation, 1), directory.Close()))
	return filepath.Join(generation.Path, "unconfirmed")
}

func TestMajorityConfirmsACopy(t *testing.T) {
	t.Parallel()
	receiver := membertest.StartCluster(t, 3)[0]
	markerPath := markUnconfirmedCopy(t, receiver)
	require.FileExists(t, markerPath)
	receiver.Start()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { require.NoFileExists(attempt, markerPath) }, timeout, 20*time.Millisecond)
}

func TestDisputeExpiresNoLeaseAndEndsWhenTheOperatorConfirmsACopy(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 3
	members := membertest.StartCluster(t, 3)
	diverged, healthy, receiver := members[0], members[1], members[2]
	injectDivergence(t, diverged)
	// No hash that was agreed earlier may settle the dispute, or confirm the copy.
	healthy.Stop()
	markerPath := markUnconfirmedCopy(t, receiver)
	healthy.Start()
	receiver.Start()
	healthy.WaitUntilReady()
	client := healthy.NewClient()
	lease, err := client.Grant(t.Context(), ttlSeconds)
	require.NoError(t, err)
	// On a saturated machine the lease can expire first. The revision then stays, too.
	_, _ = client.Put(t.Context(), "leased", "", clientv3.WithLease(lease.ID))

	running, err := startFallibleMember(t, diverged)
	require.NoError(t, err)
	for _, m := range members {
		waitForMetric(t, m, "levee_state_hash_disputed", 1)
		requireSuspended(t, m)
	}
	revision := getDisputedRevision(t, healthy)
	time.Sleep((ttlSeconds + 1) * time.Second)
	require.Equal(t, revision, getDisputedRevision(t, healthy), "a lease has expired while it could not be renewed")

	require.NoError(t, os.Remove(markerPath))
	requireStopAndReplacement(t, diverged, running, healthy)
	require.Eventually(t, func() bool {
		leases, err := client.Leases(t.Context())
		return err == nil && len(leases.Leases) == 0
	}, timeout, 20*time.Millisecond, "the lease does not expire after the dispute")
}
