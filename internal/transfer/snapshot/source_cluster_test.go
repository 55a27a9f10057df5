package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestRestoreStoresTheClusterIDOfItsBackup(t *testing.T) {
	t.Parallel()
	source, options := membertest.StartCluster(t, 1)[0], newRestoreOptions(t, nil)
	expectedID := putKeys(t, source, "key/", 1).ClusterId
	options.SnapshotPath = source.SaveBackup()
	result, err := snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, []uint64{expectedID}, result.PredecessorIDs)
	restored, _ := openRestoredStore(t, options.FS)
	state, err := membership.DecodeState(restored.Store.GetAppliedState().ClusterState)
	require.NoError(t, err)
	require.Equal(t, expectedID, state.SourceClusterID)
}
