package migrate

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	// temporaryFileName is deleted by Pebble and by the value store when they open.
	temporaryFileName = "temporary.000000.dbtmp"
	stepSizeBytes     = 256 << 10
	// writebackSizeBytes bounds the dirty pages of a copy to twice that size.
	writebackSizeBytes = 2 << 20
)

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer diskio.CloseReadOnlyFile(file)
	return io.ReadAll(file)
}

// copyFile durably and atomically sets the contents of targetPath to what convert makes of source.
func (m *migration) copyFile(targetPath string, source vfs.File, convert func(target io.Writer, source io.Reader) error) error {
	directory := m.FS.PathDir(targetPath)
	temporaryPath := m.FS.PathJoin(directory, temporaryFileName)
	target, err := m.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := &pacedWriter{source: source, target: target, runStep: m.RunStep}
	buffered := bufio.NewWriterSize(writer, stepSizeBytes)
	if err = convert(buffered, bufio.NewReaderSize(source, stepSizeBytes)); err == nil {
		err = errors.Join(buffered.Flush(), target.Sync())
	}
	diskio.DropPageCache(target, 0, 0)
	if err := errors.Join(err, target.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", targetPath, err), m.FS.Remove(temporaryPath))
	}
	if err := m.FS.Rename(temporaryPath, targetPath); err != nil {
		return err
	}
	m.result.CopiedFileCount++
	m.result.CopiedBytes += writer.offset
	return diskio.SyncDirectory(m.FS, directory)
}

// pacedWriter appends to target in steps, and evicts the copied range of both files from the page cache.
type pacedWriter struct {
	source, target          vfs.File
	runStep                 func(step func() error) error
	offset, writebackOffset int64
}

func (w *pacedWriter) Write(data []byte) (count int, err error) {
	err = w.runStep(func() (err error) {
		count, err = w.target.WriteAt(data, w.offset)
		if w.offset += int64(count); err != nil || w.offset < w.writebackOffset+writebackSizeBytes {
			return err
		}
		w.writebackOffset = w.offset
		_, err = w.target.SyncTo(w.offset)
		diskio.DropPageCache(w.target, 0, w.offset)
		diskio.DropPageCache(w.source, 0, w.offset)
		return err
	})
	return count, err
}
