package mvcc

import (
	"fmt"
	"hash/crc32"

	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// addIfOversized adds a value that only a larger budget accepts to batch without loading it, and reports whether it did.
func (e *engine) addIfOversized(version *Version, batch *valuestore.Batch) bool {
	sizeBytes := int(version.address.encodedSizeBytes)
	if !e.options.DataLimit.IsOversized(sizeBytes) {
		return false
	}
	clone := version.Clone()
	batch.AddStreamed(valuestore.RecordKey{Key: clone.Key, ID: getVersionID(clone.Sequence)}, sizeBytes, func(consume func([]byte)) error {
		return e.streamLoggedValue(&clone, consume)
	})
	return true
}

// streamLoggedValue passes the encoded value of version to consume, in pieces. They are verified only when it returns nil.
func (e *engine) streamLoggedValue(version *Version, consume func(piece []byte)) error {
	address, buffer := &version.address, make([]byte, maxLogExtentBytes)
	var storedChecksum, checksum uint32
	for offset, sizeBytes := 0, int(address.encodedSizeBytes); offset < sizeBytes; offset += len(buffer) {
		piece, readLog := buffer[:min(len(buffer), sizeBytes-offset)], e.options.Log.ReadAt
		// The checksum in the first piece identifies the others.
		if offset == 0 && needsVerifiedLogRead(*version) {
			readLog = e.options.Log.ReadVerifiedAt
		}
		if err := readLog(piece, address.position.Add(offset)); err != nil {
			return describeValueError(version, err)
		}
		if consume(piece); offset == 0 {
			if err := verifyRowChecksum(piece, address); err != nil {
				return describeValueError(version, err)
			}
			storedChecksum, piece = GetEncodedValueChecksum(piece), piece[valueChecksumSizeBytes:]
		}
		checksum = crc32.Update(checksum, castagnoliTable, piece)
	}
	if checksum != storedChecksum {
		return describeValueError(version, fmt.Errorf("%w: value has checksum %08x, expected %08x", ErrCorrupt, checksum, storedChecksum))
	}
	return nil
}
