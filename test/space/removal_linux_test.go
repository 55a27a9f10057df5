package space

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Each commit of the two remaining voters uses the reserve of the nearly full one.
func TestRemovalBesideANearlyFullVoterRaisesARecoverableAlarm(t *testing.T) {
	c := startCluster(t, 3, 128<<20)
	writer, removed, full := c.openClient(c.getLeader()), c.getFollower(1), c.getFollower(2)
	writer.requirePuts(10)
	c.fillDiskAndReserve(full, 16<<20)
	writer.requireLastingWrites()
	require.NoError(t, c.RemoveMember(c.newContext(), removed))

	c.waitUntil("Puts are refused", func() bool {
		_, err := writer.Put(c.newContext(), "probe", "value")
		return errors.Is(err, rpctypes.ErrNoSpace)
	})
	_, err := writer.Delete(c.newContext(), formatKey(0))
	require.NoError(t, err)
	c.requireReturn(full, 9)
	c.waitUntil("writes resume", func() bool {
		writer.disarmAlarms()
		_, err := writer.putValues(1)
		return err == nil
	})
}
