package valuestore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// VerifyExists returns ErrCorrupt if directory has no store.
func VerifyExists(fileSystem vfs.FS, directory string) error {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, ManifestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// prepareDirectory returns the names in the store's directory. Unless IsReadOnly, it makes the directory durable first.
func prepareDirectory(options Options) ([]string, error) {
	if !options.IsReadOnly {
		if err := diskio.CreateDirectory(options.FS, options.Directory); err != nil {
			return nil, err
		}
		// An earlier process may have stopped between the rename of the manifest and its sync.
		if err := diskio.SyncDirectory(options.FS, options.Directory); err != nil {
			return nil, err
		}
	}
	fileNames, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return fileNames, err
}

// verifyFirstRecords returns ErrCorrupt unless each file starts with a record of its run's interval. A small file
// without a salt can hold the intact bytes of a deleted one after a lost write.
func verifyFirstRecords(runs []*run, previousID *VersionID) error {
	for _, current := range runs {
		for _, file := range current.files {
			root, err := file.readBlock(file.Root)
			if err != nil {
				return err
			}
			if firstID := node(root).getID(0); firstID.Compare(previousID) <= 0 || firstID.Compare(&current.lastID) > 0 {
				return fmt.Errorf("%w: %s has the records of another run", ErrCorrupt, file.getFileName())
			}
		}
		if err := verifyFirstRecords(current.inputs, previousID); err != nil {
			return err
		}
		previousID = &current.lastID
	}
	return nil
}

// removeUnlistedFiles deletes those of fileNames that are neither the manifest nor a file of runs.
func removeUnlistedFiles(fileSystem vfs.FS, directory string, fileNames []string, runs []*run) error {
	isListed := map[string]bool{ManifestFileName: true}
	for _, file := range listFiles(runs...) {
		isListed[file.getFileName()] = true
	}
	for _, name := range fileNames {
		if !isListed[name] {
			if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
