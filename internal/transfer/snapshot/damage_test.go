package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

func readFile(t *testing.T, fs vfs.FS, filePath string) []byte {
	file, err := fs.Open(filePath)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return contents
}

// linkHistory returns a snapshot that has segments, runs and tables.
func (m *testMember) linkHistory(t *testing.T) *outgoingSnapshot {
	m.writeHistory(200)
	m.Flush()
	m.Put("last", "value")
	outgoing, err := m.manager.Create(t.Context())
	require.NoError(t, err)
	return outgoing.(*outgoingSnapshot)
}

// findLink returns the path of the first file that matches pattern.
func (s *outgoingSnapshot) findLink(t *testing.T, pattern string) string {
	index := slices.IndexFunc(s.manifest.Files, func(file archive.File) bool {
		isMatch, err := path.Match(pattern, file.Name)
		require.NoError(t, err)
		return isMatch
	})
	require.GreaterOrEqual(t, index, 0, pattern)
	return path.Join(s.links.Path, s.manifest.Files[index].Name)
}

// requireRefusedByEveryReader writes the files of outgoing as a sender that verifies nothing does.
func requireRefusedByEveryReader(t *testing.T, outgoing *outgoingSnapshot) {
	source, err := archive.NewSource(outgoing.manager.options.Directory.GetFS(), outgoing.links.Path, &outgoing.manifest)
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, source.Write(&stream, func(step func() error) error { return step() }))

	receiver := openMember(t, vfs.NewMem())
	_, err = receiver.manager.Receive(t.Context(), bytes.NewReader(stream.Bytes()))
	require.ErrorIs(t, err, ErrDamaged, "Receive")
	require.False(t, integrity.IsCorruption(err), "the receiver's own data is intact")
	require.Empty(t, receiver.listTemporaryNames(t))
	requireBackupIsRefused(t, stream.Bytes())
}

func restoreBackup(t *testing.T, backupPath string, fs vfs.FS) error {
	peerURLs := []string{"http://localhost:2380"}
	_, err := Restore(t.Context(), RestoreOptions{
		SnapshotPath: backupPath, FS: fs, DataDirectory: testDataDirectory, IndexBytes: 4 << 20,
		Member: consensus.RestoreOptions{Name: "a", InitialCluster: map[string][]string{"a": peerURLs}, AdvertisePeerURLs: peerURLs},
	})
	return err
}

func writeBackupFile(t *testing.T, encodedArchive []byte) string {
	body := make([]byte, getBackupSizeBytes(int64(len(encodedArchive)))-sha256.Size)
	copy(body, encodedArchive)
	digest, backupPath := sha256.Sum256(body), filepath.Join(t.TempDir(), "backup.db")
	require.NoError(t, os.WriteFile(backupPath, append(body, digest[:]...), 0o600))
	return backupPath
}

func requireBackupIsRefused(t *testing.T, encodedArchive []byte) {
	backupPath := writeBackupFile(t, encodedArchive)
	_, err := GetStatus(t.Context(), backupPath, nil)
	require.ErrorIs(t, err, ErrDamaged, "GetStatus")
	require.ErrorIs(t, restoreBackup(t, backupPath, vfs.NewMem()), ErrDamaged, "Restore")
	_, err = Export(t.Context(), ExportOptions{BackupPath: backupPath, OutputPath: backupPath + ".etcd", IndexBytes: 4 << 20, BufferBytes: 8 << 20})
	require.ErrorIs(t, err, ErrDamaged, "Export")
}

func TestEveryReaderRefusesDamagedFileInIntactArchive(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"log/*.log", "store/values/*.run", "store/index/*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			fs := vfs.NewMem()
			outgoing := openMember(t, fs).linkHistory(t)
			linkPath := outgoing.findLink(t, pattern)
			contents := readFile(t, fs, linkPath)
			contents[200] ^= 1
			require.NoError(t, diskio.ReplaceFile(fs, linkPath, contents))
			requireRefusedByEveryReader(t, outgoing)
		})
	}
}

// divergentFS opens damagedPath in place of one opening of intactPath, like a disk that differs from the page cache.
type divergentFS struct {
	vfs.FS
	intactPath         atomic.Value
	remainingOpenCount atomic.Int64
}

const damagedPath = "/damaged"

func (f *divergentFS) Open(filePath string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.intactPath.Load() == filePath && f.remainingOpenCount.Add(-1) == 0 {
		filePath = damagedPath
	}
	return f.FS.Open(filePath, options...)
}

func TestSenderVerifiesTheBytesThatItSends(t *testing.T) {
	t.Parallel()
	fs := &divergentFS{FS: vfs.NewMem()}
	outgoing := openMember(t, fs).linkHistory(t)
	for _, pattern := range []string{"log/*.log", "store/values/*.run", "store/index/*.sst", "store/values/MANIFEST", "store/index/MANIFEST-*"} {
		linkPath := outgoing.findLink(t, pattern)
		contents := readFile(t, fs, linkPath)
		contents[20] ^= 1
		require.NoError(t, diskio.ReplaceFile(fs, damagedPath, contents))
		fs.intactPath.Store(linkPath)
		fs.remainingOpenCount.Store(1)
		require.ErrorIs(t, outgoing.Send(t.Context(), io.Discard), consensus.ErrCorruptSnapshotSource, pattern)
		require.NoError(t, outgoing.Send(t.Context(), io.Discard))
	}
}

func TestUnreadableFileIsBlamedOnTheSender(t *testing.T) {
	t.Parallel()
	var unreadablePath atomic.Value
	outgoing := openMember(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if unreadablePath.Load() == operation.Path && operation.Kind == errorfs.OpFileReadAt {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))).linkHistory(t)
	unreadablePath.Store(outgoing.findLink(t, "store/values/*.run"))
	require.ErrorIs(t, outgoing.Send(t.Context(), io.Discard), consensus.ErrCorruptSnapshotSource)
}

// failingWriter fails once it has accepted remainingCount writes.
type failingWriter struct{ remainingCount int }

func (w *failingWriter) Write(data []byte) (int, error) {
	if w.remainingCount--; w.remainingCount < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func TestFilesOfSeveralChunksAreVerifiedAndFailedTransferIsNotDamage(t *testing.T) {
	t.Parallel()
	sender := openMember(t, vfs.NewMem())
	value := make([]byte, 1300<<10)
	_, err := rand.NewChaCha8([32]byte{}).Read(value)
	require.NoError(t, err)
	sender.Apply(mvcctest.NewPut([]byte("key"), value))
	// Format 1 copies a kept value into a table.
	sender.Apply(mvcctest.Operation{Kind: mvcctest.KindPutKeepingValue, Key: []byte("key")})
	sender.Flush()
	backup, err := sender.manager.CreateBackup(t.Context())
	require.NoError(t, err)
	for writeCount := 0; ; writeCount++ {
		err := backup.Write(t.Context(), &failingWriter{remainingCount: writeCount})
		if err == nil {
			break
		}
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.NotErrorIs(t, err, consensus.ErrCorruptSnapshotSource, fmt.Sprint("writeCount=", writeCount))
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.db"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(backup.Write(t.Context(), file), file.Close(), backup.Close()))
	_, err = GetStatus(t.Context(), file.Name(), nil)
	require.NoError(t, err)
}
