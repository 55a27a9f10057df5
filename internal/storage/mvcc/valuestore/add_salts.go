package valuestore

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SaltedCopy describes the copy that gives a file a salt.
type SaltedCopy struct {
	SourcePath, TargetPath string
	SizeBytes              int64
	// Convert reads the source, and writes the target. It returns ErrCorrupt if the source fails its checksums.
	Convert func(target io.Writer, source io.Reader) error
}

// AddSalts replaces each file without a salt in the closed store in directory, and commits each one separately.
// createCopy creates the target durably, or returns false to keep the source.
func AddSalts(fileSystem vfs.FS, directory string, createCopy func(SaltedCopy) (isCreated bool, err error)) error {
	m, err := readManifest(fileSystem, directory)
	unsaltedFiles := slices.DeleteFunc(listFiles(m.runs...), func(file *runFile) bool { return file.getSalt() != 0 })
	if err != nil || len(unsaltedFiles) == 0 {
		return err
	}
	// The copies of interrupted calls must not accumulate.
	fileNames, err := prepareDirectory(Options{FS: fileSystem, Directory: directory})
	if err != nil {
		return err
	}
	if err := removeUnlistedFiles(fileSystem, directory, fileNames, m.runs); err != nil {
		return err
	}
	for _, file := range unsaltedFiles {
		target := file.fileDescriptor
		target.Number = addRandomSalt(target.Number)
		sourcePath, sizeBytes := fileSystem.PathJoin(directory, file.getFileName()), file.getSizeBytes()
		isCreated, err := createCopy(SaltedCopy{
			SourcePath: sourcePath, TargetPath: fileSystem.PathJoin(directory, target.getFileName()), SizeBytes: sizeBytes,
			Convert: func(output io.Writer, source io.Reader) error {
				return copyBlocks(output, target.getSalt(), source, 0, sizeBytes)
			},
		})
		if err != nil {
			return err
		} else if !isCreated {
			continue
		}
		file.fileDescriptor = target
		if err := writeManifest(fileSystem, directory, m); err != nil {
			return err
		}
		if err := fileSystem.Remove(sourcePath); err != nil {
			return err
		}
	}
	return nil
}
