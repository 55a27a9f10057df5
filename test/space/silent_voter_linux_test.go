package space

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The writes could take all that is left of the reserve before the leader notices the silence.
func TestFastWritesBesideASilentVoterLeaveSpaceForDeletes(t *testing.T) {
	const freeBytes = 16 << 20
	c := startCluster(t, 3, 128<<20)
	writer, silent, full := c.openClient(c.getLeader()), c.getFollower(1), c.getFollower(2)
	writer.requirePuts(10)
	c.fillDiskAndReserve(full, freeBytes)
	require.NoError(t, silent.Stop(c.newContext()))

	_, err := writer.putValues(2 * freeBytes / valueSizeBytes)
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	_, err = writer.Delete(c.newContext(), formatKey(0))
	require.NoError(t, err)
}
