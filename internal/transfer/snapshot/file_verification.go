package snapshot

import (
	"fmt"
	"io"
	"path"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/migrate"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// windowSizeBytes is the unit in which a streamedFile is hashed and read again.
const windowSizeBytes = 256 << 10

// storeFileVerifier is mvcc.VerifyCheckpointFile or migrate.VerifyCheckpointFile.
type storeFileVerifier func(fs vfs.FS, path string, content io.Reader, sizeBytes int64) error

// verifyFile checks content, the bytes of file that enter or leave an archive, against the file's own checksums.
// Those of the archive would hide damage at rest. Once content is read, the file must be complete below directory.
func verifyFile(fs vfs.FS, directory string, file archive.File, content io.Reader, verifyStoreFile storeFileVerifier) error {
	if path.Dir(file.Name) == datadir.LogName {
		return raftlog.VerifySegment(content, file.SizeBytes)
	}
	return verifyStoreFile(streamedFileFS{FS: fs, content: content, sizeBytes: file.SizeBytes}, fs.PathJoin(directory, file.Name), content, file.SizeBytes)
}

// newIncomingVerifier returns verifyFile for the reader of an archive, which any release can have written.
func newIncomingVerifier(fs vfs.FS, directory string) archive.FileVerifier {
	return func(file archive.File, content io.Reader) error {
		return markArchiveDamage(verifyFile(fs, directory, file, content, migrate.VerifyCheckpointFile))
	}
}

// markArchiveDamage replaces the class of a corruption error, because the data of this member is intact.
func markArchiveDamage(err error) error {
	if integrity.IsCorruption(err) {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return err
}

// streamedFileFS opens the one file that has content, for a check that needs random access.
type streamedFileFS struct {
	vfs.FS
	content   io.Reader
	sizeBytes int64
}

func (f streamedFileFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file := &streamedFile{sizeBytes: f.sizeBytes, buffer: diskio.AllocateAligned(int(min(diskio.AlignUp(f.sizeBytes), windowSizeBytes))), windowIndex: -1}
	for index := 0; int64(index)*windowSizeBytes < f.sizeBytes; index++ {
		window := file.getWindow(index)
		if _, err := io.ReadFull(f.content, window); err != nil {
			return nil, err
		}
		file.windowHashes = append(file.windowHashes, xxhash.Sum64(window))
	}
	opened, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	file.File = diskio.NewDirectFile(opened)
	return file, nil
}

// streamedFile gives random access to bytes that were streamed, without keeping them. It reads
// the file again, and fails if the result differs from the stream.
type streamedFile struct {
	vfs.File
	sizeBytes    int64
	windowHashes []uint64
	// buffer holds the window with windowIndex, unless that is -1.
	buffer      []byte
	windowIndex int
}

func (f *streamedFile) getWindow(index int) []byte {
	return f.buffer[:min(f.sizeBytes-int64(index)*windowSizeBytes, windowSizeBytes)]
}

func (f *streamedFile) ReadAt(destination []byte, offset int64) (count int, _ error) {
	if offset < 0 || offset+int64(len(destination)) > f.sizeBytes {
		return 0, fmt.Errorf("%w: the %d bytes at offset %d are outside the file of %d bytes", mvcc.ErrCorrupt, len(destination), offset, f.sizeBytes)
	}
	for count < len(destination) {
		position := offset + int64(count)
		if err := f.loadWindow(int(position / windowSizeBytes)); err != nil {
			return count, err
		}
		count += copy(destination[count:], f.getWindow(f.windowIndex)[position%windowSizeBytes:])
	}
	return count, nil
}

func (f *streamedFile) loadWindow(index int) error {
	if index == f.windowIndex {
		return nil
	}
	f.windowIndex = -1
	window, offset := f.getWindow(index), int64(index)*windowSizeBytes
	if count, err := f.File.ReadAt(f.buffer[:diskio.AlignUp(int64(len(window)))], offset); count < len(window) {
		return err
	}
	if xxhash.Sum64(window) != f.windowHashes[index] {
		return fmt.Errorf("%w: two reads of the %d bytes at offset %d differ", mvcc.ErrCorrupt, len(window), offset)
	}
	f.windowIndex = index
	return nil
}
