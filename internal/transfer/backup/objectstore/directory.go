package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// IncompleteDirectory has the objects that a store in a directory is writing. A kill leaves them behind.
const IncompleteDirectory = "incomplete"

// maxDirtyBytes is the part of an object that may wait in the page cache for its write.
const maxDirtyBytes = 32 << 20

// directoryStore is the path of a directory.
type directoryStore string

func (d directoryStore) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStore) CreateObject(ctx context.Context, name string, content *io.SectionReader) error {
	return d.writeObject(ctx, name, content, os.Link)
}

func (d directoryStore) ReplaceObject(ctx context.Context, name string, content *io.SectionReader) error {
	return d.writeObject(ctx, name, content, os.Rename)
}

func (d directoryStore) writeObject(ctx context.Context, name string, content io.Reader, publish func(temporaryPath, path string) error) error {
	path := d.getPath(name)
	if err := errors.Join(diskio.CreateDirectory(vfs.Default, filepath.Dir(path)), os.MkdirAll(d.getPath(IncompleteDirectory), 0o700)); err != nil {
		return err
	}
	file, err := os.CreateTemp(d.getPath(IncompleteDirectory), filepath.Base(name)+"-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It is gone after a rename.
	for writtenBytes := int64(maxDirtyBytes); writtenBytes == maxDirtyBytes && err == nil; {
		writtenBytes, err = io.Copy(file, io.LimitReader(content, maxDirtyBytes))
		err = errors.Join(err, file.Sync(), ctx.Err())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (d directoryStore) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

func (d directoryStore) OpenRanges(_ context.Context, name string) (RangeReader, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return RangeReader{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return RangeReader{}, errors.Join(err, file.Close())
	}
	return RangeReader{io.NewSectionReader(file, 0, info.Size()), file}, nil
}

func (d directoryStore) ListObjects(_ context.Context, directory string) (names []string, _ error) {
	entries, err := os.ReadDir(d.getPath(directory))
	for _, entry := range entries {
		names = append(names, directory+"/"+entry.Name())
	}
	return names, ignoreNotExist(err)
}

func (d directoryStore) DeleteObject(_ context.Context, name string) error {
	return ignoreNotExist(os.Remove(d.getPath(name)))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
