package archive

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// writebackSizeBytes is the unit of writeback. A file has at most two units of dirty pages.
const writebackSizeBytes = 4 << 20

// Reader reads one archive, and no byte after it. Its user calls Extract or Verify once.
type Reader struct {
	Manifest *Manifest
	// VerifyFile, if set, checks each file. Extract has written each byte of content before the verifier reads it.
	VerifyFile FileVerifier

	reader  io.Reader
	running checksum
	buffer  []byte
}

// NewReader reads and validates the manifest.
func NewReader(reader io.Reader) (*Reader, error) {
	r := &Reader{reader: reader}
	var err error
	if r.Manifest, err = readManifest(reader, &r.running); err != nil {
		return nil, err
	}
	r.buffer = make([]byte, chunkSizeBytes+checksumSizeBytes)
	return r, nil
}

// Verify checks the checksums of all files.
func (r *Reader) Verify() error {
	for _, file := range r.Manifest.Files {
		if err := r.readChunks(file, func([]byte, int64) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// Extract durably creates the files below directory, which must be empty, and
// leaves none of them in the page cache. It never reads from inside a step.
func (r *Reader) Extract(fs vfs.FS, directory string, runStep StepRunner) error {
	parents := map[string]bool{}
	for _, file := range r.Manifest.Files {
		path := fs.PathJoin(directory, file.Name)
		if parent := fs.PathDir(path); !parents[parent] {
			parents[parent] = true
			if err := diskio.CreateDirectory(fs, parent); err != nil {
				return err
			}
		}
		if err := r.extractFile(fs, path, file, runStep); err != nil {
			return err
		}
	}
	for parent := range parents {
		if err := diskio.SyncDirectory(fs, parent); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) extractFile(fs vfs.FS, path string, listed File, runStep StepRunner) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = r.readChunks(listed, func(chunk []byte, offset int64) error {
		return runStep(func() error {
			// Write may modify its argument, which the verifier reads next.
			if _, err := file.WriteAt(chunk, offset); err != nil {
				return err
			}
			end := offset + int64(len(chunk))
			if end%writebackSizeBytes != 0 {
				return nil
			}
			// SyncTo waits for the previous unit, which can then be dropped, and starts this one.
			_, err := file.SyncTo(end)
			diskio.DropPageCache(file, 0, end)
			return err
		})
	})
	if err == nil {
		err = runStep(file.Sync)
		diskio.DropPageCache(file, 0, 0)
	}
	return errors.Join(err, file.Close())
}

// readChunks passes each verified chunk of file to consume, which must not keep it.
func (r *Reader) readChunks(file File, consume func(chunk []byte, offset int64) error) error {
	err := verifyChunks(file, r.VerifyFile, func(offset, sizeBytes int64) ([]byte, error) {
		chunk, err := r.running.readBlock(r.reader, r.buffer[:sizeBytes+checksumSizeBytes])
		if err == nil {
			err = consume(chunk, offset)
		}
		if err != nil {
			return nil, fmt.Errorf("offset %d: %w", offset, err)
		}
		return chunk, nil
	})
	if err != nil {
		return fmt.Errorf("snapshot file %s: %w", file.Name, err)
	}
	return nil
}
