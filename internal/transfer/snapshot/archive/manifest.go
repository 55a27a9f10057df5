// Package archive streams a set of files with checksums, in fixed memory. An
// archive is self-delimiting: its manifest gives the size of everything after it.
// docs/internals/formats/snapshot.md specifies the format.
package archive

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"regexp"
	"strings"

	"levee.example/levee/internal/base/version"
)

const (
	// Magic starts every archive.
	Magic = "LEVEESNP"

	preambleSizeBytes = 16 // magic, version, manifest size
	checksumSizeBytes = 4
	// chunkSizeBytes is the most file data that one checksum follows.
	chunkSizeBytes = 1 << 20

	// maxManifestSizeBytes allows about 100,000 files.
	maxManifestSizeBytes = 8 << 20
	maxFileSizeBytes     = 1 << 40
	maxNameSizeBytes     = 200
)

var (
	// ErrDamaged reports an archive that is truncated, altered or invalid.
	ErrDamaged = errors.New("snapshot is damaged")
	// ErrUnsupportedVersion reports an intact archive of another format version.
	ErrUnsupportedVersion = errors.New("unsupported snapshot format version")
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// namePattern excludes the characters that any operating system treats specially.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9._/-]+$`)
)

// Manifest describes the state in an archive and lists its files in stream order.
type Manifest struct {
	// Format is the cluster format version of the files. The preamble holds it.
	Format version.Format `json:"-"`
	// AppliedIndex and AppliedTerm identify the last entry that the state includes.
	AppliedIndex      uint64 `json:"applied_index"`
	AppliedTerm       uint64 `json:"applied_term"`
	ClusterState      []byte `json:"cluster_state"`
	Revision          int64  `json:"revision"`
	CompactedRevision int64  `json:"compacted_revision"`
	// KeyCount is the number of live keys. Only a backup has it.
	KeyCount int64  `json:"key_count,omitempty"`
	Files    []File `json:"files"`

	// headerSizeBytes is the offset of the first chunk. Only a Reader sets it.
	headerSizeBytes int64
}

// File is the first SizeBytes bytes of a file. Name is relative and slash-separated.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
}

// getArchivedSizeBytes includes the checksums of the chunks.
func (f File) getArchivedSizeBytes() int64 {
	return f.SizeBytes + (f.SizeBytes+chunkSizeBytes-1)/chunkSizeBytes*checksumSizeBytes
}

// GetContentSizeBytes returns the total size of the files.
func (m *Manifest) GetContentSizeBytes() int64 {
	var total int64
	for _, file := range m.Files {
		total += file.SizeBytes
	}
	return total
}

// validate guarantees that each file has its own path inside the extraction directory.
func (m *Manifest) validate() error {
	for i, file := range m.Files {
		if len(file.Name) > maxNameSizeBytes || !namePattern.MatchString(file.Name) || !fs.ValidPath(file.Name) || file.Name == "." {
			return fmt.Errorf("invalid file name %.300q", file.Name)
		}
		if i > 0 && file.Name <= m.Files[i-1].Name {
			return fmt.Errorf("file name %q does not sort after %q", file.Name, m.Files[i-1].Name)
		}
		if file.SizeBytes < 0 || file.SizeBytes > maxFileSizeBytes {
			return fmt.Errorf("file %q has invalid size %d", file.Name, file.SizeBytes)
		}
	}
	return nil
}

// encodeHeader returns the preamble and the manifest, each with its checksum, and the last checksum.
func encodeHeader(manifest *Manifest) ([]byte, checksum, error) {
	if err := manifest.validate(); err != nil {
		return nil, 0, err
	}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return nil, 0, err
	}
	if len(encoded) > maxManifestSizeBytes {
		return nil, 0, fmt.Errorf("manifest of %d files has %d bytes, and the limit is %d", len(manifest.Files), len(encoded), maxManifestSizeBytes)
	}
	var running checksum
	preamble := byteOrder.AppendUint32(byteOrder.AppendUint32([]byte(Magic), uint32(version.ResolveFormat(manifest.Format))), uint32(len(encoded)))
	header := running.appendChecksum(preamble)
	header = append(header, running.appendChecksum(encoded)...)
	return header, running, nil
}

func readManifest(reader io.Reader, running *checksum) (*Manifest, error) {
	preamble, err := running.readBlock(reader, make([]byte, preambleSizeBytes+checksumSizeBytes))
	if err != nil {
		return nil, fmt.Errorf("read the snapshot's preamble: %w", err)
	}
	if !strings.HasPrefix(string(preamble), Magic) {
		return nil, fmt.Errorf("%w: it does not start with %q", ErrDamaged, Magic)
	}
	format := version.Format(byteOrder.Uint32(preamble[8:]))
	if !format.IsSupported() {
		return nil, fmt.Errorf("%w %d: this build reads at most version %d", ErrUnsupportedVersion, format, version.MaxFormat)
	}
	sizeBytes := byteOrder.Uint32(preamble[12:])
	if sizeBytes > maxManifestSizeBytes {
		return nil, fmt.Errorf("%w: its manifest has %d bytes, and the limit is %d", ErrDamaged, sizeBytes, maxManifestSizeBytes)
	}
	encoded, err := running.readBlock(reader, make([]byte, sizeBytes+checksumSizeBytes))
	if err != nil {
		return nil, fmt.Errorf("read the snapshot's manifest: %w", err)
	}
	manifest := &Manifest{Format: format, headerSizeBytes: preambleSizeBytes + int64(sizeBytes) + 2*checksumSizeBytes}
	if err = json.Unmarshal(encoded, manifest); err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: invalid manifest: %w", ErrDamaged, err)
	}
	return manifest, nil
}

// checksum is the CRC-32C of all blocks so far, so it also detects a block that
// is lost, repeated or moved.
type checksum uint32

// appendChecksum adds block to c and returns block followed by c.
func (c *checksum) appendChecksum(block []byte) []byte {
	*c = checksum(crc32.Update(uint32(*c), castagnoli, block))
	return byteOrder.AppendUint32(block, uint32(*c))
}

// readBlock fills sealed with a block and its checksum, and returns the verified block.
func (c *checksum) readBlock(reader io.Reader, sealed []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, sealed); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: it is truncated", ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	block := sealed[:len(sealed)-checksumSizeBytes]
	*c = checksum(crc32.Update(uint32(*c), castagnoli, block))
	if uint32(*c) != byteOrder.Uint32(sealed[len(block):]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	return block, nil
}
