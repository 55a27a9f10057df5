package election_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// failWaitingLock stops the second of two members while a Lock waits on the first.
func failWaitingLock(t *testing.T) (_ []*membertest.Member, _ *client, holderID int64) {
	members := membertest.StartCluster(t, 2)
	c := newClient(t, members[0])
	holderID = c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	waiting := c.startLock(clientv3.WithRequireLeader(c.ctx), c.grantLease())
	// A call that has yet to learn of its write cannot delete its key.
	require.Eventually(t, func() bool { return hasWatcher(members[0]) }, time.Minute, 10*time.Millisecond)
	members[1].Stop()
	require.ErrorIs(t, <-waiting, rpctypes.ErrGRPCNoLeader)
	return members, c, holderID
}

func (c *client) requireOnlyKeyOf(leaseID int64, timeout time.Duration) {
	require.Eventually(c.t, func() bool {
		queue, err := c.Get(c.ctx, name, clientv3.WithPrefix())
		return err == nil && len(queue.Kvs) == 1 && queue.Kvs[0].Lease == leaseID
	}, timeout, 10*time.Millisecond, "the key of the failed call blocks the name")
}

func TestCallThatLosesItsQuorumLeavesNoKey(t *testing.T) {
	t.Parallel()
	members, c, holderID := failWaitingLock(t)
	members[1].Start()
	c.requireOnlyKeyOf(holderID, time.Minute)
}

func TestCallWhoseMemberRestartsLeavesNoKey(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the key of the failed call blocks the name", func(t *testing.T) {
		members, c, holderID := failWaitingLock(t)
		members[0].Stop()
		members[0].Start()
		members[1].Start()
		members[0].WaitUntilReady()
		c.requireOnlyKeyOf(holderID, 2*time.Second)
	})
}

func hasWatcher(member *membertest.Member) bool {
	response, err := http.Get(member.ClientURL + "/metrics")
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	return err == nil && bytes.Contains(metrics, []byte("\nlevee_watch_watchers 1\n"))
}
