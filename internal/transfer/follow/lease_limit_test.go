package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// The source ends with as many leases as both clusters allow. It is a scripted standby, which gets them faster than by grants.
func TestEndedLeasesOfABacklogDoNotCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	const firstID, endedCount = mvcc.LeaseID(1_000_000), 2000
	maxCount := mvcc.LeaseID(budget.GetMaxLeaseBytes(budget.MinimumBytes) / lease.TimerSizeBytes)
	source := membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0]
	session := startScriptedSession(t, source)
	session.endSnapshot()
	put := session.newPut()
	var backlog []changes.Change
	// addCycle replaces the key's lease by id, and removes the previous one.
	addCycle := func(id mvcc.LeaseID) {
		put.Lease = id
		backlog = append(backlog, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: 600}, put, changes.Change{Kind: changes.RemoveLease, Lease: id - 1})
		put.Revision, put.Version = put.Revision+1, put.Version+1
	}
	sendBacklog := func() {
		for batch := range slices.Chunk(backlog, 3000) {
			session.executeAction(changes.AppendBatch, batch...)
		}
		backlog = nil
	}
	addCycle(firstID)
	sendBacklog()
	p := newClusterPair(t, source, membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0])
	p.followUntil("following the source")

	for offset := range mvcc.LeaseID(endedCount) {
		addCycle(firstID + 1 + offset)
	}
	for id := mvcc.LeaseID(1); id < maxCount; id++ {
		backlog = append(backlog, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: 600})
	}
	sendBacklog()
	_, stop := startFollowing(t, p.options.Options, p.target)
	targetContext := metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, "true")
	require.Eventually(t, func() bool {
		if p.readTargetStatus().ConfirmedLeaseRevision < session.status.Revision {
			return false
		}
		leases, err := p.targetClient.Leases(targetContext)
		return err == nil && len(leases.Leases) == int(maxCount)
	}, 2*time.Minute, 100*time.Millisecond)
	stop()
	p.promoteTarget()
	require.Zero(t, p.readTargetTTL(clientv3.LeaseID(put.Lease-1)))
	require.EqualValues(t, 600, p.readTargetTTL(clientv3.LeaseID(put.Lease)))
}
