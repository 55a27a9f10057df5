package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"levee.example/levee/internal/base/diskio"
)

const (
	identityName      = "identity"
	checksumSizeBytes = 4
	// maxIdentitySizeBytes admits the largest member list that a release without limits on peer URLs could commit.
	maxIdentitySizeBytes = 16 << 20
)

func computeChecksum(contents []byte) uint32 {
	// The nonzero seed keeps a file of zeros from passing as an empty identity.
	return crc32.Update(formatVersion, crc32.MakeTable(crc32.Castagnoli), contents)
}

func prependChecksum(contents []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, computeChecksum(contents)), contents...)
}

// ReadIdentity returns what WriteIdentity last stored, or nil if it was never called.
func (d *Directory) ReadIdentity() ([]byte, error) {
	return d.readChecksummedFile(d.getPath(identityName))
}

// readChecksummedFile returns nil if path does not exist.
func (d *Directory) readChecksummedFile(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer diskio.CloseReadOnlyFile(file)
	contents, err := io.ReadAll(io.LimitReader(file, checksumSizeBytes+maxIdentitySizeBytes))
	if err != nil {
		return nil, err
	}
	if len(contents) < checksumSizeBytes || binary.LittleEndian.Uint32(contents) != computeChecksum(contents[checksumSizeBytes:]) {
		return nil, fmt.Errorf("%w: %s has a wrong checksum", ErrCorrupt, path)
	}
	return contents[checksumSizeBytes:], nil
}

// WriteIdentity atomically and durably stores the member's identity. It is
// outside the generations, so it survives Activate and Quarantine.
func (d *Directory) WriteIdentity(identity []byte) error {
	if len(identity) > maxIdentitySizeBytes {
		return fmt.Errorf("identity has %d bytes, and the limit is %d", len(identity), maxIdentitySizeBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return diskio.ReplaceFile(d.fs, d.getPath(identityName), prependChecksum(identity))
}
