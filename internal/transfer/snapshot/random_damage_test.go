package snapshot

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/integrity/damagetest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

var damageSeedCount = flag.Uint64("damage-seeds", 1, "number of seeds of TestRandomDamageIsHarmlessOrDetected")

// compareHistory returns the first error of a read. A wrong answer fails the test.
func compareHistory(t *testing.T, model *mvcctest.Model, store *mvcc.Store) error {
	current, compacted := store.GetRevisions()
	for revision := max(compacted, 1); revision <= current; revision++ {
		var versions []mvcc.Version
		var actual []mvcctest.KeyValue
		err := store.VisitVersions(mvcc.KeyRange{}, mvcc.AtRevision(revision), func(version *mvcc.Version) bool {
			versions = append(versions, version.Clone())
			return true
		})
		err = errors.Join(err, store.ReadValues(versions, func(i int, value []byte) { actual = append(actual, mvcctest.NewKeyValue(&versions[i], value)) }))
		if err != nil {
			return err
		}
		require.Equal(t, model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(revision)), actual, "revision=%d", revision)
	}
	return store.VerifyValues(t.Context(), func(int64) {})
}

// writeUniformHistory gives many files of each kind one layout, so that a stale block is well-formed.
func writeUniformHistory(t *testing.T, isUpgraded bool) *testMember {
	m := openMember(t, vfs.NewMem())
	if isUpgraded {
		m.UpgradeFormat()
	}
	for number := range 40 {
		revision := m.Put(fmt.Sprintf("key-%02d", number/2), fmt.Sprintf("%0100d", number))
		if number == 4 {
			m.CompactPhysically(revision)
		} else if number%8 == 7 {
			m.Flush()
			m.Restart()
		}
	}
	m.Put("uncopied", "value")
	m.Close()
	require.NoError(t, m.directory.Close())
	return m
}

func TestRandomDamageIsHarmlessOrDetected(t *testing.T) {
	t.Parallel()
	sources := []*testMember{writeUniformHistory(t, false), writeUniformHistory(t, true)}
	for seed := range *damageSeedCount {
		for _, target := range damagetest.GenerationTargets {
			for _, kind := range target.Kinds {
				for _, isRunning := range []bool{false, true} {
					if isRunning && strings.HasPrefix(target.Name, "directory") {
						continue // The next flush ends the process, which test/damage covers.
					}
					t.Run(fmt.Sprintf("%s,%s,isRunning=%t,seed=%d", target.Name, kind, isRunning, seed), func(t *testing.T) {
						t.Parallel()
						random, path := rand.New(rand.NewPCG(xxhash.Sum64String(t.Name()), 0)), t.TempDir()
						source := sources[random.IntN(len(sources))]
						_, err := vfs.Clone(source.directory.GetFS(), vfs.Default, testDataDirectory, path)
						require.NoError(t, err)
						checkDamagedDirectory(t, source.Model, path, isRunning, func() { damagetest.DamageFile(t, random, path, target.Pattern, kind) })
					})
				}
			}
		}
	}
}

func checkDamagedDirectory(t *testing.T, model *mvcctest.Model, path string, isRunning bool, damage func()) {
	directory, err := datadir.Open(vfs.Default, path)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	generation := directory.GetGeneration()
	if !isRunning {
		damage()
		expectedFiles := damagetest.ReadTree(t, generation.Path)
		err := integrity.InspectGeneration(vfs.Default, generation.Path, 0, func(*mvcc.Store) error { return nil })
		require.Equal(t, expectedFiles, damagetest.ReadTree(t, generation.Path))
		if err != nil {
			require.True(t, integrity.IsCorruption(err), err)
			return
		}
	}
	fixture := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: vfs.Default, Directory: generation.StorePath, IndexBytes: 4 << 20, CopyDelay: time.Hour, OnFatalError: func(error) {}},
		Log:   raftlog.Options{Directory: generation.LogPath},
	})
	if isRunning {
		damage()
	}
	manager := NewManager(Options{Directory: directory, Log: fixture.Log, Store: fixture.Store})
	checkSnapshot(t, model, manager)
	checkBackup(t, model, manager)
	if err := compareHistory(t, model, fixture.Store); err != nil {
		require.True(t, integrity.IsCorruption(err), err)
	}
}

// checkSnapshot requires that the sender detects the damage, or else that the receiver gets everything.
func checkSnapshot(t *testing.T, model *mvcctest.Model, manager *Manager) {
	var stream bytes.Buffer
	outgoing, err := manager.Create(t.Context())
	if err == nil {
		err = errors.Join(outgoing.Send(t.Context(), &stream), outgoing.Close())
	}
	if err != nil {
		require.ErrorIs(t, err, consensus.ErrCorruptSnapshotSource)
		return
	}
	receiver := openMember(t, vfs.NewMem())
	staged, err := receiver.manager.Receive(t.Context(), &stream)
	require.NoError(t, err)
	require.NoError(t, staged.Install(raftlog.State{Term: 1}))
	requireHistory(t, model, receiver.Store, model.GetRevision())
}

func checkBackup(t *testing.T, model *mvcctest.Model, manager *Manager) {
	var contents bytes.Buffer
	backup, err := manager.CreateBackup(t.Context())
	if err == nil {
		err = errors.Join(backup.Write(t.Context(), &contents), backup.Close())
	}
	if err != nil {
		require.ErrorIs(t, err, consensus.ErrCorruptSnapshotSource)
		return
	}
	path, fs := filepath.Join(t.TempDir(), "backup.db"), vfs.NewMem()
	require.NoError(t, os.WriteFile(path, contents.Bytes(), 0o600))
	_, err = GetStatus(t.Context(), path, nil)
	require.NoError(t, errors.Join(err, restoreBackup(t, path, fs)))
	requireHistory(t, model, openMember(t, fs).Store, model.GetRevision())
}
