package election_test

import (
	"bytes"
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/election"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/member/membertest"
)

const name = "name"

type client struct {
	*clientv3.Client
	t         *testing.T
	ctx       context.Context
	member    *membertest.Member
	locks     v3lockpb.LockClient
	elections v3electionpb.ElectionClient
}

func newClient(t *testing.T, member *membertest.Member) *client {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := member.NewClient()
	return &client{
		Client: c, t: t, ctx: ctx, member: member, locks: v3lockpb.NewLockClient(c.ActiveConnection()), elections: v3electionpb.NewElectionClient(c.ActiveConnection()),
	}
}

func (c *client) requireSuccess(_ any, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}

func (c *client) grantLease() int64 {
	lease, err := c.Grant(c.ctx, 600)
	require.NoError(c.t, err)
	return int64(lease.ID)
}

func startCall[Response any](call func() (Response, error)) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := call()
		result <- err
	}()
	return result
}

func (c *client) startLock(ctx context.Context, leaseID int64) <-chan error {
	return startCall(func() (any, error) {
		return c.locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: leaseID})
	})
}

func (c *client) startCampaign(leaseID int64, value string) <-chan error {
	return startCall(func() (any, error) {
		return c.elections.Campaign(c.ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID, Value: []byte(value)})
	})
}

func (c *client) releaseLock(leaseID int64) error {
	_, err := c.locks.Unlock(c.ctx, &v3lockpb.UnlockRequest{Key: []byte(name + "/" + strconv.FormatInt(leaseID, 16))})
	return err
}

// waitForWrites waits until the versions of the queue's keys add up to writeCount.
func (c *client) waitForWrites(writeCount int64) {
	for sum := int64(-1); sum != writeCount; time.Sleep(5 * time.Millisecond) {
		response, err := c.Get(c.ctx, name, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		require.NoError(c.t, err)
		sum = 0
		for _, keyValue := range response.Kvs {
			sum += keyValue.Version
		}
	}
}

func TestLockExcludesOtherMembersAndSurvivesAStop(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	first, second, third := newClient(t, members[0]), newClient(t, members[1]), newClient(t, members[2])
	var holderCount atomic.Int32
	var group errgroup.Group
	for _, c := range []*client{first, second, third, first, second, third} {
		leaseID := c.grantLease()
		group.Go(func() (err error) {
			for round := 0; round < 10 && err == nil; round++ {
				if err = <-c.startLock(c.ctx, leaseID); err == nil {
					assert.EqualValues(t, 1, holderCount.Add(1))
					time.Sleep(time.Millisecond)
					holderCount.Add(-1)
					err = c.releaseLock(leaseID)
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	session, err := concurrency.NewSession(third.Client, concurrency.WithTTL(600))
	require.NoError(t, err)
	mutex := concurrency.NewMutex(session, name)
	require.NoError(t, mutex.Lock(third.ctx))
	leaseID := first.grantLease()
	interrupted := first.startLock(first.ctx, leaseID)
	third.waitForWrites(2)
	members[0].Stop()
	require.Equal(t, codes.Unavailable, status.Code(<-interrupted))
	members[1].WaitUntilReady()
	repeated := second.startLock(second.ctx, leaseID)
	require.NoError(t, mutex.Unlock(third.ctx))
	require.NoError(t, <-repeated)
	require.ErrorIs(t, mutex.TryLock(third.ctx), concurrency.ErrLocked)
}

func TestWaitingCallsEndWithTheirCallerOrLease(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	holderID, waiterID, candidateID := c.grantLease(), c.grantLease(), c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	ctx, cancel := context.WithCancel(c.ctx)
	c.startLock(ctx, waiterID)
	c.waitForWrites(2)
	cancel()
	c.waitForWrites(1)

	// The cancellation of a call does not delete the key of its repetition.
	ctx, cancel = context.WithCancel(c.ctx)
	c.startLock(ctx, waiterID)
	c.waitForWrites(2)
	repeated := c.startLock(c.ctx, waiterID)
	c.waitForWrites(3)
	getAppliedIndex := func() uint64 {
		response, err := c.Status(c.ctx, c.Endpoints()[0])
		require.NoError(t, err)
		return response.RaftAppliedIndex
	}
	appliedIndex := getAppliedIndex()
	for cancel(); getAppliedIndex() == appliedIndex; {
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, c.releaseLock(holderID))
	require.NoError(t, <-repeated)

	lock, campaign := c.startLock(c.ctx, holderID), c.startCampaign(candidateID, "")
	c.waitForWrites(4)
	for _, leaseID := range []int64{holderID, candidateID, waiterID} {
		c.requireSuccess(c.Revoke(c.ctx, clientv3.LeaseID(leaseID)))
	}
	require.ErrorContains(t, <-lock, concurrency.ErrSessionExpired.Error())
	require.ErrorContains(t, <-campaign, concurrency.ErrElectionNotLeader.Error())
}

func TestObserverReceivesEveryValueOfEachLeader(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	observer, err := c.elections.Observe(c.ctx, &v3electionpb.LeaderRequest{Name: []byte(name)})
	require.NoError(t, err)
	requireValue := func(expected []byte) {
		response, err := observer.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Kv.Value)
	}
	first, err := c.elections.Campaign(c.ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Value: []byte("first")})
	require.NoError(t, err)
	require.NotZero(t, first.Leader.Lease)
	requireValue([]byte("first"))
	second := c.startCampaign(c.grantLease(), "second")
	values := [][]byte{[]byte("a"), bytes.Repeat([]byte("b"), 1<<20), []byte("c")}
	for _, value := range values {
		c.requireSuccess(c.elections.Proclaim(c.ctx, &v3electionpb.ProclaimRequest{Leader: first.Leader, Value: value}))
	}
	c.requireSuccess(c.elections.Resign(c.ctx, &v3electionpb.ResignRequest{Leader: first.Leader}))
	require.NoError(t, <-second)
	for _, value := range append(values, []byte("second")) {
		requireValue(value)
	}
}

func TestUnlockSucceedsWhenWaitingCallsFillTheMember(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0])
	holderID, waiterID := c.grantLease(), c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	var results []<-chan error
	for writes := c.Watch(c.ctx, name, clientv3.WithPrefix(), clientv3.WithRev(3)); ; {
		result := c.startLock(c.ctx, waiterID)
		select {
		case <-writes:
			results = append(results, result)
			require.Less(t, len(results), 2000)
			continue
		case err := <-result:
			require.ErrorContains(t, err, "overloaded, retry later")
		}
		break
	}
	require.NoError(t, c.releaseLock(holderID))
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestCleanupOfARepeatedCallKeepsTheKeyOfAHolder(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	putKey := func(key string) int64 {
		response, err := c.Put(c.ctx, key, "")
		require.NoError(t, err)
		return response.Header.Revision
	}
	const olderKey, key = name + "/older", name + "/repeated"
	putKey(olderKey)
	for _, isHeld := range []bool{false, true} {
		entry := &v3electionpb.LeaderKey{Name: []byte(name), Key: []byte(key), Rev: putKey(key)}
		cleanup := election.NewCleanup(entry, putKey(key))
		if putKey(name + "/newer"); isHeld {
			c.requireSuccess(c.Delete(c.ctx, olderKey))
		}
		c.requireSuccess(pb.NewKVClient(c.ActiveConnection()).Txn(c.ctx, cleanup))
		remaining, err := c.Get(c.ctx, key)
		require.NoError(t, err)
		require.Equal(t, isHeld, remaining.Count == 1)
		c.requireSuccess(c.Delete(c.ctx, name+"/newer"))
	}
}
