package index

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableHeadSizeBytes = 4096

// tableHeadFS remembers the checksum of the first disk block of each table in directory, and checks every read of
// that block. Pebble's checksums do not cover a table's number, and the first data block of every table is at offset 0.
// After a lost write, Pebble would accept that of a deleted table if it has the same size.
type tableHeadFS struct {
	vfs.FS
	directory string
	// checksums maps a path to a uint64. That of an earlier process's table comes from the read by verifyTableBounds.
	checksums sync.Map
}

func (f *tableHeadFS) isTable(path string) bool {
	return strings.HasSuffix(path, ".sst") && f.PathDir(path) == f.directory
}

func (f *tableHeadFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !f.isTable(path) {
		return file, err
	}
	return &tableHeadWriter{File: file, fs: f, path: path, hash: xxhash.New()}, nil
}

func (f *tableHeadFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !f.isTable(path) {
		return file, err
	}
	reader := tableHeadReader{File: file, fs: f, path: path}
	// This verifies the salt that package tablemask has read from the end of the file.
	if _, err := reader.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

func (f *tableHeadFS) Remove(path string) error {
	f.checksums.Delete(path)
	return f.FS.Remove(path)
}

func (f *tableHeadFS) Unwrap() vfs.FS { return f.FS }

type tableHeadWriter struct {
	vfs.File
	fs          *tableHeadFS
	path        string
	hashedBytes int
	hash        *xxhash.Digest
}

func (w *tableHeadWriter) Write(data []byte) (int, error) {
	if head := data[:min(len(data), tableHeadSizeBytes-w.hashedBytes)]; len(head) > 0 {
		_, _ = w.hash.Write(head) // A hash returns no error.
		w.hashedBytes += len(head)
		w.fs.checksums.Store(w.path, w.hash.Sum64())
	}
	return w.File.Write(data)
}

type tableHeadReader struct {
	vfs.File
	fs   *tableHeadFS
	path string
}

func (r tableHeadReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, readError := r.File.ReadAt(buffer, offset)
	if count == 0 || offset >= tableHeadSizeBytes {
		return count, readError
	}
	head := make([]byte, tableHeadSizeBytes)
	headCount, err := r.File.ReadAt(head, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	checksum := xxhash.Sum64(head[:headCount])
	if expected, _ := r.fs.checksums.LoadOrStore(r.path, checksum); expected != checksum {
		return 0, fmt.Errorf("%w: the first %d bytes of %s have changed", ErrCorrupt, headCount, r.path)
	}
	copy(buffer[:count], head[offset:])
	return count, readError
}
