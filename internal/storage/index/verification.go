package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/index/tablemask"
)

// verifyTables returns ErrCorrupt unless each table is the one that the manifest describes. Pebble checks only names and sizes.
func (x *Index) verifyTables() error {
	levels, err := x.SSTables()
	if err != nil {
		return err
	}
	for _, tables := range levels {
		for index := range tables {
			if err := x.verifyTableBounds(&tables[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyTableBounds compares the first and the last row of a table with the manifest. The checksums do
// not cover a table's number, so a small table can hold the intact bytes of a deleted one after a lost write.
func (x *Index) verifyTableBounds(expected *pebble.SSTableInfo) (err error) {
	path := x.options.FS.PathJoin(x.options.Directory, fmt.Sprintf("%s.sst", expected.BackingSSTNum))
	table, err := openTable(x.tableFS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Pebble has found the file, so a compaction has deleted it since.
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	// A bound can also be a range key, which this iterator omits.
	hasBounds := true
	if isPointKey(expected.Smallest) {
		row := rows.First()
		hasBounds = row != nil && areKeysEqual(row.K, expected.Smallest)
	}
	if isPointKey(expected.Largest) && hasBounds {
		row := rows.Last()
		hasBounds = row != nil && areKeysEqual(row.K, expected.Largest)
	}
	if err := errors.Join(rows.Error(), rows.Close()); err != nil || hasBounds {
		return err
	}
	return fmt.Errorf("%w: %s has the rows of another table", ErrCorrupt, path)
}

func isPointKey(key pebble.InternalKey) bool {
	return slices.Contains([]pebble.InternalKeyKind{
		pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete, pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized,
	}, key.Kind())
}

func areKeysEqual(a, b pebble.InternalKey) bool {
	return a.Trailer == b.Trailer && bytes.Equal(a.UserKey, b.UserKey)
}

// VerifyTable returns ErrCorrupt if the table at path lacks the mask of its name, or fails its checksums.
func VerifyTable(fileSystem vfs.FS, path string) error {
	table, err := openTable(tablemask.WrapFS(fileSystem), path)
	if err != nil {
		return err
	}
	return errors.Join(ClassifyError(table.ValidateBlockChecksums()), table.Close())
}

// openTable opens a table without the block cache. fileSystem must remove its mask.
func openTable(fileSystem vfs.FS, path string) (*sstable.Reader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := &pebble.Options{Comparer: NewComparer(), FS: fileSystem}
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(ClassifyOpenError(err), readable.Close())
	}
	return table, nil
}
