package auth_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/member/membertest"
)

func TestLockThatLosesItsAuthorizationDeletesItsKey(t *testing.T) {
	t.Parallel()
	for name, revoke := range map[string]func(*cluster){
		"password":   func(c *cluster) { c.requireSuccess(c.root.UserChangePassword(c.ctx, "alice", "another")) },
		"permission": func(c *cluster) { c.revokePrefix("/a/") },
		"user":       func(c *cluster) { c.requireSuccess(c.root.UserDelete(c.ctx, "alice")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			holder, err := c.root.Put(c.ctx, "/a/lock/holder", "")
			require.NoError(t, err)
			locks, alice, result := v3lockpb.NewLockClient(c.dialMember(c.members[0])), c.authenticateUser(c.members[0], "alice"), make(chan error, 1)
			go func() {
				_, err := locks.Lock(alice, &v3lockpb.LockRequest{Name: []byte("/a/lock")})
				result <- err
			}()
			require.NotEmpty(t, (<-c.root.Watch(c.ctx, "/a/lock/", clientv3.WithPrefix(), clientv3.WithRev(holder.Header.Revision+1))).Events)
			revoke(c)
			require.Error(t, <-result)
			queue, err := c.root.Get(c.ctx, "/a/lock/", clientv3.WithPrefix())
			require.NoError(t, err)
			require.Len(t, queue.Kvs, 1)
		})
	}
}

func TestRefusedLockLeavesNoLeaseOfItsOwn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	locks, alice := v3lockpb.NewLockClient(c.dialMember(c.members[0])), c.authenticateUser(c.members[0], "alice")
	granted, err := c.root.Grant(c.ctx, 3600)
	require.NoError(t, err)
	c.requireDenial(locks.Lock(alice, &v3lockpb.LockRequest{Name: []byte("/forbidden"), Lease: int64(granted.ID)}))
	c.requireDenial(locks.Lock(alice, &v3lockpb.LockRequest{Name: []byte("/forbidden")}))
	listed, err := c.root.Leases(c.ctx)
	require.NoError(t, err)
	require.Equal(t, []clientv3.LeaseStatus{{ID: granted.ID}}, listed.Leases)
}

func TestObserveOutlivesItsToken(t *testing.T) {
	t.Parallel()
	const tokenLifetime = 2 * time.Second
	c := startCluster(t, 1, "--auth-token-ttl=2")
	connection := c.dialMember(c.members[0])
	c.requireSuccess(c.root.Put(c.ctx, "/a/election/1", "first"))
	c.requireSuccess(c.root.Put(c.ctx, "/a/election/2", "second"))
	alice := c.ctx
	var observer grpc.ServerStreamingClient[v3electionpb.LeaderResponse]
	// On a slow machine, the token can expire before the stream is open.
	for err := rpctypes.ErrGRPCInvalidAuthToken; err != nil; _, err = observer.Recv() {
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
		alice = c.authenticateUser(c.members[0], "alice")
		observer, err = v3electionpb.NewElectionClient(connection).Observe(alice, &v3electionpb.LeaderRequest{Name: []byte("/a/election")})
		require.NoError(t, err)
	}
	// Each use extends a token, so the polls are further apart than its lifetime.
	for err := error(nil); err == nil; _, err = pb.NewKVClient(connection).Range(alice, &pb.RangeRequest{Key: []byte("/a/")}) {
		time.Sleep(tokenLifetime + tokenLifetime/4)
	}
	c.requireSuccess(c.root.Delete(c.ctx, "/a/election/1"))
	response, err := observer.Recv()
	require.NoError(t, err)
	require.Equal(t, "second", string(response.Kv.Value))
}

func TestWaitingLockOutlivesAnUnrelatedRevocationAndLeavesNoKeyAtAuthEnable(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4"))
	locks := v3lockpb.NewLockClient(c.dialMember(c.members[0]))
	startWaitingLock := func(ctx context.Context) <-chan error {
		holder, err := c.root.Put(c.ctx, "/a/lock/holder", "")
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() {
			_, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("/a/lock")})
			result <- err
		}()
		require.NotEmpty(t, (<-c.root.Watch(c.ctx, "/a/lock/", clientv3.WithPrefix(), clientv3.WithRev(holder.Header.Revision+1))).Events)
		return result
	}
	result := startWaitingLock(c.ctx)
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	require.Error(t, <-result)
	queue, err := c.root.Get(c.ctx, "/a/lock/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Len(t, queue.Kvs, 1)

	result = startWaitingLock(c.authenticateUser(c.members[0], "alice"))
	c.revokePrefix("/b/")
	c.requireSuccess(c.root.Delete(c.ctx, "/a/lock/holder"))
	require.NoError(t, <-result)
}

func TestMutexOfAUserTakesOverTheKeyOfItsLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	session, err := concurrency.NewSession(c.newClient(c.members[0], "alice"), concurrency.WithContext(c.ctx))
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, concurrency.NewMutex(session, "/a/lock").Lock(c.ctx))
	}
}
