package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnequalRequestLimitsBlockNoWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.newFileSystem = c.newUnsyncedFileSystem
	c.configure = func(o *Options) { o.ElectionTimeout = DefaultElectionTimeout }
	large, medium, small := c.newMember(), c.newMember(), c.newMember()
	launchLarge := func() {
		require.NoError(t, c.tryLaunch(large, func(o *Options) { o.MaxRequestBytes = 50_000_000 }))
	}
	launchLarge()
	require.NoError(t, c.tryLaunch(medium, func(o *Options) { o.MemoryBytes = 64 << 20 }))
	c.startMembers(small)
	request := make([]byte, 40_000_000)
	_, err := large.Propose(c.newContext(), request)
	require.ErrorIs(t, err, ErrRequestTooLarge)
	c.proposeRequests(small, 1, 10)

	// The new process has not met the small member.
	c.killMembers(small, large)
	launchLarge()
	_, err = large.Propose(c.newContext(), request)
	require.ErrorIs(t, err, ErrRequestTooLarge)

	// A member that returns with less memory than it has published must still get past the entry.
	require.NoError(t, c.tryLaunch(small, func(o *Options) { o.MemoryBytes = 64 << 20 }))
	require.Eventually(t, func() bool {
		large.mutex.Lock()
		defer large.mutex.Unlock()
		return large.checkPeerLimitsLocked(len(request)) == nil
	}, time.Minute, 10*time.Millisecond)
	c.killMembers(small)
	_, err = large.Propose(c.newContext(), request)
	require.NoError(t, err)
	c.killMembers(large)
	c.startMembers(small)
	c.proposeRequests(small, 1, 10)
	c.requireConverged(3)
}
