package migrate

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/valuestore"
	"levee.example/levee/internal/storage/raftlog"
)

// OpenReadOnly is mvcc.OpenReadOnly for a store of any release. It returns mvcc.ErrCorrupt for a file
// of format 1 or 2 in a store that has been migrated, and for contradictory rows in one that has not.
func OpenReadOnly(fileSystem vfs.FS, directory string, log *raftlog.Log, indexBytes int64) (*mvcc.Store, error) {
	converter := &convertingFS{FS: fileSystem}
	// This opens every table.
	store, err := mvcc.OpenReadOnly(converter, directory, log, indexBytes)
	if err != nil {
		return nil, err
	}
	if path := converter.convertedPath.Load(); path != nil && store.GetFormat() >= migratedFormat {
		err = fmt.Errorf("%w: %s is a file of format version 1 or 2 in a store of version %d", mvcc.ErrCorrupt, *path, store.GetFormat())
	} else {
		err = verifyRecordedMasks(fileSystem, directory)
	}
	if err == nil && store.GetFormat() < migratedFormat {
		err = store.VerifyRows()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// VerifyCheckpointFile is mvcc.VerifyCheckpointFile for a file of any release. OpenReadOnly must follow,
// because only the whole store tells whether it may have an unmasked table.
func VerifyCheckpointFile(fileSystem vfs.FS, path string, content io.Reader, sizeBytes int64) error {
	return mvcc.VerifyCheckpointFile(&convertingFS{FS: fileSystem}, path, content, sizeBytes)
}

// convertingFS reads the tables and the value store's manifest as if they were migrated.
type convertingFS struct {
	vfs.FS
	// convertedPath is the last file that needed a conversion, or nil.
	convertedPath atomic.Pointer[string]
}

func (f *convertingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.PathBase(path) == valuestore.ManifestFileName {
		contents, err := readFile(f.FS, path)
		if err != nil {
			return nil, err
		}
		if converted, isConverted := convertManifest(contents); isConverted {
			f.convertedPath.Store(&path)
			contents = converted
		}
		return vfs.NewMemFile(contents), nil
	}
	file, err := f.FS.Open(path, options...)
	if err != nil || !tablemask.IsTable(path) {
		return file, err
	}
	switch mask, err := tablemask.ReadMask(file); {
	case err != nil:
		return nil, errors.Join(err, file.Close())
	case mask != 0:
		return file, nil
	}
	f.convertedPath.Store(&path)
	return tablemask.WrapFile(file, path, 0), nil
}

func (f *convertingFS) Unwrap() vfs.FS { return f.FS }
