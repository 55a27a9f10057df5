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
)

func TestCallThatLosesItsQuorumLeavesNoKey(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2)
	c := newClient(t, members[0])
	holderID := c.grantLease()
	require.NoError(t, <-c.startLock(c.ctx, holderID))
	waiting := c.startLock(clientv3.WithRequireLeader(c.ctx), c.grantLease())
	c.waitForWrites(2)
	// A call that has yet to learn of its write cannot delete its key.
	require.Eventually(t, func() bool { return hasWatcher(members[0]) }, time.Minute, 10*time.Millisecond)

	members[1].Stop()
	require.ErrorIs(t, <-waiting, rpctypes.ErrGRPCNoLeader)
	members[1].Start()
	members[1].WaitUntilReady()
	require.Eventually(t, func() bool {
		queue, err := c.Get(c.ctx, name, clientv3.WithPrefix())
		return err == nil && len(queue.Kvs) == 1 && queue.Kvs[0].Lease == holderID
	}, time.Minute, 10*time.Millisecond, "the key of the failed call blocks the name")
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
