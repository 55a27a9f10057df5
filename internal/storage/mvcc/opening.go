package mvcc

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// readOnlyFileCount is Options.MaxIndexFileCount of a read-only Store.
const readOnlyFileCount = 16

// readOnlyLatestTableBytes does not follow indexBytes, because the table is allocated at once.
const readOnlyLatestTableBytes = 64 << 10

// OpenReadOnly is Open that changes no file and starts no background work. Every write fails. Its caches
// are small, and it refuses an index that Open would refuse with indexBytes as Options.IndexBytes.
func OpenReadOnly(fileSystem vfs.FS, directory string, log *raftlog.Log, indexBytes int64) (*Store, error) {
	return Open(Options{
		FS: fileSystem, Directory: directory, Log: log, IndexBytes: indexBytes, IndexCache: budget.NewFixedCache(index.ReadOnlyCacheBytes),
		MaxIndexFileCount: readOnlyFileCount, OnFatalError: func(error) {}, isReadOnly: true, latestTableBytes: readOnlyLatestTableBytes,
	})
}

// GetIndexLimitBytes returns Options.IndexBytes.
func (s *Store) GetIndexLimitBytes() int64 { return s.options.IndexBytes }

// openValues opens the value store below directory, and uses the index to tell damage from a new store or a newer format.
func (e *engine) openValues(directory string) (*valuestore.Store, error) {
	indexOptions, valuePath := e.newIndexOptions(directory), e.options.FS.PathJoin(directory, ValueDirectoryName)
	// The value store is created first.
	if _, err := e.options.FS.Stat(indexOptions.Directory); err == nil {
		if err := valuestore.VerifyExists(e.options.FS, valuePath); err != nil {
			return nil, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	values, err := e.openValueStore(valuePath)
	// A later release writes a new version of the manifest only once the index is durably at its format.
	if errors.Is(err, valuestore.ErrUnknownVersion) && hasSupportedFormat(indexOptions) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return values, err
}

func hasSupportedFormat(options index.Options) bool {
	db, err := index.OpenUnverified(options)
	return err == nil && errors.Join(verifyIndexFormat(db), db.Close()) == nil
}
