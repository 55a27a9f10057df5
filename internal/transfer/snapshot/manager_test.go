package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/diskio/crashtest"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

const testDataDirectory = "/data"

// testMember is the storage of one member.
type testMember struct {
	*mvcctest.Fixture
	directory *datadir.Directory
	manager   *Manager
}

func openMember(t *testing.T, fs vfs.FS) *testMember { return openMemberWithPinTimeout(t, fs, 0) }

func openMemberWithPinTimeout(t *testing.T, fs vfs.FS, pinTimeout time.Duration) *testMember {
	directory, err := datadir.Open(fs, testDataDirectory)
	require.NoError(t, err)
	generation := directory.GetGeneration()
	fixture := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: fs, Directory: generation.StorePath, IndexBytes: 4 << 20, PinTimeout: pinTimeout},
		Log:   raftlog.Options{Directory: generation.LogPath, SegmentSizeBytes: 8 << 10},
	})
	return &testMember{Fixture: fixture, directory: directory, manager: NewManager(Options{Directory: directory, Log: fixture.Log, Store: fixture.Store})}
}

// writeHistory leaves values in the value store, in old segments and in the last one.
func (m *testMember) writeHistory(writeCount int) {
	for i := range writeCount {
		m.Put(fmt.Sprint("key-", i*i%23), strings.Repeat(fmt.Sprint(i), 30))
		if i == writeCount/2 {
			m.CompactPhysically(m.Delete("key-1"))
		}
	}
}

func (m *testMember) listTemporaryNames(t *testing.T) []string {
	names, err := m.directory.GetFS().List(testDataDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "temporary-") })
}

func readKeyValues(t *testing.T, store *mvcc.Store, revision mvcc.Revision) (result []mvcctest.KeyValue) {
	var versions []mvcc.Version
	require.NoError(t, store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
		versions = append(versions, version.Clone())
		return true
	}))
	require.NoError(t, store.ReadValues(versions, func(i int, value []byte) { result = append(result, mvcctest.NewKeyValue(&versions[i], value)) }))
	return result
}

// requireHistory compares every retained revision of store with model.
func requireHistory(t *testing.T, model *mvcctest.Model, store *mvcc.Store, expectedRevision mvcc.Revision) {
	current, compacted := store.GetRevisions()
	require.Equal(t, expectedRevision, current)
	for revision := max(compacted, 1); revision <= current; revision++ {
		require.Equal(t, model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(revision)), readKeyValues(t, store, revision), "revision=%d", revision)
	}
}

func (m *testMember) encodeSnapshot(t *testing.T) []byte {
	outgoing, err := m.manager.Create(t.Context())
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, outgoing.Send(t.Context(), &stream))
	require.NoError(t, outgoing.Close())
	return stream.Bytes()
}

func TestSnapshotIsUnaffectedByLaterWritesAndKeepsReceiverState(t *testing.T) {
	sender, receiver := openMember(t, vfs.NewMem()), openMember(t, vfs.NewMem())
	receiver.writeHistory(10)
	sender.writeHistory(200)
	expectedRevision, expectedIndex := sender.Model.GetRevision(), sender.Log.GetLastIndex()
	sender.AppendEntry([]mvcctest.Operation{mvcctest.NewPut([]byte("unapplied"), nil)})
	outgoing, err := sender.manager.Create(t.Context())
	require.NoError(t, err)
	sender.writeHistory(200)
	sender.CompactPhysically(sender.Put("last", "value"))
	require.Greater(t, sender.Log.GetFirstIndex(), expectedIndex, "the sender deleted the snapshot's segments")

	var stream bytes.Buffer
	require.NoError(t, outgoing.Send(t.Context(), &stream))
	require.NoError(t, outgoing.Close())
	staged, err := receiver.manager.Receive(t.Context(), &stream)
	require.NoError(t, err)
	applied, _ := staged.GetMetadata()
	require.Equal(t, expectedIndex, applied.Index)
	requireHistory(t, receiver.Model, receiver.Store, receiver.Model.GetRevision())

	isReloaded := false
	receiver.manager.options.OnInstalled = func() error { isReloaded = true; return nil }
	require.NoError(t, staged.Install(raftlog.State{Term: 9, Vote: 3, SyncCounter: 5}))
	require.True(t, isReloaded)
	require.Equal(t, raftlog.State{Term: 9, Vote: 3, SyncCounter: 5, Commit: expectedIndex}, receiver.Log.GetState())
	require.Equal(t, expectedIndex, receiver.Log.GetLastIndex())
	requireHistory(t, sender.Model, receiver.Store, expectedRevision)
	require.Empty(t, append(sender.listTemporaryNames(t), receiver.listTemporaryNames(t)...))

	// The receiver can pass the snapshot on.
	third := openMember(t, vfs.NewMem())
	staged, err = third.manager.Receive(t.Context(), bytes.NewReader(receiver.encodeSnapshot(t)))
	require.NoError(t, err)
	require.NoError(t, staged.Install(raftlog.State{Term: 9}))
	requireHistory(t, sender.Model, third.Store, expectedRevision)
}

// A copy of the damage would turn one corrupt member into two, which are a majority of three.
func TestDamageAtRestIsNotSent(t *testing.T) {
	for _, directory := range []string{"log", "store/values", "store/index"} {
		sender, receiver := openMember(t, vfs.NewMem()), openMember(t, vfs.NewMem())
		sender.writeHistory(200)
		sender.Flush()
		sender.Put("last", "value")
		outgoing, err := sender.manager.linkFiles(t.Context())
		require.NoError(t, err)
		fs, damagedCount := sender.directory.GetFS(), 0
		for _, file := range outgoing.manifest.Files {
			if path.Dir(file.Name) != directory || (directory != "log" && !slices.Contains([]string{".run", ".sst"}, path.Ext(file.Name))) {
				continue
			}
			linkPath := fs.PathJoin(outgoing.links.Path, file.Name)
			link, err := fs.Open(linkPath)
			require.NoError(t, err)
			intact, err := io.ReadAll(link)
			require.NoError(t, errors.Join(err, link.Close()))
			// The offsets precede the zero padding of a run.
			usedSizeBytes := len(bytes.TrimRight(intact[:file.SizeBytes], "\x00"))
			for _, offset := range []int{0, 13, usedSizeBytes / 2, usedSizeBytes - 1} {
				damaged := bytes.Clone(intact)
				damaged[offset] ^= 0x10
				require.NoError(t, diskio.ReplaceFile(fs, linkPath, damaged))
				var stream bytes.Buffer
				require.ErrorIs(t, outgoing.Send(t.Context(), &stream), consensus.ErrCorruptSnapshotSource, "%s at offset %d", file.Name, offset)
				_, err = receiver.manager.Receive(t.Context(), &stream)
				require.Error(t, err, "%s at offset %d", file.Name, offset)
				damagedCount++
			}
			require.NoError(t, diskio.ReplaceFile(fs, linkPath, intact))
		}
		require.Positive(t, damagedCount, directory)
		require.NoError(t, errors.Join(outgoing.Send(t.Context(), io.Discard), outgoing.Close()))
	}
}

func TestCrashAtEveryStepOfInstallationLeavesOldOrNewState(t *testing.T) {
	sender := openMember(t, vfs.NewMem())
	sender.writeHistory(40)
	newState := raftlog.State{Term: 9, Vote: 3, Commit: sender.Log.GetLastIndex()}

	// The store's goroutines also write, so the copies are checked afterwards.
	type crash struct {
		fs          vfs.FS
		operation   string
		isInstalled bool
	}
	var crashes []crash
	var isRecording, isInstalled atomic.Bool
	fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 0)), func(crashed vfs.FS, operation string) {
		if isRecording.Load() {
			crashes = append(crashes, crash{crashed, operation, isInstalled.Load()})
		}
	})
	receiver := openMember(t, fs)
	receiver.writeHistory(6)
	oldState := receiver.Log.GetState()
	isRecording.Store(true)
	staged, err := receiver.manager.Receive(t.Context(), bytes.NewReader(sender.encodeSnapshot(t)))
	require.NoError(t, err)
	require.NoError(t, staged.Install(newState))
	isInstalled.Store(true)
	fs.Crash("after Install")
	isRecording.Store(false)
	receiver.Close()

	require.Greater(t, len(crashes), 100)
	for _, c := range crashes {
		recovered := openMember(t, c.fs)
		expected := sender
		if state := recovered.Log.GetState(); state != newState {
			require.False(t, c.isInstalled, c.operation)
			require.Equal(t, oldState, state, c.operation)
			expected = receiver
		}
		requireHistory(t, expected.Model, recovered.Store, expected.Model.GetRevision())
		require.Empty(t, recovered.listTemporaryNames(t))
		recovered.Close()
	}
}

type fullDiskFS struct{ vfs.FS }

func (fullDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1000}, nil
}

func TestFailedReceiveLeavesNothing(t *testing.T) {
	sender := openMember(t, vfs.NewMem())
	sender.writeHistory(40)
	stream := sender.encodeSnapshot(t)
	flipped := slices.Clone(stream)
	flipped[len(flipped)-10] ^= 1
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		ctx           context.Context
		fs            vfs.FS
		stream        []byte
		expectedError error
	}{
		{t.Context(), vfs.NewMem(), stream[:len(stream)-1], ErrDamaged},
		{t.Context(), vfs.NewMem(), flipped, ErrDamaged},
		{t.Context(), fullDiskFS{vfs.NewMem()}, stream, ErrNoSpace},
		{canceled, vfs.NewMem(), stream, context.Canceled},
	} {
		receiver := openMember(t, test.fs)
		_, err := receiver.manager.Receive(test.ctx, bytes.NewReader(test.stream))
		require.ErrorIs(t, err, test.expectedError)
		require.Empty(t, receiver.listTemporaryNames(t))
	}
}
