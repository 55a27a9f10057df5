package lease_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

// The tests in this file reproduce https://github.com/etcd-io/etcd/issues/15247: a
// stalled leader revoked leases that clients had renewed with its successor, and
// acknowledged renewals that the successor never saw.

const (
	stallTTLSeconds = 5
	stallTTL        = stallTTLSeconds * time.Second
	stallDuration   = 3 * stallTTL
	renewalInterval = 200 * time.Millisecond
)

// observedLease records the history of one lease with one key.
type observedLease struct {
	// lastRenewalSendTime is when the last acknowledged renewal, or the grant, was sent.
	lastRenewalSendTime time.Time
	// deletionTime is when a watch reported the deletion of the key.
	deletionTime time.Time
}

// observeLease renews a new lease through renewer until renewalContext ends, and then
// waits for its expiry. It calls onStarted when the lease has its key.
func observeLease(renewalContext context.Context, t *testing.T, renewer, observer *clientv3.Client, key string, onStarted func()) (observed observedLease) {
	defer onStarted()
	observed.lastRenewalSendTime = time.Now()
	granted, err := renewer.Grant(t.Context(), stallTTLSeconds)
	if !assert.NoError(t, err) {
		return observed
	}
	put, err := renewer.Put(t.Context(), key, "", clientv3.WithLease(granted.ID))
	if !assert.NoError(t, err) {
		return observed
	}
	onStarted()
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for ; renewalContext.Err() == nil; time.Sleep(renewalInterval) {
			sendTime := time.Now()
			if _, err := renewer.KeepAliveOnce(renewalContext, granted.ID); err == nil {
				observed.lastRenewalSendTime = sendTime
			}
		}
	})
	watchContext, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	response := <-observer.Watch(watchContext, key, clientv3.WithRev(put.Header.Revision+1))
	deletionTime := time.Now()
	assert.Len(t, response.Events, 1, "the lease of %s did not expire", key)
	renewals.Wait()
	observed.deletionTime = deletionTime
	return observed
}

// checkLeasesAcrossStall renews half of the leases through the leader and half through a
// follower, while stallLeader is in effect for stallDuration, and for some time afterwards.
func checkLeasesAcrossStall(t *testing.T, leader, follower *clientv3.Client, stallLeader func() (resume func())) {
	renewalContext, stopRenewals := context.WithCancel(t.Context())
	defer stopRenewals()
	leases := make([]observedLease, 40)
	var started, finished sync.WaitGroup
	for index := range leases {
		started.Add(1)
		finished.Go(func() {
			renewer := []*clientv3.Client{leader, follower}[index%2]
			leases[index] = observeLease(renewalContext, t, renewer, follower, fmt.Sprint("key", index), sync.OnceFunc(started.Done))
		})
	}
	started.Wait()
	resume := stallLeader()
	// The write makes a leader with a blocked disk notice it.
	writeContext, cancel := context.WithTimeout(t.Context(), stallDuration)
	defer cancel()
	_, _ = follower.Put(writeContext, "write", "")
	<-writeContext.Done()
	resumeTime := time.Now()
	resume()
	time.Sleep(stallTTL / 2)
	stopRenewals()
	finished.Wait()

	for index, observed := range leases {
		require.GreaterOrEqual(t, observed.deletionTime.Sub(observed.lastRenewalSendTime), stallTTL, "lease %d", index)
		if index%2 == 1 {
			require.True(t, observed.deletionTime.After(resumeTime), "lease %d was renewed through a follower, but expired during the stall", index)
		}
	}
}

func TestLeaderWithBlockedSyncExpiresNoRenewedLease(t *testing.T) {
	t.Parallel()
	members := make([]*membertest.Member, 3)
	// A member's syncs block while its gate is locked.
	syncGates := make([]sync.RWMutex, len(members))
	for index := range members {
		members[index] = membertest.New(t, fmt.Sprint("m", index))
		members[index].LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				syncGates[index].RLock()
				defer syncGates[index].RUnlock()
			}
			return nil
		}))
	}
	membertest.StartMembers(members)
	isLeader := func(member *membertest.Member) bool {
		status, err := member.NewClient().Status(t.Context(), member.ClientURL)
		require.NoError(t, err)
		return status.Leader == status.Header.MemberId
	}
	leaderIndex := slices.IndexFunc(members, isLeader)
	checkLeasesAcrossStall(t, members[leaderIndex].NewClient(), members[(leaderIndex+1)%len(members)].NewClient(), func() func() {
		syncGates[leaderIndex].Lock()
		return syncGates[leaderIndex].Unlock
	})
	require.False(t, isLeader(members[leaderIndex]), "the stall did not depose the leader")
}

func TestPausedLeaderExpiresNoRenewedLease(t *testing.T) {
	t.Parallel()
	var members [3]atomic.Pointer[localcluster.Member]
	network := peerproxy.NewNetwork(func(index int) int { return members[index].Load().GetProcessID() })
	t.Cleanup(network.Close)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Command: []string{membertest.BuildBinary(t), "serve"}, MemberCount: len(members),
		ConfigureMember: func(member *localcluster.Member) error {
			members[member.Index].Store(member)
			address, err := network.AddMember(member.Index, strings.TrimPrefix(member.ListenPeerURL, "http://"))
			member.AdvertisePeerURL = "http://" + address
			return err
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	newClient := func(member *localcluster.Member) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	leader, err := cluster.FindLeader(t.Context())
	require.NoError(t, err)
	checkLeasesAcrossStall(t, newClient(leader), newClient(members[(leader.Index+1)%len(members)].Load()), func() func() {
		network.Isolate(leader.Index)
		require.NoError(t, leader.Pause())
		return func() {
			// Without the partition it would learn of its successor before it could act as the leader.
			require.NoError(t, leader.Resume())
			time.Sleep(500 * time.Millisecond)
			network.Heal()
		}
	})
}
