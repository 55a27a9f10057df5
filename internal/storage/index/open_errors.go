package index

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errBeforeReading marks the failures of pebble.Open that precede its first read of a file.
var errBeforeReading = errors.New("cannot open the index")

// ClassifyOpenError marks as ErrCorrupt every failure of pebble.Open that the files can have caused.
// Pebble reports most damaged or missing files without marking them. The caller has already ruled out an unknown format.
func ClassifyOpenError(err error) error {
	_, hasErrno := errors.AsType[syscall.Errno](err)
	_, isFileOperation := errors.AsType[*fs.PathError](err)
	if errors.Is(err, errBeforeReading) || (hasErrno || isFileOperation) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func openWithValidOptions(directory string, options *pebble.Options) (*pebble.DB, error) {
	options.EnsureDefaults()
	if err := options.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", errBeforeReading, err)
	}
	return pebble.Open(directory, options)
}

// lockMarkingFS marks the errors of Lock. That of a lock which this process holds has no errno.
type lockMarkingFS struct{ vfs.FS }

func (f lockMarkingFS) Lock(path string) (io.Closer, error) {
	lock, err := f.FS.Lock(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", errBeforeReading, err)
	}
	return lock, err
}
