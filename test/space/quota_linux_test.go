package space

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestRetainedLogAndGarbageDoNotCountTowardQuota(t *testing.T) {
	// The quota is 5% above two versions of each key, which is less than etcd needs.
	c := startCluster(t, 3, 0, "--quota-backend-bytes=4200000")
	require.NoError(t, c.getFollower(1).Kill())
	writer := c.openClient(c.getLeader())
	for range 30 {
		writer.requirePuts(20)
		response, err := writer.Get(c.newContext(), "probe")
		require.NoError(t, err)
		_, err = writer.Compact(c.newContext(), response.Header.Revision)
		require.NoError(t, err)
	}
}

func TestCompactionAtTheDeleteRevisionFreesQuota(t *testing.T) {
	c := startCluster(t, 3, 0, "--quota-backend-bytes=20000000")
	writer := c.openClient(c.getFollower(1))
	writtenCount, err := writer.putValues(1000)
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.InDelta(t, 20_000_000/valueSizeBytes, writtenCount, 20)
	_, err = writer.Delete(c.newContext(), formatKey(0), clientv3.WithRange(formatKey(writtenCount*9/10)))
	require.NoError(t, err)
	writer.compactPhysically()
	writer.disarmAlarms()
	writer.requirePuts(writtenCount * 8 / 10)
	writer.requireLastingWrites()
}
