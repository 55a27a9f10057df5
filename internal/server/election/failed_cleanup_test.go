package election_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// waitingLock is a Lock call of waiterID that waits for holderID, on the first of two members.
type waitingLock struct {
	*client
	members            []*membertest.Member
	holderID, waiterID int64
	result             <-chan error
}

func startWaitingLock(t *testing.T) *waitingLock {
	members := membertest.StartCluster(t, 2)
	w := &waitingLock{client: newClient(t, members[0]), members: members}
	w.holderID, w.waiterID = w.grantLease(), w.grantLease()
	require.NoError(t, <-w.startLock(w.ctx, w.holderID))
	w.result = w.startLock(clientv3.WithRequireLeader(w.ctx), w.waiterID)
	// A call that has yet to learn of its write cannot delete its key.
	w.waitForWatchers(1)
	return w
}

// interruptQuorum returns once the call has failed, and the cluster serves again.
func (w *waitingLock) interruptQuorum() {
	w.members[1].Stop()
	require.ErrorIs(w.t, <-w.result, rpctypes.ErrGRPCNoLeader)
	w.members[1].Start()
	w.members[0].WaitUntilReady()
}

func (w *waitingLock) waitForWatchers(watcherCount int) {
	require.Eventually(w.t, func() bool {
		response, err := http.Get(w.members[0].ClientURL + "/metrics")
		if err != nil {
			return false
		}
		defer func() { _ = response.Body.Close() }()
		metrics, err := io.ReadAll(response.Body)
		return err == nil && bytes.Contains(metrics, fmt.Appendf(nil, "\nlevee_watch_watchers %d\n", watcherCount))
	}, time.Minute, 10*time.Millisecond)
}

func (c *client) newSession(leaseID int64) *concurrency.Session {
	session, err := concurrency.NewSession(c.Client, concurrency.WithLease(clientv3.LeaseID(leaseID)), concurrency.WithContext(c.ctx))
	require.NoError(c.t, err)
	return session
}

// requireNameIsHeld requires that another lease cannot acquire the name for duration.
func (c *client) requireNameIsHeld(duration time.Duration) {
	mutex := concurrency.NewMutex(c.newSession(c.grantLease()), name)
	for deadline := time.Now().Add(duration); ; time.Sleep(50 * time.Millisecond) {
		require.ErrorIs(c.t, mutex.TryLock(c.ctx), concurrency.ErrLocked, "two clients hold the name")
		if time.Now().After(deadline) {
			return
		}
	}
}

// Mutex and Election use an existing key of their lease without a write, so only the record of service keys shows that they have done so.
func TestCallThatHasFailedDeletesNoKeyOfTheConcurrencyPackage(t *testing.T) {
	t.Parallel()
	for typeName, test := range map[string]struct {
		acquireName func(context.Context, *concurrency.Session) error
		// Election does not read its key after its wait, so it also misses a deletion that precedes the release.
		releaseDelay time.Duration
	}{
		"Mutex": {func(ctx context.Context, s *concurrency.Session) error {
			return concurrency.NewMutex(s, name).Lock(ctx)
		}, 0},
		"Election": {func(ctx context.Context, s *concurrency.Session) error {
			return concurrency.NewElection(s, name).Campaign(ctx, "")
		}, 2 * time.Second},
	} {
		t.Run(typeName, func(t *testing.T) {
			t.Parallel()
			w := startWaitingLock(t)
			session := w.newSession(w.waiterID)
			acquired := startCall(func() (any, error) { return nil, test.acquireName(w.ctx, session) })
			w.waitForWatchers(2)
			w.interruptQuorum()
			w.requireNameIsHeld(test.releaseDelay)
			require.NoError(t, w.releaseLock(w.holderID))
			require.NoError(t, <-acquired)
			w.requireNameIsHeld(2*time.Second - test.releaseDelay)
		})
	}
}

func (w *waitingLock) waitForCleanup(timeout time.Duration) {
	require.Eventually(w.t, func() bool {
		queue, err := w.Get(w.ctx, name, clientv3.WithPrefix())
		return err == nil && len(queue.Kvs) == 1 && queue.Kvs[0].Lease == w.holderID
	}, timeout, 10*time.Millisecond, "the key of the failed call blocks the name")
}

func TestCallThatLosesItsQuorumLeavesNoKey(t *testing.T) {
	t.Parallel()
	w := startWaitingLock(t)
	w.interruptQuorum()
	w.waitForCleanup(time.Minute)
}

func TestCallWhoseMemberRestartsLeavesNoKey(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the key of the failed call blocks the name", func(t *testing.T) {
		w := startWaitingLock(t)
		w.members[1].Stop()
		require.ErrorIs(t, <-w.result, rpctypes.ErrGRPCNoLeader)
		w.members[0].Stop()
		w.members[0].Start()
		w.members[1].Start()
		w.members[0].WaitUntilReady()
		w.waitForCleanup(2 * time.Second)
	})
}

func TestCallWhoseMemberIsRemovedLeavesNoKey(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the key of the failed call blocks the name", func(t *testing.T) {
		members := membertest.StartCluster(t, 3)
		removed := newClient(t, members[0])
		w := &waitingLock{client: newClient(t, members[1]), members: members, holderID: removed.grantLease()}
		require.NoError(t, <-removed.startLock(removed.ctx, w.holderID))
		removed.startLock(removed.ctx, removed.grantLease())
		w.waitForWatchers(1)
		status, err := removed.Status(removed.ctx, members[0].ClientURL)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			_, err := w.MemberRemove(w.ctx, status.Header.MemberId)
			return err == nil || errors.Is(err, rpctypes.ErrMemberNotFound)
		}, time.Minute, 100*time.Millisecond)
		_ = members[0].WaitForFailure() // The removal is the failure.
		members[1].WaitUntilReady()
		w.waitForCleanup(2 * time.Second)
	})
}

func TestRepeatedCleanupDeletesOnlyAKeyThatWaits(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	holderID := c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	for _, isHeld := range []bool{false, true} {
		waiterID, txnCount := c.grantLease(), 0
		// The Txns are the write, the read of the queue, the cleanup and its repetition.
		err := c.runInterceptedCampaign(c.ctx, waiterID, func(_ *pb.TxnRequest, execute func() error) error {
			if txnCount++; txnCount == 2 || txnCount == 3 {
				return rpctypes.ErrGRPCNoLeader
			} else if txnCount == 4 && isHeld {
				require.NoError(t, c.releaseLock(holderID))
			}
			return execute()
		})
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
		require.Equal(t, 4, txnCount)
		remaining, err := c.Get(c.ctx, fmt.Sprintf("%s/%x", name, waiterID))
		require.NoError(t, err)
		require.Equal(t, isHeld, remaining.Count == 1)
	}
}

func TestCanceledCallDeletesNoKeyOfAMutex(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	leaseID := c.grantLease()
	c.runLateCampaign(leaseID, 1, func() {
		require.NoError(t, concurrency.NewMutex(c.newSession(leaseID), name).Lock(c.ctx))
	})
	c.requireNameIsHeld(0)
}

func TestCanceledCallDeletesNoKeyOfAnElection(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	leaseID := c.grantLease()
	c.runLateCampaign(leaseID, 1, func() {
		// With another value, the Election would write the key.
		require.NoError(t, concurrency.NewElection(c.newSession(leaseID), name).Campaign(c.ctx, "late"))
	})
	c.requireNameIsHeld(0)
}

// The call writes the key after the Election has created or adopted it. An Election does not read its key after its wait.
func TestCanceledCallDeletesNoKeyOfAnElectionThatAlreadyWaits(t *testing.T) {
	t.Parallel()
	for _, isAdopted := range []bool{false, true} {
		members := membertest.StartCluster(t, 1)
		w := &waitingLock{client: newClient(t, members[0]), members: members}
		w.holderID, w.waiterID = w.grantLease(), w.grantLease()
		require.NoError(t, <-w.startLock(w.ctx, w.holderID))
		var elected <-chan error
		startElection := func() {
			candidate := concurrency.NewElection(w.newSession(w.waiterID), name)
			elected = startCall(func() (any, error) { return nil, candidate.Campaign(w.ctx, "late") })
			w.waitForWatchers(1)
		}
		if isAdopted {
			w.runLateCampaign(w.waiterID, 1, startElection)
		} else {
			startElection()
		}
		w.runLateCampaign(w.waiterID, 2, func() {})
		require.NoError(t, w.releaseLock(w.holderID))
		require.NoError(t, <-elected)
		w.requireNameIsHeld(0)
	}
}

func TestCallsOfAMemberThatStopsLeaveNoKey(t *testing.T) {
	t.Parallel()
	const waiterCount = 20
	members := membertest.StartCluster(t, 3)
	for index, stopped := range members {
		c, observer := newClient(t, stopped), newClient(t, members[(index+1)%len(members)])
		w := &waitingLock{client: observer, members: members[index:], holderID: c.grantLease()}
		require.NoError(t, <-c.startLock(c.ctx, w.holderID))
		for range waiterCount {
			c.startLock(c.ctx, c.grantLease())
		}
		w.waitForWatchers(waiterCount)
		stopped.Stop()
		w.waitForCleanup(time.Minute)
		require.NoError(t, observer.releaseLock(w.holderID))
		stopped.Start()
		stopped.WaitUntilReady()
	}
}

// A Mutex that finds its key sends a Txn whose executed branch only reads.
func TestRepeatedMutexWritesNothing(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	mutex := concurrency.NewMutex(c.newSession(c.grantLease()), name)
	require.NoError(t, mutex.Lock(c.ctx))
	revision := mutex.Header().Revision
	require.NoError(t, mutex.Lock(c.ctx))
	require.Equal(t, revision, mutex.Header().Revision)
}
