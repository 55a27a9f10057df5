package snapshot

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/datadir"
)

func TestBackupStartsAgainIfACompactionPassesItsExpiredPin(t *testing.T) {
	var m *testMember
	var shouldCompact, hasLinkedLog atomic.Bool
	// A backup lists the files of its store after its revision is fixed, and before it counts the keys.
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink && strings.Contains(operation.Path, "/"+datadir.LogName+"/") {
			hasLinkedLog.Store(true)
		}
		if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, datadir.StoreName) && hasLinkedLog.Load() && shouldCompact.Swap(false) {
			m.Put("second", "value")
			m.CompactPhysically(m.Put("third", "value"))
		}
		return nil
	}))
	m = openMemberWithPinTimeout(t, fs, time.Nanosecond)
	m.Put("first", "value")

	shouldCompact.Store(true)
	backup, err := m.manager.CreateBackup(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, backup.snapshot.manifest.KeyCount)
	require.NoError(t, backup.Write(t.Context(), io.Discard))
	require.NoError(t, backup.Close())
	require.Empty(t, m.listTemporaryNames(t))
}
