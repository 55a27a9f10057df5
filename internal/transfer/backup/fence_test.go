package backup_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestExtractedFileLacksTheFenceOfItsSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := follow.FenceCluster(t.Context(), f.options.Cluster, t.Output())
	require.NoError(t, err)
	f.startRecording()
	_, err = f.client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{})
	require.NoError(t, err)
	f.putKey("key", "value")
	f.waitUntilArchived()
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	for _, edit := range []func(*backup.ExtractOptions){func(*backup.ExtractOptions) {}, (*backup.ExtractOptions).DenySnapshotCopy} {
		path, _, err := extractPoint(t, f.options.Store, backup.Point{}, edit)
		require.NoError(t, err)
		_, err = snapshot.Export(t.Context(), snapshot.ExportOptions{
			BackupPath: path, OutputPath: filepath.Join(t.TempDir(), "etcd.db"), KeepsRevisions: true,
			IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes, BufferBytes: 16 << 20,
		})
		require.ErrorIs(t, err, snapshot.ErrNotFenced)
	}
}
