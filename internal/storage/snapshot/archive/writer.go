package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// StepRunner runs one chunk's disk operation. It may delay the step, or refuse it with an error.
type StepRunner func(step func() error) error

// Source is an archive of files that do not change within their listed size.
type Source struct {
	// VerifyFile, if set, checks each file's own checksums while it is written. It need not read all of content.
	VerifyFile func(file File, content io.Reader) error

	fs        vfs.FS
	directory string
	files     []File
	header    []byte
	// headerChecksum is the running checksum after header.
	headerChecksum checksum
}

// NewSource returns the archive of manifest, whose file names are relative to
// directory. It sorts manifest.Files.
func NewSource(fs vfs.FS, directory string, manifest *Manifest) (*Source, error) {
	slices.SortFunc(manifest.Files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	header, running, err := encodeHeader(manifest)
	if err != nil {
		return nil, err
	}
	return &Source{fs: fs, directory: directory, files: manifest.Files, header: header, headerChecksum: running}, nil
}

// ListFiles returns every file below directory/name, with a Name that is relative to directory.
func ListFiles(fs vfs.FS, directory, name string) ([]File, error) {
	path := fs.PathJoin(directory, name)
	info, err := fs.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return []File{{Name: name, SizeBytes: info.Size()}}, nil
	}
	children, err := fs.List(path)
	if err != nil {
		return nil, err
	}
	var files []File
	for _, child := range children {
		childFiles, err := ListFiles(fs, directory, name+"/"+child)
		if err != nil {
			return nil, err
		}
		files = append(files, childFiles...)
	}
	return files, nil
}

// GetSizeBytes returns the number of bytes that Write writes.
func (s *Source) GetSizeBytes() int64 {
	total := int64(len(s.header))
	for _, file := range s.files {
		total += file.SizeBytes + (file.SizeBytes+chunkSizeBytes-1)/chunkSizeBytes*checksumSizeBytes
	}
	return total
}

// Write writes the archive. It never calls writer from inside a step.
func (s *Source) Write(writer io.Writer, runStep StepRunner) error {
	if _, err := writer.Write(s.header); err != nil {
		return err
	}
	running := s.headerChecksum
	buffer := diskio.AllocateAligned(chunkSizeBytes + checksumSizeBytes)
	for _, file := range s.files {
		if err := s.writeFile(writer, runStep, file, &running, buffer); err != nil {
			return fmt.Errorf("send snapshot file %s: %w", file.Name, err)
		}
	}
	return nil
}

func (s *Source) writeFile(writer io.Writer, runStep StepRunner, listed File, running *checksum, buffer []byte) error {
	opened, err := s.fs.Open(s.fs.PathJoin(s.directory, listed.Name))
	if err != nil {
		return err
	}
	defer diskio.CloseReadOnlyFile(opened)
	// The files are hard links to live ones. Buffered reads would displace the
	// cached pages that the member uses, and dropping the pages would too.
	chunks := &chunkCopier{file: diskio.NewDirectFile(opened), sizeBytes: listed.SizeBytes, writer: writer, runStep: runStep, running: running, buffer: buffer}
	if s.VerifyFile != nil {
		// A failure of the transfer must not be reported as damage.
		if err := s.VerifyFile(listed, chunks); err != nil {
			return cmp.Or(chunks.err, err)
		}
	}
	for chunks.err == nil {
		chunks.err = chunks.advanceChunk()
	}
	if errors.Is(chunks.err, errCopied) {
		return nil
	}
	return chunks.err
}

var errCopied = errors.New("the last chunk was written")

// chunkCopier copies one file to the archive, and is an io.Reader of that file. Reading
// never writes the last chunk, so the archive is incomplete if the reader finds damage.
type chunkCopier struct {
	file              diskio.DirectFile
	offset, sizeBytes int64
	writer            io.Writer
	runStep           StepRunner
	running           *checksum
	// sealed is the current chunk with its checksum, and unread the part of its data that Read has not returned. Both are in buffer.
	buffer, sealed, unread []byte
	err                    error
}

// advanceChunk writes the current chunk and loads the next.
func (c *chunkCopier) advanceChunk() error {
	if len(c.sealed) > 0 {
		if _, err := c.writer.Write(c.sealed); err != nil {
			return err
		}
	}
	sizeBytes := min(c.sizeBytes-c.offset, chunkSizeBytes)
	if sizeBytes == 0 {
		return errCopied
	}
	return c.runStep(func() error {
		if count, err := c.file.ReadAt(c.buffer[:diskio.AlignUp(sizeBytes)], c.offset); int64(count) < sizeBytes {
			return fmt.Errorf("read %d bytes at offset %d: %w", sizeBytes, c.offset, err)
		}
		c.sealed, c.unread, c.offset = c.running.appendChecksum(c.buffer[:sizeBytes]), c.buffer[:sizeBytes], c.offset+sizeBytes
		return nil
	})
}

func (c *chunkCopier) Read(destination []byte) (int, error) {
	if len(c.unread) == 0 && c.err == nil {
		if c.offset == c.sizeBytes {
			return 0, io.EOF
		}
		c.err = c.advanceChunk()
	}
	count := copy(destination, c.unread)
	c.unread = c.unread[count:]
	return count, c.err
}
