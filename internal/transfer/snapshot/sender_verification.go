package snapshot

import (
	"fmt"
	"io"
	"path"

	"github.com/cespare/xxhash/v2"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// maxHashedFileSizeBytes is the size up to which one lost write can leave another intact file in place of a file.
const maxHashedFileSizeBytes = 64 << 10

// hashSmallFiles covers the files whose damage only verifyState detects: the manifests, which have no extension,
// and the small ones. verifyState reads them afterwards from the page cache, but they are sent from the disk.
func (s *outgoingSnapshot) hashSmallFiles() error {
	fs := s.manager.options.Directory.GetFS()
	s.fileHashes = map[string]uint64{}
	for _, listed := range s.manifest.Files {
		if listed.SizeBytes > maxHashedFileSizeBytes && path.Ext(listed.Name) != "" {
			continue
		}
		file, err := fs.Open(fs.PathJoin(s.links.Path, listed.Name))
		if err != nil {
			return err
		}
		hash := xxhash.New()
		_, err = io.Copy(hash, io.LimitReader(file, listed.SizeBytes))
		if diskio.CloseReadOnlyFile(file); err != nil {
			return err
		}
		s.fileHashes[listed.Name] = hash.Sum64()
	}
	return nil
}

// verifyFile keeps damage at rest from spreading to another member or a backup.
func (s *outgoingSnapshot) verifyFile(file archive.File, content io.Reader) error {
	expectedHash, isHashed := s.fileHashes[file.Name]
	hash := xxhash.New()
	if isHashed {
		content = io.TeeReader(content, hash)
	}
	if err := verifyFile(s.manager.options.Directory.GetFS(), s.links.Path, file, content, mvcc.VerifyCheckpointFile); err != nil || !isHashed {
		return err
	}
	if _, err := io.Copy(io.Discard, content); err != nil || hash.Sum64() == expectedHash {
		return err
	}
	return fmt.Errorf("%w: the file on the disk differs from its copy in the page cache", mvcc.ErrCorrupt)
}
