package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/index/tablemask"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maskRecordName is the file of a store that holds its maskRecord as JSON.
	maskRecordName = "table-masks"
	// A table name of up to maxRepeatedNameLength has a number that was counted from 1, and not taken from the clock.
	maxRepeatedNameLength = len("999999999999.sst")
)

// maskRecord has the mask of each table whose name other stores use too. A table contains its own salt,
// so without the record, a whole stale table of the same name would pass.
type maskRecord map[string]tablemask.Mask

// migrateTables masks each unmasked table, and then writes the maskRecord.
func (m *migration) migrateTables() error {
	names, err := m.FS.List(m.getPath(mvcc.IndexDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A killed process may not have synced its last rename.
	if err := errors.Join(diskio.SyncDirectory(m.FS, m.getPath(mvcc.ValueDirectoryName)), diskio.SyncDirectory(m.FS, m.getPath(mvcc.IndexDirectoryName))); err != nil {
		return err
	}
	record := maskRecord{}
	for _, name := range names {
		if !tablemask.IsTable(name) {
			continue
		}
		mask, err := m.maskTable(m.getPath(mvcc.IndexDirectoryName, name))
		if err != nil {
			return err
		}
		if len(name) <= maxRepeatedNameLength {
			record[name] = mask
		}
	}
	encoded, err := json.Marshal(record)
	if err != nil || len(record) == 0 {
		return err
	}
	return diskio.ReplaceFile(m.FS, m.getPath(maskRecordName), encoded)
}

// maskTable replaces the table at path with a masked copy, unless it has a mask. It returns the mask.
func (m *migration) maskTable(path string) (tablemask.Mask, error) {
	file, err := m.FS.Open(path)
	if err != nil {
		return 0, err
	}
	defer diskio.CloseReadOnlyFile(file)
	if mask, err := tablemask.ReadMask(file); err != nil || mask != 0 {
		return mask, err
	}
	masked := tablemask.WrapFile(file, path, rand.Uint32())
	if err := m.copyFile(path, masked, func(target io.Writer, source io.Reader) error {
		_, err := io.Copy(target, source)
		return err
	}); err != nil {
		return 0, err
	}
	return tablemask.ReadMask(masked)
}

// verifyRecordedMasks returns mvcc.ErrCorrupt if a table of the store in directory contradicts its maskRecord.
func verifyRecordedMasks(fileSystem vfs.FS, directory string) error {
	recordPath := fileSystem.PathJoin(directory, maskRecordName)
	encoded, err := readFile(fileSystem, recordPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var record maskRecord
	if err := json.Unmarshal(encoded, &record); err != nil {
		return fmt.Errorf("%w: decode %s: %w", mvcc.ErrCorrupt, recordPath, err)
	}
	for name, expectedMask := range record {
		path := fileSystem.PathJoin(directory, mvcc.IndexDirectoryName, fileSystem.PathBase(name))
		file, err := fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A compaction has deleted the table.
		} else if err != nil {
			return err
		}
		mask, err := tablemask.ReadMask(file)
		if diskio.CloseReadOnlyFile(file); err != nil {
			return err
		}
		if mask != expectedMask {
			return fmt.Errorf("%w: %s has the mask %d, but %s has %d", mvcc.ErrCorrupt, path, mask, recordPath, expectedMask)
		}
	}
	return nil
}
