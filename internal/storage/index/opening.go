package index

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/resource/budget"
)

func (x *Index) openDB() (*pebble.DB, error) {
	pebbleOptions := x.newPebbleOptions()
	x.tableFS = &tableHeadFS{FS: pebbleOptions.FS, directory: x.options.Directory}
	pebbleOptions.FS = lockMarkingFS{x.tableFS}
	if x.options.IsReadOnly {
		description, err := pebble.Peek(x.options.Directory, x.options.FS)
		switch {
		case err == nil && description.Exists:
			pebbleOptions.ReadOnly = true
		case err == nil || errors.Is(err, fs.ErrNotExist):
			// Open would create an empty index.
			pebbleOptions.FS = vfs.NewMem()
		default:
			return nil, err
		}
	} else if err := x.advanceFileNumber(); err != nil {
		return nil, err
	}
	return openWithValidOptions(x.options.Directory, pebbleOptions)
}

// advanceFileNumber makes new tables start at the current time in microseconds, so that they do not repeat the names, and thus the
// masks, of an earlier store's tables. pebble.Open continues after the highest number in the directory, and deletes temporary files.
func (x *Index) advanceFileNumber() error {
	fileSystem := x.options.FS
	if err := diskio.CreateDirectory(fileSystem, x.options.Directory); err != nil {
		return err
	}
	file, err := fileSystem.Create(fileSystem.PathJoin(x.options.Directory, fmt.Sprintf("temporary.%d.dbtmp", max(time.Now().UnixMicro(), 0))), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// checkOpeningMemory returns ErrTooLarge if pebble.Open, which writes a new manifest, could exceed the budget.
func (x *Index) checkOpeningMemory() error {
	description, err := pebble.Peek(x.options.Directory, x.options.FS)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !description.Exists {
		return nil
	} else if err != nil {
		return ClassifyOpenError(err)
	}
	manifest, err := x.options.FS.Stat(description.ManifestFilename)
	if err != nil {
		return ClassifyOpenError(err)
	}
	peakBytes, availableBytes := peakBoundsCopyCount*manifest.Size(), max(maxOpeningMemoryFactor*x.options.MemoryBytes, budget.MinimumBytes/8)
	// The manifest also has the keys of deleted tables. Reading it takes a little more than its own size.
	if peakBytes > availableBytes && manifest.Size() <= availableBytes*3/4 {
		index, err := x.openReadOnlyDB(x.options.Directory)
		if err != nil {
			return ClassifyOpenError(err)
		}
		levels, err := index.SSTables()
		if err := errors.Join(err, index.Close()); err != nil {
			return ClassifyOpenError(err)
		}
		peakBytes = getMetadataBytes(levels...) * peakBoundsCopyCount / chargedBoundsCopyCount
	}
	if peakBytes > availableBytes {
		return newTooLargeError(peakBytes/maxOpeningMemoryFactor + 1)
	}
	return nil
}

// openReadOnlyDB opens the index at path with a block cache of its own.
func (x *Index) openReadOnlyDB(path string) (*pebble.DB, error) {
	pebbleOptions := x.newPebbleOptions()
	pebbleOptions.ReadOnly, pebbleOptions.Cache, pebbleOptions.CacheSize = true, nil, ReadOnlyCacheBytes
	pebbleOptions.FS = lockMarkingFS{pebbleOptions.FS}
	return openWithValidOptions(path, pebbleOptions)
}
