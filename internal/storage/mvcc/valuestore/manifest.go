package valuestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	manifestFileName = "MANIFEST"
	// In singleFileVersion, each run is one file. It is written whenever it can describe the runs.
	singleFileVersion  = 1
	partitionedVersion = 2
	// maskedIndexVersion has the layout of partitionedVersion; see Store.IsIndexMasked.
	maskedIndexVersion = 3
)

// manifest lists the runs, oldest first, together with the caller's progress.
type manifest struct {
	runs          []*run
	progress      []byte
	isIndexMasked bool
}

// singleFileRun is a run in singleFileVersion.
type singleFileRun struct {
	Number uint64
	LastID VersionID
	Root   blockHandle
	Height uint32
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

func (d *manifestDecoder) readSingleFileRuns() (runs []*run) {
	for range d.readCount() {
		var stored singleFileRun
		d.readField(&stored)
		file := &runFile{fileDescriptor: fileDescriptor{Number: stored.Number, Root: stored.Root, Height: stored.Height}, firstKey: newLowestKey()}
		runs = append(runs, &run{lastID: stored.LastID, files: []*runFile{file}})
	}
	return runs
}

func (d *manifestDecoder) readPartitionedRuns() (runs []*run) {
	for range d.readCount() {
		decoded := new(run)
		d.readField(&decoded.lastID)
		for range d.readCount() {
			file := &runFile{firstKey: d.readKey()}
			d.readField(&file.fileDescriptor)
			decoded.files = append(decoded.files, file)
		}
		if decoded.inputs = d.readPartitionedRuns(); decoded.isMerging() {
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

func appendSingleFileRuns(buffer []byte, runs []*run) []byte {
	buffer = appendFields(buffer, uint32(len(runs)))
	for _, current := range runs {
		file := current.files[0]
		buffer = appendFields(buffer, singleFileRun{Number: file.Number, LastID: current.lastID, Root: file.Root, Height: file.Height})
	}
	return buffer
}

func appendPartitionedRuns(buffer []byte, runs []*run) []byte {
	buffer = appendFields(buffer, uint32(len(runs)))
	for _, current := range runs {
		buffer = appendFields(buffer, current.lastID[:], uint32(len(current.files)))
		for _, file := range current.files {
			buffer = appendFields(appendKey(buffer, &file.firstKey), &file.fileDescriptor)
		}
		if buffer = appendPartitionedRuns(buffer, current.inputs); current.isMerging() {
			buffer = appendKey(buffer, &current.resumeKey)
		}
	}
	return buffer
}

// getManifestChecksum covers version from maskedIndexVersion on.
func getManifestChecksum(version uint32, body []byte) uint32 {
	if version < maskedIndexVersion {
		return crc32.Checksum(body, castagnoliTable)
	}
	return crc32.Update(version, castagnoliTable, body)
}

// readManifest returns files that the caller must pass to Store.attachFile.
func readManifest(fileSystem vfs.FS, directory string) (m manifest, err error) {
	path := fileSystem.PathJoin(directory, manifestFileName)
	file, err := fileSystem.Open(path)
	if err != nil {
		return m, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return m, err
	}
	version, err := decodeFileHeader(data, manifestMagic, maskedIndexVersion)
	if err != nil {
		return m, fmt.Errorf("read %s: %w", path, err)
	}
	data = data[fileHeaderSizeBytes:]
	if len(data) < 8 || binary.LittleEndian.Uint32(data) != getManifestChecksum(version, data[4:]) {
		return m, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, path)
	}
	decoder := manifestDecoder{data: data[4:]}
	if version == singleFileVersion {
		m.runs = decoder.readSingleFileRuns()
	} else {
		m.runs = decoder.readPartitionedRuns()
	}
	if decoder.err != nil {
		// The checksum does not tell singleFileVersion from partitionedVersion.
		return manifest{}, fmt.Errorf("%w: decode %s as version %d: %w", ErrCorrupt, path, version, decoder.err)
	}
	m.progress, m.isIndexMasked = bytes.Clone(decoder.data), version == maskedIndexVersion
	return m, nil
}

// writeManifest replaces the manifest atomically. It first makes the names of new files durable.
func writeManifest(fileSystem vfs.FS, directory string, m manifest) error {
	version, appendRuns := uint32(singleFileVersion), appendSingleFileRuns
	if m.isIndexMasked {
		version, appendRuns = maskedIndexVersion, appendPartitionedRuns
	} else if slices.ContainsFunc(m.runs, func(r *run) bool { return len(r.files) != 1 || r.isMerging() }) {
		version, appendRuns = partitionedVersion, appendPartitionedRuns
	}
	body := append(appendRuns(nil, m.runs), m.progress...)
	data := binary.LittleEndian.AppendUint32(appendFileHeader(nil, manifestMagic, version), getManifestChecksum(version, body))
	if err := diskio.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	return diskio.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, manifestFileName), append(data, body...))
}
