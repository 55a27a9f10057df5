// Package migrate converts the files of a store that an earlier release has written.
//
// The checksums of formats 1 and 2 do not cover a file's identity, so a lost write can leave the intact bytes of a deleted
// file. The migration gives each table a mask and each value file a salt. It copies one file at a time, and after every
// step the directory is a store that release 0.3.0 opens too. A copy keeps any stale bytes of its source, so the store is also
// marked for a comparison with the other members. docs/internals/formats/store.md specifies the steps.
package migrate

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// migratedFormat is the lowest cluster format version at which a store cannot have an unmasked table,
// because every release that supports it runs MigrateStore before it writes.
const migratedFormat = version.Format4

// Options describes a closed store. All fields are required.
type Options struct {
	FS         vfs.FS
	Generation datadir.Generation
	// Format and Revision are those of the store.
	Format   version.Format
	Revision mvcc.Revision
	// RunStep calls step, which writes at most stepSizeBytes, when pacing permits.
	RunStep func(step func() error) error
}

// Result describes the work of one MigrateStore.
type Result struct {
	CopiedFileCount int
	CopiedBytes     int64
	// RequiredFreeBytes is the free space that the remaining value files need for their migration, or 0 if none remains.
	RequiredFreeBytes int64
}

// migration is one call of MigrateStore.
type migration struct {
	Options
	result Result
}

// MigrateStore must precede mvcc.Open of a store that another release can have written, and follow OpenReadOnly, which detects damage.
// It continues an interrupted migration, and changes nothing in a migrated or missing store.
func MigrateStore(options Options) (Result, error) {
	m := &migration{Options: options}
	if err := m.migrateFiles(); errors.Is(err, valuestore.ErrCorrupt) {
		return m.result, fmt.Errorf("migrate %s: %w: %w", m.Generation.StorePath, mvcc.ErrCorrupt, err)
	} else if err != nil {
		return m.result, fmt.Errorf("migrate %s: %w", m.Generation.StorePath, err)
	}
	return m.result, nil
}

func (m *migration) getPath(names ...string) string {
	return m.FS.PathJoin(append([]string{m.Generation.StorePath}, names...)...)
}

func (m *migration) migrateFiles() error {
	manifestPath := m.getPath(mvcc.ValueDirectoryName, valuestore.ManifestFileName)
	manifest, err := readFile(m.FS, manifestPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The new manifest comes first. Releases 0.1.0 and 0.2.0 refuse it, but would take a masked table for corruption.
	if converted, isConverted := convertManifest(manifest); isConverted {
		if err := diskio.ReplaceFile(m.FS, manifestPath, converted); err != nil {
			return err
		}
	}
	if m.Format < migratedFormat {
		// Release 0.3.0 can have rewritten stale bytes into files that now pass every check.
		if err := m.markUncompared(); err != nil {
			return err
		}
		if err := m.migrateTables(); err != nil {
			return err
		}
	}
	return valuestore.AddSalts(m.FS, m.getPath(mvcc.ValueDirectoryName), m.copyValueFile)
}

// markUncompared does nothing for a store at revision 1, which has never had a key.
func (m *migration) markUncompared() error {
	if m.Revision <= 1 {
		return nil
	}
	return diskio.ReplaceFile(m.FS, m.getPath(datadir.UncomparedMarkerName), nil)
}

// copyValueFile skips a file that would take more than half of the free space. One of release 0.1.0 can hold all values.
func (m *migration) copyValueFile(file valuestore.SaltedCopy) (isCreated bool, _ error) {
	freeBytes, err := diskio.GetFreeBytes(m.FS, m.Generation.StorePath)
	if err != nil {
		return false, err
	}
	if requiredBytes := 2 * file.SizeBytes; freeBytes < requiredBytes {
		m.result.RequiredFreeBytes = max(m.result.RequiredFreeBytes, requiredBytes)
		return false, m.markUncompared()
	}
	source, err := m.FS.Open(file.SourcePath)
	if err != nil {
		return false, err
	}
	defer diskio.CloseReadOnlyFile(source)
	return true, m.copyFile(file.TargetPath, source, file.Convert)
}

// LinkRecords adds the files in which MigrateStore has recorded its results to checkpoint, which is a checkpoint of source.
func LinkRecords(fileSystem vfs.FS, source, checkpoint datadir.Generation) error {
	for _, name := range []string{datadir.UncomparedMarkerName, maskRecordName} {
		err := vfs.LinkOrCopy(fileSystem, fileSystem.PathJoin(source.StorePath, name), fileSystem.PathJoin(checkpoint.StorePath, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
