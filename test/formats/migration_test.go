package formats

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/diskio/crashtest"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

func newGeneration(path string) datadir.Generation {
	return datadir.Generation{Path: path, LogPath: filepath.Join(path, datadir.LogName), StorePath: filepath.Join(path, datadir.StoreName)}
}

func extractGeneration(t *testing.T, release string) datadir.Generation {
	return newGeneration(filepath.Join(extractFiles(t, release), dataDirectoryName, "generation-1"))
}

func listStoreFiles(t *testing.T, generation datadir.Generation, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(generation.StorePath, pattern))
	require.NoError(t, err)
	return paths
}

func hashHistory(t *testing.T, store *mvcc.Store) (uint32, error) {
	current, compacted := store.GetRevisions()
	return store.ComputeHistoryHash(t.Context(), compacted, current)
}

// migrateGeneration follows the start of a member. It returns the hash of the contents before the migration.
func migrateGeneration(t *testing.T, fs vfs.FS, generation datadir.Generation) (hash uint32, result migrate.Result, err error) {
	options := migrate.Options{FS: fs, Generation: generation, RunStep: func(step func() error) error { return step() }}
	err = integrity.InspectGeneration(fs, generation.Path, 0, func(store *mvcc.Store) (err error) {
		options.Format = store.GetFormat()
		options.Revision, _ = store.GetRevisions()
		hash, err = hashHistory(t, store)
		return err
	})
	if err == nil {
		result, err = migrate.MigrateStore(options)
	}
	return hash, result, err
}

// requireMigrated opens generation without package migrate.
func requireMigrated(t *testing.T, fs vfs.FS, generation datadir.Generation, expectedHash uint32, description string) {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Directory: generation.LogPath, IsReadOnly: true})
	require.NoError(t, err, description)
	store, err := mvcc.OpenReadOnly(fs, generation.StorePath, log, 0)
	require.NoError(t, err, description)
	hash, err := hashHistory(t, store)
	require.NoError(t, errors.Join(err, store.Close(), log.Close()), description)
	require.Equal(t, expectedHash, hash, description)
	_, err = fs.Stat(filepath.Join(generation.StorePath, datadir.UncomparedMarkerName))
	require.NoError(t, err, description)
}

func TestMigrationSurvivesACrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			expectedHash, _, err := migrateGeneration(t, vfs.Default, extractGeneration(t, release))
			require.NoError(t, err)
			generation, checksCrashes, crashCount := newGeneration("/generation"), false, 0
			fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 2)), func(crashed vfs.FS, operation string) {
				if !checksCrashes {
					return
				}
				crashCount++
				hash, _, err := migrateGeneration(t, crashed, generation)
				require.NoError(t, err, operation)
				require.Equal(t, expectedHash, hash, operation)
				requireMigrated(t, crashed, generation, expectedHash, operation)
			})
			_, err = vfs.Clone(vfs.Default, fs, extractGeneration(t, release).Path, generation.Path, vfs.CloneSync)
			require.NoError(t, errors.Join(err, diskio.SyncDirectory(fs, "/")))
			checksCrashes = true
			_, _, err = migrateGeneration(t, fs, generation)
			require.NoError(t, err)
			fs.Crash("at the end")
			require.Greater(t, crashCount, 30)
			checksCrashes = false
			_, repeated, err := migrateGeneration(t, fs, generation)
			require.NoError(t, err)
			require.Zero(t, repeated.CopiedFileCount)
		})
	}
}

func copyFile(t *testing.T, sourcePath, targetPath string) {
	require.NoError(t, vfs.Copy(vfs.Default, sourcePath, targetPath))
}

// Each stale table has the size, the rows and the name of the table that it replaces.
func TestStaleTableInAMigratedStoreIsCorruption(t *testing.T) {
	t.Parallel()
	original, otherMigration, generation := extractGeneration(t, "0.2.0"), extractGeneration(t, "0.2.0"), extractGeneration(t, "0.2.0")
	for _, migrated := range []datadir.Generation{otherMigration, generation} {
		_, _, err := migrateGeneration(t, vfs.Default, migrated)
		require.NoError(t, err)
	}
	path := listStoreFiles(t, generation, "index/*.sst")[0]
	require.NoError(t, mvcc.VerifyCheckpointFile(vfs.Default, path, nil, 0))
	for _, source := range []datadir.Generation{otherMigration, original} {
		copyFile(t, listStoreFiles(t, source, "index/*.sst")[0], path)
		_, _, err := migrateGeneration(t, vfs.Default, generation)
		require.ErrorIs(t, err, mvcc.ErrCorrupt)
	}
	require.ErrorIs(t, mvcc.VerifyCheckpointFile(vfs.Default, path, nil, 0), mvcc.ErrCorrupt)
}

func TestUnmaskedTableInAStoreOfThisReleaseIsCorruption(t *testing.T) {
	t.Parallel()
	generation := extractGeneration(t, version.Levee)
	path := listStoreFiles(t, generation, "index/*.sst")[0]
	require.NoError(t, vfs.CopyAcrossFS(tablemask.WrapFS(vfs.Default), path, vfs.Default, path+".unmasked"))
	require.NoError(t, os.Rename(path+".unmasked", path))
	require.NoError(t, migrate.VerifyCheckpointFile(vfs.Default, path, nil, 0), "the table is intact in format 2")
	require.ErrorIs(t, mvcc.VerifyCheckpointFile(vfs.Default, path, nil, 0), mvcc.ErrCorrupt)
	_, _, err := migrateGeneration(t, vfs.Default, generation)
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
}

type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: diskio.AlignmentBytes, TotalBytes: 1 << 30}, nil
}

func TestValueFileThatDoesNotFitIsMigratedOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	generation := extractGeneration(t, "0.1.0")
	for _, fs := range []vfs.FS{nearlyFullFS{vfs.Default}, vfs.Default} {
		hash, result, err := migrateGeneration(t, fs, generation)
		require.NoError(t, err)
		requireMigrated(t, fs, generation, hash, "")
		paths, hasSpace := listStoreFiles(t, generation, "values/*.run"), fs == vfs.Default
		require.Len(t, paths, 1)
		require.Equal(t, hasSpace, strings.Contains(filepath.Base(paths[0]), "-"), paths[0])
		require.Equal(t, hasSpace, result.RequiredFreeBytes == 0)
	}
}
