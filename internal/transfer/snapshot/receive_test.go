package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/raftlog"
)

// recycledSpaceFS is full while logPath has a file that awaits recycling.
type recycledSpaceFS struct {
	vfs.FS
	logPath string
}

func (f *recycledSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, err := f.List(f.logPath)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".free.tmp") }) {
		return vfs.DiskUsage{}, err
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30}, err
}

func TestSnapshotTakesTheSpaceOfDeletedSegments(t *testing.T) {
	t.Parallel()
	fs := &recycledSpaceFS{FS: vfs.NewMem()}
	sender, receiver := openMember(t, vfs.NewMem()), openMember(t, fs)
	fs.logPath = receiver.directory.GetGeneration().LogPath
	sender.writeHistory(40)
	// Many small syncs in each segment enable recycling.
	for receiver.Log.GetSegmentID(receiver.Log.GetLastIndex()) < 3 {
		receiver.Put("key", "")
		for range 10 {
			require.NoError(t, errors.Join(receiver.Log.Append(nil, receiver.Log.GetState()), receiver.Log.Sync()))
		}
	}
	receiver.CompactPhysically(receiver.Delete("key"))
	freeBytes, err := receiver.directory.GetFreeBytes()
	require.NoError(t, err)
	require.Zero(t, freeBytes)

	_, err = receiver.manager.Receive(t.Context(), bytes.NewReader(sender.encodeSnapshot(t)))
	require.NoError(t, err)
}

// A copy must have no vote in the comparison of contents.
func TestSnapshotOfAnUncomparedStoreIsInstalledAsACopy(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	sender, receiver := openMember(t, fs), openMember(t, vfs.NewMem())
	sender.writeHistory(40)
	require.NoError(t, diskio.ReplaceFile(fs, fs.PathJoin(sender.directory.GetGeneration().StorePath, datadir.UncomparedMarkerName), nil))
	staged, err := receiver.manager.Receive(t.Context(), bytes.NewReader(sender.encodeSnapshot(t)))
	require.NoError(t, err)
	require.NoError(t, staged.Install(raftlog.State{Term: 9}))

	for member, isCopy := range map[*testMember]bool{sender: false, receiver: true} {
		state, err := member.directory.GetComparisonState()
		require.NoError(t, err)
		require.True(t, state.IsUncompared)
		require.Equal(t, isCopy, state.IsCopy)
	}
}
