package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/backup"
)

func TestStatusOfAnExtractedFileReportsAuth(t *testing.T) {
	t.Parallel()
	f := newFixtureWithRootTenant(t, `{"name":"root"}`)
	f.startRecording()
	_, status, err := extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	require.True(t, status.IsAuthEnabled)
	_, err = f.client.AuthDisable(t.Context())
	require.NoError(t, err)
	f.waitUntilArchived()
	_, status, err = extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	require.False(t, status.IsAuthEnabled)
}
