package mvcc

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// readOnlyFileCount is Options.MaxIndexFileCount of a read-only Store.
const readOnlyFileCount = 16

// OpenReadOnly is Open that changes no file and starts no background work. Every write fails. Its caches
// are small, and it refuses an index that Open would refuse with indexBytes as Options.IndexBytes.
func OpenReadOnly(fileSystem vfs.FS, directory string, log *raftlog.Log, indexBytes int64) (*Store, error) {
	return Open(Options{
		FS: fileSystem, Directory: directory, Log: log, IndexBytes: indexBytes, IndexCache: budget.NewFixedCache(checkpointCacheBytes),
		MaxIndexFileCount: readOnlyFileCount, OnFatalError: func(error) {}, isReadOnly: true,
	})
}

// GetIndexLimitBytes returns Options.IndexBytes.
func (s *Store) GetIndexLimitBytes() int64 { return s.options.IndexBytes }

// openValues opens the value store, and uses the index to tell damage from a new store or a newer format.
func (e *engine) openValues(directory string) (*valuestore.Store, error) {
	// The value store is created first.
	if _, err := e.options.FS.Stat(e.indexPath); err == nil {
		if err := valuestore.VerifyExists(e.options.FS, directory); err != nil {
			return nil, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	values, err := e.openValueStore(directory)
	// A later release writes a new version of the manifest only once the index is durably at its format.
	if errors.Is(err, valuestore.ErrUnknownVersion) && e.hasSupportedIndex() {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return values, err
}

func (e *engine) hasSupportedIndex() bool {
	index, err := e.openReadOnlyIndex(e.indexPath)
	return err == nil && errors.Join(verifyIndexFormat(index), index.Close()) == nil
}

func (e *engine) openIndex() (*pebble.DB, error) {
	indexOptions := e.newIndexOptions()
	e.indexFS = &tableHeadFS{FS: indexOptions.FS, directory: e.indexPath}
	indexOptions.FS = e.indexFS
	if e.options.isReadOnly {
		description, err := pebble.Peek(e.indexPath, e.options.FS)
		switch {
		case err == nil && description.Exists:
			indexOptions.ReadOnly = true
		case err == nil || errors.Is(err, fs.ErrNotExist):
			// Open would create an empty index.
			indexOptions.FS = vfs.NewMem()
		default:
			return nil, err
		}
	} else if err := e.advanceIndexFileNumber(); err != nil {
		return nil, err
	}
	return pebble.Open(e.indexPath, indexOptions)
}

// advanceIndexFileNumber makes new tables start at the current time in microseconds, so that they do not repeat the names, and thus the
// masks, of an earlier store's tables. pebble.Open continues after the highest number in the directory, and deletes temporary files.
func (e *engine) advanceIndexFileNumber() error {
	fileSystem := e.options.FS
	if err := diskio.CreateDirectory(fileSystem, e.indexPath); err != nil {
		return err
	}
	file, err := fileSystem.Create(fileSystem.PathJoin(e.indexPath, fmt.Sprintf("temporary.%d.dbtmp", max(time.Now().UnixMicro(), 0))), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
