// Package datadir owns the layout of a member's data directory. The log and the
// store live together in a generation, so that one rename replaces both.
// docs/internals/formats/data-directory.md specifies the layout.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	formatVersion = 1

	lockName = "lock"
	// Each prefix is followed by a decimal number.
	formatPrefix     = "levee-format-"
	generationPrefix = "generation-"
	temporaryPrefix  = "temporary-"
	segmentsName     = "watch-segments"
	quarantinePrefix = "corrupt-"

	// LogName and StoreName are the subdirectories of a generation.
	LogName   = "log"
	StoreName = "store"
)

var (
	// ErrLocked reports that another process, or another Directory, has the data directory open.
	ErrLocked = errors.New("data directory is in use")
	// ErrUnsupportedFormat reports a data directory of etcd or of another version of Levee.
	ErrUnsupportedFormat = errors.New("unsupported data directory")
	// ErrCorrupt reports an identity file with a wrong checksum.
	ErrCorrupt = errors.New("data directory is corrupt")
)

// Generation is a log and the store that refers to it. Path exists; its two
// subdirectories are created by their users.
type Generation struct{ Path, LogPath, StorePath string }

// Directory is a locked data directory. Its methods are safe for concurrent use.
type Directory struct {
	fs   vfs.FS
	path string
	lock io.Closer

	// mutex guards the remaining fields and serializes changes to the directory's entries.
	mutex sync.Mutex
	// generationNumber is the highest number of any generation directory.
	generationNumber uint64
	temporaryCount   uint64
}

// Open creates or locks the data directory at path, and removes what a crash left behind.
func Open(fs vfs.FS, path string) (*Directory, error) {
	d := &Directory{fs: fs, path: path}
	if err := d.lockAndRecover(); err != nil {
		if d.lock != nil {
			err = errors.Join(err, d.Close())
		}
		return nil, fmt.Errorf("open data directory %q: %w", path, err)
	}
	return d, nil
}

func (d *Directory) lockAndRecover() error {
	if err := diskio.CreateDirectory(d.fs, d.path); err != nil {
		return err
	}
	// Check before locking too, because locking creates a file in a directory that may not be Levee's.
	if _, err := d.listCheckedNames(); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.getPath(lockName))
	if isLockConflict(err) {
		return fmt.Errorf("%w by another process; stop it, or choose another --data-dir: %w", ErrLocked, err)
	} else if err != nil {
		return err
	}
	d.lock = lock
	names, err := d.listCheckedNames()
	if err != nil {
		return err
	}
	if marker := formatName(formatPrefix, formatVersion); !slices.Contains(names, marker) {
		if err := diskio.ReplaceFile(d.fs, d.getPath(marker), nil); err != nil {
			return err
		}
	}
	// The previous process may have stopped between a rename and its sync.
	if err := diskio.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.removeEntries(temporaryPrefix, func(uint64) bool { return true }); err != nil {
		return err
	}
	if slices.Contains(names, segmentsName) {
		if err := d.fs.RemoveAll(d.GetSegmentPath()); err != nil {
			return err
		}
	}
	generations := parseNumbers(names, generationPrefix)
	if len(generations) == 0 {
		d.generationNumber = slices.Max(append(parseNumbers(names, quarantinePrefix), 0))
		return d.createEmptyGenerationLocked()
	}
	d.generationNumber = slices.Max(generations)
	if err := d.quarantineUnreplacedGenerations(generations); err != nil {
		return err
	}
	return d.RemoveOldGenerations()
}

// isLockConflict separates a held lock from a lock file that cannot be created,
// which vfs reports as a *PathError.
func isLockConflict(err error) bool {
	var pathError *os.PathError
	return err != nil && !errors.As(err, &pathError)
}

// listCheckedNames returns the directory's entries if this build can use them.
func (d *Directory) listCheckedNames() ([]string, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, "member") {
		return nil, fmt.Errorf("%w: it has etcd's \"member\" subdirectory; import the data into a new directory with `levee snapshot restore`", ErrUnsupportedFormat)
	}
	for _, version := range parseNumbers(names, formatPrefix) {
		if version != formatVersion {
			return nil, fmt.Errorf("%w: it has format version %d, and this build reads version %d", ErrUnsupportedFormat, version, formatVersion)
		}
	}
	return names, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// GetFS returns the file system that the directory's paths refer to.
func (d *Directory) GetFS() vfs.FS { return d.fs }

// WrapFS replaces the file system by the result of wrap. It must precede any concurrent use.
func (d *Directory) WrapFS(wrap func(vfs.FS) vfs.FS) { d.fs = wrap(d.fs) }

// GetFreeBytes returns the free space of the directory's file system, or
// math.MaxInt64 if it has no fixed size.
func (d *Directory) GetFreeBytes() (int64, error) { return diskio.GetFreeBytes(d.fs, d.path) }

// GetGeneration returns the active generation.
func (d *Directory) GetGeneration() Generation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.newGeneration(generationPrefix, d.generationNumber)
}

// CreateStagingGeneration returns an empty generation that is not active. The
// caller passes it to Activate or Discard; after a crash, Open removes it.
func (d *Directory) CreateStagingGeneration() (Generation, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.temporaryCount++
	staged := d.newGeneration(temporaryPrefix, d.temporaryCount)
	return staged, d.fs.MkdirAll(staged.Path, 0o700)
}

// Discard removes a staging generation.
func (d *Directory) Discard(staged Generation) error { return d.fs.RemoveAll(staged.Path) }

// Activate atomically and durably makes staged, whose contents must be durable,
// the active generation, and returns its new paths. The replaced generation
// stays until RemoveOldGenerations. After an error, either one may be active at the next Open.
func (d *Directory) Activate(staged Generation) (Generation, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := diskio.ReplaceFile(d.fs, d.fs.PathJoin(staged.Path, replacementMarkerName), nil); err != nil {
		return Generation{}, err
	}
	active := d.newGeneration(generationPrefix, d.generationNumber+1)
	if err := d.fs.Rename(staged.Path, active.Path); err != nil {
		return Generation{}, err
	}
	d.generationNumber++
	return active, diskio.SyncDirectory(d.fs, d.path)
}

// RemoveOldGenerations removes the generations that Activate replaced.
func (d *Directory) RemoveOldGenerations() error {
	d.mutex.Lock()
	activeNumber := d.generationNumber
	d.mutex.Unlock()
	if err := d.removeEntries(generationPrefix, func(number uint64) bool { return number < activeNumber }); err != nil {
		return err
	}
	return d.removeMarker(d.getMarkerPath(generationPrefix, activeNumber, replacementMarkerName))
}

// Quarantine renames the active generation aside and starts an empty one. It
// keeps the identity. It removes the quarantined generations that are marked
// as recovered, so that a failing disk does not fill up.
func (d *Directory) Quarantine() error {
	// An old generation would become the active one if a crash followed the rename.
	if err := d.RemoveOldGenerations(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.removeEntries(quarantinePrefix, d.isRecovered); err != nil {
		return err
	}
	if err := d.renameToQuarantine(d.generationNumber); err != nil {
		return err
	}
	return d.createEmptyGenerationLocked()
}

func (d *Directory) createEmptyGenerationLocked() error {
	d.generationNumber++
	return diskio.CreateDirectory(d.fs, d.newGeneration(generationPrefix, d.generationNumber).Path)
}

// removeEntries durably removes the entries with prefix whose number is selected.
func (d *Directory) removeEntries(prefix string, isSelected func(number uint64) bool) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	for _, number := range parseNumbers(names, prefix) {
		if isSelected(number) {
			if err := d.fs.RemoveAll(d.getPath(formatName(prefix, number))); err != nil {
				return err
			}
		}
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

// GetSegmentPath returns the path for the directory of the catch-up segments, which Open has removed.
func (d *Directory) GetSegmentPath() string { return d.getPath(segmentsName) }

func (d *Directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *Directory) newGeneration(prefix string, number uint64) Generation {
	path := d.getPath(formatName(prefix, number))
	return Generation{Path: path, LogPath: d.fs.PathJoin(path, LogName), StorePath: d.fs.PathJoin(path, StoreName)}
}

func formatName(prefix string, number uint64) string { return prefix + strconv.FormatUint(number, 10) }

// parseNumbers returns the number of each name that formatName produces for prefix.
func parseNumbers(names []string, prefix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); err == nil && name == formatName(prefix, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
