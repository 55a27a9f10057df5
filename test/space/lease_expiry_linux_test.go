package space

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/localcluster"
)

// startMemberWithRenewedLease returns a sole member whose keys all have one lease, and 6 MB of tombstones.
func startMemberWithRenewedLease(t *testing.T) (_ *workload, _ *localcluster.Member, stopRenewals func()) {
	const ttlSeconds, keyCount = 4, 512
	w := startCluster(t, 1, 128<<20).startWorkload(workloadShape{keySizeBytes: 4000, leasedKeyInterval: 1}, rand.New(rand.NewPCG(1, 0)))
	member := w.getLeader()
	lease, err := w.writer.Grant(w.newContext(), ttlSeconds)
	require.NoError(t, err)
	w.lease = lease.ID
	renewalContext, stopRenewals := context.WithCancel(t.Context())
	t.Cleanup(stopRenewals)
	_, err = w.writer.KeepAlive(renewalContext, lease.ID)
	for err == nil && len(w.valueSeeds) < keyCount {
		err = w.writeBatch()
	}
	require.NoError(t, err)
	return w, member, stopRenewals
}

func (w *workload) requireLiveLease() {
	_, err := w.writer.KeepAliveOnce(w.newContext(), w.lease)
	require.NoError(w.t, err, "the renewed lease must outlast the filling of the disk")
}

// The other program takes all free space from the last Put until the keys are deleted.
func TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts(t *testing.T) {
	w, member, stopRenewals := startMemberWithRenewedLease(t)
	w.fillDisk(member)
	w.requireLiveLease()
	stopRenewals()
	w.waitUntil("the keys of the lease are deleted", func() bool {
		w.fillDisk(member)
		require.NotContains(t, member.ReadLogTail(), "delete fewer keys at a time", "the expired lease keeps its keys")
		return w.writer.hasKeyCount(w.newContext(), 0)
	})
	w.fillDisk(member)
	w.writer.compactPhysically()
}

// Applying tombstones that no flush can store would stop all reads, so the expiry must wait instead.
func TestExpiryWaitsOnAFullDiskWithoutTheReserve(t *testing.T) {
	w, member, stopRenewals := startMemberWithRenewedLease(t)
	fillUntilLogged := func(message string) {
		w.waitUntil("the member logs "+message, func() bool {
			w.fillDisk(member)
			return strings.Contains(member.ReadLogTail(), message)
		})
	}
	w.fillDiskAndReserve(member, 0)
	fillUntilLogged("accepts no entries")
	w.requireLiveLease()
	stopRenewals()
	fillUntilLogged("delete fewer keys at a time")
	w.requireData()
	lease, err := w.writer.TimeToLive(w.newContext(), w.lease)
	require.NoError(t, err)
	require.LessOrEqual(t, lease.TTL, int64(0))

	w.deleteFiller(member)
	w.waitUntil("the keys of the lease are deleted", func() bool { return w.writer.hasKeyCount(w.newContext(), 0) })
}
