package valuestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	// ManifestFileName is the file that lists all others.
	ManifestFileName = "MANIFEST"
	// Package migrate converts the versions below manifestVersion.
	manifestVersion = 3
)

// manifest lists the runs, oldest first, together with the caller's progress.
type manifest struct {
	runs     []*run
	progress []byte
}

// manifestDecoder leaves its targets unchanged after an error.
type manifestDecoder struct {
	data []byte
	err  error
}

func (d *manifestDecoder) readField(target any) {
	if d.err == nil {
		var count int
		count, d.err = binary.Decode(d.data, binary.LittleEndian, target)
		d.data = d.data[count:]
	}
}

// readCount reads the number of the following elements, each of which has at least one byte.
func (d *manifestDecoder) readCount() int {
	var count uint32
	if d.readField(&count); int64(count) > int64(len(d.data)) {
		d.err = io.ErrUnexpectedEOF
		return 0
	}
	return int(count)
}

func (d *manifestDecoder) readKey() RecordKey {
	key := RecordKey{Key: make([]byte, d.readCount())}
	d.readField(key.Key)
	d.readField(&key.ID)
	return key
}

func (d *manifestDecoder) readRuns() (runs []*run) {
	for range d.readCount() {
		decoded := new(run)
		d.readField(&decoded.lastID)
		for range d.readCount() {
			file := &runFile{firstKey: d.readKey()}
			d.readField(&file.fileDescriptor)
			decoded.files = append(decoded.files, file)
		}
		if decoded.inputs = d.readRuns(); decoded.isMerging() {
			decoded.resumeKey = d.readKey()
		}
		runs = append(runs, decoded)
	}
	return runs
}

func appendFields(buffer []byte, fields ...any) []byte {
	for _, field := range fields {
		buffer, _ = binary.Append(buffer, binary.LittleEndian, field) // It fails only for types without a fixed size.
	}
	return buffer
}

func appendKey(buffer []byte, key *RecordKey) []byte {
	return appendFields(buffer, uint32(len(key.Key)), key.Key, key.ID[:])
}

func appendRuns(buffer []byte, runs []*run) []byte {
	buffer = appendFields(buffer, uint32(len(runs)))
	for _, current := range runs {
		buffer = appendFields(buffer, current.lastID[:], uint32(len(current.files)))
		for _, file := range current.files {
			buffer = appendFields(appendKey(buffer, &file.firstKey), &file.fileDescriptor)
		}
		if buffer = appendRuns(buffer, current.inputs); current.isMerging() {
			buffer = appendKey(buffer, &current.resumeKey)
		}
	}
	return buffer
}

// readManifest returns files that the caller must pass to Store.attachFile.
func readManifest(fileSystem vfs.FS, directory string) (m manifest, err error) {
	path := fileSystem.PathJoin(directory, ManifestFileName)
	file, err := fileSystem.Open(path)
	if err != nil {
		return m, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return m, err
	}
	version, err := decodeFileHeader(data, manifestMagic, manifestVersion)
	if err != nil {
		return m, fmt.Errorf("read %s: %w", path, err)
	}
	data = data[fileHeaderSizeBytes:]
	if version != manifestVersion || len(data) < 8 || binary.LittleEndian.Uint32(data) != getManifestChecksum(data[4:]) {
		return m, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, path)
	}
	decoder := manifestDecoder{data: data[4:]}
	if m.runs = decoder.readRuns(); decoder.err != nil {
		return manifest{}, fmt.Errorf("%w: decode %s: %w", ErrCorrupt, path, decoder.err)
	}
	m.progress = bytes.Clone(decoder.data)
	return m, nil
}

func getManifestChecksum(body []byte) uint32 {
	return crc32.Update(manifestVersion, castagnoliTable, body)
}

// AddManifestHeader returns the manifest file for body, which is the encoded runs and the progress.
func AddManifestHeader(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(appendFileHeader(nil, manifestMagic, manifestVersion), getManifestChecksum(body)), body...)
}

// writeManifest replaces the manifest atomically. It first makes the names of new files durable.
func writeManifest(fileSystem vfs.FS, directory string, m manifest) error {
	if err := diskio.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	return diskio.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, ManifestFileName), AddManifestHeader(append(appendRuns(nil, m.runs), m.progress...)))
}
