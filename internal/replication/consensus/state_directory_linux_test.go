package consensus

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberWithAMemoryBackedDefaultStateDirectoryFoundsOnlyAMemoryBackedCluster(t *testing.T) {
	stateHome, err := os.MkdirTemp("/dev/shm", "levee-test-") //nolint:usetesting // The directory must be memory-backed.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(stateHome)) })
	t.Setenv("XDG_STATE_HOME", stateHome)
	c := newTestCluster(t)
	c.configure = useDefaultStateDirectory
	m := c.newMember()
	// /proc stands for any other file system. The test disk is in memory.
	require.NoError(t, c.tryLaunch(m, func(o *Options) { o.DataDirectory = "/proc" }))
	c.requireWaiting(m, "is in memory")
	c.killMembers(m)
	require.NoError(t, c.tryLaunch(m, func(o *Options) { o.DataDirectory = stateHome }))
	c.waitUntilServing(m)
}

func TestRootFileSystemOfAContainerIsVolatile(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]bool{"/": true, "/proc": false} {
		isVolatile, err := isVolatileDirectory(path, 1)
		require.NoError(t, err)
		require.Equal(t, expected, isVolatile, path)
	}
}
