package snapshot_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/diskio/crashtest"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

// newRestoreOptions restores into memory. The peer URL is never dialed.
func newRestoreOptions(t testing.TB, contents []byte) snapshot.RestoreOptions {
	peerURLs := []string{"http://localhost:2380"}
	return snapshot.RestoreOptions{
		SnapshotPath: writeTemporaryFile(t, contents), FS: vfs.NewMem(), DataDirectory: "/data",
		Member: consensus.RestoreOptions{Name: "a", InitialCluster: map[string][]string{"a": peerURLs}, AdvertisePeerURLs: peerURLs},
	}
}

func openRestoredStore(t *testing.T, fs vfs.FS) (*mvcctest.Fixture, *datadir.Directory) {
	directory, err := datadir.Open(fs, "/data")
	require.NoError(t, err)
	generation := directory.GetGeneration()
	return mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: fs, Directory: generation.StorePath, IndexBytes: 4 << 20}, Log: raftlog.Options{Directory: generation.LogPath},
	}), directory
}

// readValues returns the value of each live key.
func readValues(t *testing.T, store *mvcc.Store) map[string]string {
	revision, _ := store.GetRevisions()
	var versions []mvcc.Version
	require.NoError(t, store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
		versions = append(versions, version.Clone())
		return true
	}))
	values := map[string]string{}
	require.NoError(t, store.ReadValues(versions, func(i int, value []byte) { values[string(versions[i].Key)] = string(value) }))
	return values
}

func removeHash(contents []byte) []byte { return slices.Clone(contents[:len(contents)-sha256.Size]) }

func TestStatusOfEtcdSnapshots(t *testing.T) {
	for name, expected := range map[string]snapshot.Status{
		"etcd-empty.db": {Revision: 1},
		"etcd.db":       {Revision: 19, CompactedRevision: 11, KeyCount: 6},
		"etcd-auth.db":  {Revision: 19, CompactedRevision: 11, KeyCount: 6, IsAuthEnabled: true},
	} {
		contents := readTestData(t, name)
		expected.Format, expected.SizeBytes, expected.IsHashVerified = snapshot.FormatEtcd, int64(len(contents)), true
		expected.SHA256 = hex.EncodeToString(contents[len(contents)-sha256.Size:])
		status, err := snapshot.GetStatus(t.Context(), writeTemporaryFile(t, contents), nil)
		require.NoError(t, err)
		require.Equal(t, expected, status, name)
	}
}

func TestUnusableFileIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	etcd := readTestData(t, "etcd.db")
	levee, err := os.ReadFile(membertest.StartCluster(t, 1)[0].SaveBackup())
	require.NoError(t, err)
	flipBit := func(contents []byte, offset int) []byte {
		contents = slices.Clone(contents)
		contents[offset] ^= 1
		return contents
	}
	for name, test := range map[string]struct {
		contents      []byte
		skipHashCheck bool
		expectedError error
		expectedText  string
	}{
		"empty":                    {nil, false, snapshot.ErrUnknownFormat, "neither"},
		"text":                     {[]byte("hello\n"), false, snapshot.ErrUnknownFormat, `"hello\n"`},
		"etcd flipped":             {flipBit(etcd, len(etcd)/2), false, snapshot.ErrDamaged, "SHA-256"},
		"etcd without hash":        {removeHash(etcd), false, snapshot.ErrDamaged, "--skip-hash-check"},
		"etcd truncated unchecked": {etcd[:32<<10], true, etcdfile.ErrDamaged, "truncated"},
		"levee truncated":          {levee[:len(levee)/1024*512], false, snapshot.ErrDamaged, "truncated"},
		"levee flipped unchecked":  {flipBit(levee, len(levee)/2), true, snapshot.ErrDamaged, "checksum mismatch"},
		"levee hash flipped":       {flipBit(levee, len(levee)-1), false, snapshot.ErrDamaged, "SHA-256"},
	} {
		options := newRestoreOptions(t, test.contents)
		options.SkipHashCheck = test.skipHashCheck
		_, err := snapshot.Restore(t.Context(), options)
		require.ErrorIs(t, err, test.expectedError, name)
		require.ErrorContains(t, err, test.expectedText, name)

		// The failure leaves a directory that a second attempt accepts, and a third does not.
		options.SnapshotPath, options.SkipHashCheck = writeTemporaryFile(t, removeHash(readTestData(t, "etcd-empty.db"))), true
		result, err := snapshot.Restore(t.Context(), options)
		require.NoError(t, err, name)
		require.Equal(t, snapshot.RestoreResult{Format: snapshot.FormatEtcd, Revision: 1, CompactedRevision: -1}, result)
		_, err = snapshot.Restore(t.Context(), options)
		require.ErrorIs(t, err, snapshot.ErrDirectoryNotEmpty)
	}
}

func TestInvalidOptionsAreRefusedBeforeWriting(t *testing.T) {
	for expectedText, change := range map[string]func(*snapshot.RestoreOptions){
		"used together":        func(o *snapshot.RestoreOptions) { o.RevisionBump = 5 },
		"must be between":      func(o *snapshot.RestoreOptions) { o.RevisionBump = -1 },
		"must list the member": func(o *snapshot.RestoreOptions) { o.Member.Name = "b" },
	} {
		options := newRestoreOptions(t, readTestData(t, "etcd.db"))
		change(&options)
		_, err := snapshot.Restore(t.Context(), options)
		require.ErrorContains(t, err, expectedText)
		_, err = options.FS.Stat(options.DataDirectory)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

func TestClusterIdentityDependsOnFileAndBumpOnly(t *testing.T) {
	getClusterState := func(name string, revisionBump, indexBytes int64) string {
		options := newRestoreOptions(t, readTestData(t, name))
		options.RevisionBump, options.MarkCompacted, options.IndexBytes = revisionBump, revisionBump > 0, indexBytes
		_, err := snapshot.Restore(t.Context(), options)
		require.NoError(t, err)
		restored, _ := openRestoredStore(t, options.FS)
		return string(restored.Store.GetAppliedState().ClusterState)
	}
	expected := getClusterState("etcd.db", 0, 4<<20)
	require.Equal(t, expected, getClusterState("etcd.db", 0, 16<<20))
	require.NotEqual(t, expected, getClusterState("etcd.db", 1, 4<<20))
	require.NotEqual(t, expected, getClusterState("etcd-empty.db", 0, 4<<20))
}

func TestCrashDuringRestoreLeavesAllOrNothing(t *testing.T) {
	t.Parallel()
	var crashes []vfs.FS
	fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 0)), func(crashed vfs.FS, _ string) { crashes = append(crashes, crashed) })
	options := newRestoreOptions(t, readTestData(t, "etcd.db"))
	options.FS, options.IndexBytes = fs, 4<<20
	_, err := snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
	firstCompleteIndex := len(crashes)
	fs.Crash("after Restore")
	for i, crashed := range crashes {
		restored, directory := openRestoredStore(t, crashed)
		if revision, _ := restored.Store.GetRevisions(); revision != 1 || i >= firstCompleteIndex {
			require.Equal(t, mvcc.Revision(19), revision)
			require.Len(t, readValues(t, restored.Store), 6)
			identity, err := directory.ReadIdentity()
			require.NoError(t, err)
			require.NotNil(t, identity)
		}
		restored.Close()
	}
}

func TestImportOfRevisionsLargerThanOneBatch(t *testing.T) {
	t.Parallel()
	options := newRestoreOptions(t, removeHash(readTestData(t, "etcd-empty.db")))
	options.SkipHashCheck, options.ValueStoreBytes = true, 1<<20
	database, err := bbolt.Open(options.SnapshotPath, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	expected := map[string]string{}
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		putRow := func(revision, subRevision uint64, value []byte) {
			key := binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, revision), '_'), subRevision)
			require.NoError(t, transaction.Bucket([]byte("key")).Put(key, value))
		}
		for revision := int64(2); revision <= 3; revision++ {
			for i := range uint64(9000) {
				keyValue := &mvccpb.KeyValue{Key: fmt.Append(nil, i), Value: fmt.Append(nil, revision, i), CreateRevision: 2, ModRevision: revision, Version: revision - 1}
				encoded, err := proto.Marshal(keyValue)
				require.NoError(t, err)
				putRow(uint64(revision), i, encoded)
				expected[string(keyValue.Key)] = string(keyValue.Value)
			}
		}
		putRow(1000, 0, []byte{}) // What etcdutl's --bump-revision stores.
		return nil
	}))
	require.NoError(t, database.Close())
	result, err := snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, mvcc.Revision(1000), result.Revision)
	restored, _ := openRestoredStore(t, options.FS)
	require.Equal(t, expected, readValues(t, restored.Store))
}

// FuzzEtcdDatabase damages a database that has no hash. Reading it must end, without a crash.
func FuzzEtcdDatabase(f *testing.F) {
	original := removeHash(readTestData(f, "etcd.db"))
	for pageOffset := 0; pageOffset < 64<<10; pageOffset += 4096 {
		f.Add(uint32(pageOffset+8), []byte{0xff, 0xff, 0xff, 0xff})
		f.Add(uint32(pageOffset+20), []byte{0xff, 0xff, 0xff, 0x07})
	}
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte) {
		contents := slices.Clone(original)
		copy(contents[int(offset)%len(contents):], damage)
		if _, err := snapshot.GetStatus(t.Context(), writeTemporaryFile(t, contents), nil); err != nil {
			require.Regexp(t, "is damaged|neither", err.Error())
		}
	})
}
