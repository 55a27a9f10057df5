package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// ErrUnreadableFile reports a file of a Source that is shorter than listed, or whose read fails.
var ErrUnreadableFile = errors.New("cannot read the file")

// StepRunner runs one chunk's disk operation. It may delay the step, or refuse it with an error.
type StepRunner func(step func() error) error

// Source is an archive of files that do not change within their listed size.
type Source struct {
	// VerifyFile, if set, checks each file while it is written. After its error, the file's last chunk is withheld.
	VerifyFile FileVerifier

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
		total += file.getArchivedSizeBytes()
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
	file := diskio.NewDirectFile(opened)
	// sealed is the current chunk with its checksum. It is written only when the next one is needed.
	var sealed []byte
	writeSealed := func() (err error) {
		if len(sealed) > 0 {
			_, err = writer.Write(sealed)
		}
		return err
	}
	err = verifyChunks(listed, s.VerifyFile, func(offset, sizeBytes int64) ([]byte, error) {
		if err := writeSealed(); err != nil {
			return nil, err
		}
		return buffer[:sizeBytes], runStep(func() error {
			if count, err := file.ReadAt(buffer[:diskio.AlignUp(sizeBytes)], offset); int64(count) < sizeBytes {
				return fmt.Errorf("%w: %d bytes at offset %d: %w", ErrUnreadableFile, sizeBytes, offset, err)
			}
			sealed = running.appendChecksum(buffer[:sizeBytes])
			return nil
		})
	})
	if err != nil {
		return err
	}
	return writeSealed()
}
