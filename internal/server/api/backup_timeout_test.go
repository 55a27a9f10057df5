package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot"
)

// metadataFreeStream implements only Context and GetMetadata.
type metadataFreeStream struct {
	Stream
	ctx context.Context
}

func (s metadataFreeStream) Context() context.Context  { return s.ctx }
func (metadataFreeStream) GetMetadata(string) []string { return nil }

func TestBackupIsRefusedWhileNoOtherMakesProgress(t *testing.T) {
	t.Parallel()
	const slotCount = 2
	fs := vfs.NewMem()
	directory, err := datadir.Open(fs, "/data")
	require.NoError(t, err)
	generation := directory.GetGeneration()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, Directory: generation.StorePath, IndexBytes: 4 << 20}, Log: raftlog.Options{Directory: generation.LogPath, SegmentSizeBytes: 8 << 10}})
	f.Put("key", "value")
	manager := snapshot.NewManager(snapshot.Options{Directory: directory, Log: f.Log, Store: f.Store})
	for range slotCount {
		backup, err := manager.CreateBackup(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, backup.Close()) })
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*backupCreationTimeout)
		defer cancel()
		server := &Server{Options: Options{Snapshots: manager}, stall: newStallState()}
		_, err := server.createBackup(metadataFreeStream{ctx: ctx})
		require.Equal(t, codes.FailedPrecondition, status.Code(err), "error %v", err)
		require.ErrorContains(t, err, snapshot.ErrBackupStalled.Error())
	})
}
