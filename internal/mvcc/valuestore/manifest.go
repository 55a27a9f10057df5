package valuestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/diskio"
)

const manifestFileName = "MANIFEST"

// manifest lists the runs, oldest first, together with the caller's progress.
type manifest struct {
	runs     []runDescriptor
	progress []byte
}

func readManifest(fileSystem vfs.FS, directory string) (manifest, error) {
	path := fileSystem.PathJoin(directory, manifestFileName)
	file, err := fileSystem.Open(path)
	if err != nil {
		return manifest{}, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return manifest{}, err
	}
	if err := verifyFileHeader(data, manifestMagic); err != nil {
		return manifest{}, fmt.Errorf("read %s: %w", path, err)
	}
	data = data[fileHeaderSizeBytes:]
	if len(data) < 8 || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoliTable) {
		return manifest{}, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, path)
	}
	runs := make([]runDescriptor, binary.LittleEndian.Uint32(data[4:]))
	count, err := binary.Decode(data[8:], binary.LittleEndian, runs)
	if err != nil {
		return manifest{}, fmt.Errorf("decode %s, whose checksum is valid: %w", path, err)
	}
	return manifest{runs: runs, progress: bytes.Clone(data[8+count:])}, nil
}

// writeManifest replaces the manifest atomically. It first makes the names of new runs durable.
func writeManifest(fileSystem vfs.FS, directory string, m manifest) error {
	body, err := binary.Append(binary.LittleEndian.AppendUint32(nil, uint32(len(m.runs))), binary.LittleEndian, m.runs)
	if err != nil {
		return err
	}
	body = append(body, m.progress...)
	data := binary.LittleEndian.AppendUint32(appendFileHeader(nil, manifestMagic), crc32.Checksum(body, castagnoliTable))
	if err := diskio.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	return diskio.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, manifestFileName), append(data, body...))
}
