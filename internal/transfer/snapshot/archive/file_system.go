package archive

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFS returns a file system for reading the files of an archive without extracting them. Paths are the names
// in manifest, which a Reader of the same archive has returned. It does not check the archive's checksums.
func NewFS(archive io.ReaderAt, manifest *Manifest) (vfs.FS, error) {
	fs := archiveFS{FS: vfs.NewMem(), files: map[string]fileContent{}}
	offset := manifest.headerSizeBytes
	for _, listed := range manifest.Files {
		if err := createEmptyFile(fs.FS, listed.Name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		fs.files[listed.Name] = fileContent{archive: archive, startOffset: offset, sizeBytes: listed.SizeBytes}
		offset += listed.getArchivedSizeBytes()
	}
	return fs, nil
}

func createEmptyFile(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// NewSourceFS returns fs in which the files of manifest, which are below directory, end at their listed sizes.
func NewSourceFS(fs vfs.FS, directory string, manifest *Manifest) vfs.FS {
	limited := archiveFS{FS: fs, files: map[string]fileContent{}}
	for _, listed := range manifest.Files {
		limited.files[fs.PathJoin(directory, listed.Name)] = fileContent{sizeBytes: listed.SizeBytes}
	}
	return limited
}

// archiveFS replaces the sizes of files, and the contents of those that have an archive.
type archiveFS struct {
	vfs.FS
	files map[string]fileContent
}

func (f archiveFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	content, isListed := f.files[path]
	if err != nil || !isListed {
		return file, err
	}
	var source io.ReaderAt = file
	if content.archive != nil {
		source = content
	}
	return archivedFile{File: file, content: io.NewSectionReader(source, 0, content.sizeBytes)}, nil
}

func (f archiveFS) Stat(path string) (vfs.FileInfo, error) {
	file, err := f.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return info, errors.Join(err, file.Close())
}

// fileContent reads the chunks of one file, without the checksums between them.
type fileContent struct {
	archive                io.ReaderAt
	startOffset, sizeBytes int64
}

// ReadAt requires a range within the file.
func (c fileContent) ReadAt(buffer []byte, offset int64) (totalCount int, _ error) {
	for totalCount < len(buffer) {
		position := offset + int64(totalCount)
		end := min(len(buffer), totalCount+int(chunkSizeBytes-position%chunkSizeBytes))
		count, err := c.archive.ReadAt(buffer[totalCount:end], c.startOffset+position+position/chunkSizeBytes*checksumSizeBytes)
		if totalCount += count; totalCount < end {
			return totalCount, err
		}
	}
	return totalCount, nil
}

type archivedFile struct {
	vfs.File
	content *io.SectionReader
}

func (f archivedFile) Read(buffer []byte) (int, error) { return f.content.Read(buffer) }

func (f archivedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.content.ReadAt(buffer, offset)
}

func (f archivedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return archivedFileInfo{FileInfo: info, sizeBytes: f.content.Size()}, err
}

type archivedFileInfo struct {
	vfs.FileInfo
	sizeBytes int64
}

func (i archivedFileInfo) Size() int64 { return i.sizeBytes }
