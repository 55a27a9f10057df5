package migrate

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"levee.example/levee/internal/storage/mvcc/valuestore"
)

const (
	// In version 1 of the value store's manifest, each run is one file. Version 2 has the current body.
	manifestHeader1 = "LVVM\x01\x00\x00\x00"
	manifestHeader2 = "LVVM\x02\x00\x00\x00"
	// The header is followed by the CRC-32C of the body.
	checksumOffset, bodyOffset = 8, 12
	countSizeBytes             = 4

	// A run of version 1 is its file's number, its last sequence, and the location and height of the file's root.
	numberSizeBytes, sequenceSizeBytes, rootSizeBytes = 8, 12, 16
	runSizeBytes                                      = numberSizeBytes + sequenceSizeBytes + rootSizeBytes
)

// convertManifest converts an intact manifest of version 1 or 2 to the current version. The value store judges any other contents.
func convertManifest(contents []byte) (converted []byte, isConverted bool) {
	if len(contents) < bodyOffset+countSizeBytes {
		return nil, false
	}
	body := contents[bodyOffset:]
	if binary.LittleEndian.Uint32(contents[checksumOffset:]) != crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)) {
		return nil, false
	}
	switch string(contents[:checksumOffset]) {
	case manifestHeader1:
		if end := countSizeBytes + runSizeBytes*int64(binary.LittleEndian.Uint32(body)); end <= int64(len(body)) {
			return valuestore.AddManifestHeader(slices.Concat(body[:countSizeBytes], convertRuns(body[countSizeBytes:end]), body[end:])), true
		}
	case manifestHeader2:
		return valuestore.AddManifestHeader(body), true
	}
	return nil, false
}

// convertRuns turns each run of version 1 into a run without inputs, whose one file starts at the lowest key.
func convertRuns(runs []byte) (converted []byte) {
	zeroCount, oneCount := []byte{0, 0, 0, 0}, []byte{1, 0, 0, 0}
	lowestKey := slices.Concat(zeroCount, bytes.Repeat([]byte{0xff}, sequenceSizeBytes))
	for run := range slices.Chunk(runs, runSizeBytes) {
		number, lastSequence, root := run[:numberSizeBytes], run[numberSizeBytes:][:sequenceSizeBytes], run[runSizeBytes-rootSizeBytes:]
		converted = append(converted, slices.Concat(lastSequence, oneCount, lowestKey, number, root, zeroCount)...)
	}
	return converted
}
