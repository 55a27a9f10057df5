package snapshot

import (
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

func TestEveryReaderRefusesArchiveThatOmitsFiles(t *testing.T) {
	t.Parallel()
	outgoing := openMember(t, vfs.NewMem()).linkHistory(t)
	allFiles := outgoing.manifest.Files
	firstSegmentName := "log/" + path.Base(outgoing.findLink(t, "log/*"))
	for _, pattern := range []string{firstSegmentName, "log/*", "store/values/*", "store/values/*.run", "store/index/*", "store/index/*.sst", "store/*/*"} {
		t.Run(pattern, func(t *testing.T) {
			outgoing.manifest.Files = slices.DeleteFunc(slices.Clone(allFiles), func(file archive.File) bool {
				isMatch, err := path.Match(pattern, file.Name)
				require.NoError(t, err)
				return isMatch
			})
			requireRefusedByEveryReader(t, outgoing)
		})
	}
}

func TestBackupWithIntactFilesAndUnreadableValueIsRefused(t *testing.T) {
	t.Parallel()
	sender := openMember(t, vfs.NewMem())
	sender.Put("key", "value")
	sender.Close()
	generation := sender.directory.GetGeneration()
	f := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: sender.directory.GetFS(), Directory: generation.StorePath, CopyDelay: time.Hour}, Log: raftlog.Options{Directory: generation.LogPath},
	})
	writer := f.Store.BeginWrite()
	_, _, err := writer.Put([]byte("lost"), mvcc.ValueReference{Position: raftlog.NewPosition(1, 40), EncodedSizeBytes: 10, SizeBytes: 5}, mvcc.NoLease)
	require.NoError(t, errors.Join(err, writer.Commit(f.Store.GetAppliedState())))
	sender.manager = NewManager(Options{Directory: sender.directory, Log: f.Log, Store: f.Store})
	requireBackupIsRefused(t, sender.encodeSnapshot(t))
}
