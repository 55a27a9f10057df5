package follow_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

func (p *clusterPair) waitForTargetStatus(isExpected func(changes.Status) bool) {
	require.Eventually(p.t, func() bool { return isExpected(p.readTargetStatus()) }, time.Minute, 10*time.Millisecond)
}

func TestStandbyOfAStandbyReadsProvisionalTTLsAgain(t *testing.T) {
	t.Parallel()
	// A listing rechecks only 256 confirmed TTLs.
	const leaseCount = 1500
	first := startClusterPair(t)
	first.followUntil("following the source")
	setLeases := func(firstID, lastID mvcc.LeaseID, ttlSeconds int64) {
		var batch changes.Batch
		for id := firstID; id <= lastID; id++ {
			batch = batch.Append(changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: ttlSeconds})
		}
		first.appendTargetBatch(batch)
	}
	setLeases(1, leaseCount, 60)
	second := newClusterPair(t, first.target, membertest.StartCluster(t, 1)[0])
	_, stop := startFollowing(t, second.options.Options, second.target)
	defer stop()
	readTTL := func(id mvcc.LeaseID) int64 {
		response, err := second.targetClient.TimeToLive(metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, "true"), clientv3.LeaseID(id))
		require.NoError(t, err)
		return response.GrantedTTL
	}
	second.waitForTargetStatus(func(status changes.Status) bool { return status.Phase == changes.Streaming })
	setLeases(1, leaseCount, 3600)
	// The second added lease shows that a whole listing has followed the change.
	for id := mvcc.LeaseID(leaseCount + 1); id <= leaseCount+2; id++ {
		setLeases(id, id, 3600)
		require.Eventually(t, func() bool { return readTTL(id) > 0 }, time.Minute, 10*time.Millisecond)
	}
	for id := mvcc.LeaseID(1); id <= leaseCount; id += 50 {
		require.EqualValues(t, 3600, readTTL(id), "lease %d", id)
	}
}

func TestOtherStandbyOfAFencedSourceIsNotComplete(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	var isReported atomic.Bool
	_, stop := startFollowing(t, p.getOptionsWithHook("lag unknown", func() { isReported.Store(true) }).Options, p.target)
	defer stop()
	p.waitForTargetStatus(func(status changes.Status) bool { return status.CompleteMicroseconds > 0 })
	require.NoError(t, getError(follow.CutOver(t.Context(), newOptions(t, p.source, membertest.StartCluster(t, 1)[0]))))
	switchTime, renewalCount := time.Now(), p.readTargetStatus().RenewalCount
	p.waitForTargetStatus(func(status changes.Status) bool { return status.RenewalCount > renewalCount+5 })
	require.Less(t, int64(p.readTargetStatus().CompleteMicroseconds), switchTime.UnixMicro())
	require.Eventually(t, isReported.Load, time.Minute, 10*time.Millisecond)

	p.unfenceSource()
	p.waitForTargetStatus(func(status changes.Status) bool { return int64(status.CompleteMicroseconds) > switchTime.UnixMicro() })
}

func TestReadinessProbeOfAStandbyNeedsOnlyAQuorum(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2)
	newClusterPair(t, membertest.StartCluster(t, 1)[0], members[0]).followUntil("following the source")
	getStatusCode := func(path string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, members[0].ClientURL+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode("/readyz"))
	require.Eventually(t, func() bool { return getStatusCode("/readyz?exclude=following") == http.StatusOK }, time.Minute, 10*time.Millisecond)
	members[1].Stop()
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode("/readyz?exclude=following"))
}
