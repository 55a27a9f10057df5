package integrity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
)

const (
	rereadCount     = 10
	rereadInterval  = time.Second
	rereadSizeBytes = 256 << 10
	probeFileName   = "probe"
)

// ErrUnreadable reports a file of which one part fails every read, on a disk that otherwise works.
var ErrUnreadable = errors.New("file is permanently unreadable")

// ConfirmUnreadable returns cause marked with ErrUnreadable if it is a media error, and the same bytes of its file fail for
// several seconds in which a file in probeDirectory can be written and read. Otherwise it returns cause, which may be transient.
func ConfirmUnreadable(ctx context.Context, fs vfs.FS, probeDirectory string, cause error) error {
	if !IsMediaError(cause) || IsCorruption(cause) {
		return cause
	}
	pathError, _ := errors.AsType[*os.PathError](cause)
	failedOffset, err := readToEnd(fs, pathError.Path, 0)
	if !IsMediaError(err) {
		return cause
	}
	for range rereadCount {
		if probeDisk(fs, probeDirectory) != nil || wait.SleepFor(ctx, rereadInterval) != nil {
			return cause
		}
		if offset, err := readToEnd(fs, pathError.Path, failedOffset); offset != failedOffset || !IsMediaError(err) {
			return cause
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, cause)
}

// readToEnd reads the file at path from the disk, from offset on. It returns the offset of its last read.
func readToEnd(fs vfs.FS, path string, offset int64) (int64, error) {
	opened, err := fs.Open(path)
	if err != nil {
		return offset, err
	}
	defer diskio.CloseReadOnlyFile(opened)
	for file, buffer := diskio.NewDirectFile(opened), diskio.AllocateAligned(rereadSizeBytes); ; offset += rereadSizeBytes {
		if _, err := file.ReadAt(buffer, offset); errors.Is(err, io.EOF) {
			return offset, nil
		} else if err != nil {
			return offset, err
		}
	}
}

func probeDisk(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, probeFileName)
	if err := diskio.ReplaceFile(fs, path, make([]byte, diskio.AlignmentBytes)); err != nil {
		return err
	}
	_, err := readToEnd(fs, path, 0)
	return errors.Join(err, fs.Remove(path))
}
