package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
)

func TestBackupOfAnEarlierFormatIsRestoredAtTheFormatOfItsNewCluster(t *testing.T) {
	t.Parallel()
	source, fs := openMember(t, vfs.NewMem()), vfs.NewMem()
	source.writeHistory(20)
	require.Equal(t, version.Format1, source.Store.GetFormat())
	require.NoError(t, restoreBackup(t, writeBackupFile(t, source.encodeSnapshot(t)), fs))
	restored := openMember(t, fs)
	require.Equal(t, version.MaxFormat, restored.Store.GetFormat())
	requireHistory(t, source.Model, restored.Store, source.Model.GetRevision())
}
