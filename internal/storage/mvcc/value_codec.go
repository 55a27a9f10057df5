package mvcc

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"
)

// An encoded value is a CRC-32C of the remaining bytes, a codec byte and the payload.
const (
	valueChecksumSizeBytes = 4
	valueHeaderSizeBytes   = valueChecksumSizeBytes + 1

	codecRaw   byte = 0
	codecMinLZ byte = 1

	// Compressing a shorter value costs more than it saves.
	minCompressedValueSizeBytes = 128
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetMaxEncodedValueSizeBytes returns the spare capacity with which EncodeValue does not allocate.
func GetMaxEncodedValueSizeBytes(valueSizeBytes int) int {
	const minLZOverheadBytes = 2
	return valueHeaderSizeBytes + valueSizeBytes + minLZOverheadBytes
}

// EncodeValue appends the compressed and checksummed form of value to buffer. The member that
// receives a write calls it once. The result goes into the log entry, and from there unchanged
// into the value store.
func EncodeValue(buffer, value []byte) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, GetMaxEncodedValueSizeBytes(len(value)))[:start+valueHeaderSizeBytes]
	var compressed []byte
	if len(value) >= minCompressedValueSizeBytes {
		// The result is nil for incompressible input and for input above minlz.MaxBlockSize.
		compressed = minlz.TryEncode(buffer[len(buffer):], value, minlz.LevelFastest)
	}
	if compressed != nil {
		buffer[start+valueChecksumSizeBytes] = codecMinLZ
		buffer = buffer[:len(buffer)+len(compressed)]
	} else {
		buffer[start+valueChecksumSizeBytes] = codecRaw
		buffer = append(buffer, value...)
	}
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+valueChecksumSizeBytes:], castagnoliTable))
	return buffer
}

// verifyEncodedValue returns ErrCorrupt unless encoded has a matching checksum.
func verifyEncodedValue(encoded []byte) error {
	if len(encoded) < valueHeaderSizeBytes {
		return fmt.Errorf("%w: encoded value has only %d bytes", ErrCorrupt, len(encoded))
	}
	stored, computed := binary.LittleEndian.Uint32(encoded), crc32.Checksum(encoded[valueChecksumSizeBytes:], castagnoliTable)
	if stored != computed {
		return fmt.Errorf("%w: value has checksum %08x, expected %08x", ErrCorrupt, computed, stored)
	}
	return nil
}

// decodeValue returns the value in encoded, whose checksum the caller has verified. The result
// aliases either encoded or *scratch, which grows as needed.
func decodeValue(encoded []byte, expectedSizeBytes int, scratch *[]byte) ([]byte, error) {
	value := encoded[valueHeaderSizeBytes:]
	switch codec := encoded[valueChecksumSizeBytes]; codec {
	case codecRaw:
	case codecMinLZ:
		*scratch = slices.Grow((*scratch)[:0], expectedSizeBytes)
		var err error
		if value, err = minlz.Decode(*scratch, value); err != nil {
			return nil, fmt.Errorf("%w: decompress value: %w", ErrUndecodable, err)
		}
	default:
		return nil, fmt.Errorf("%w: unknown value codec %d", ErrUndecodable, codec)
	}
	if len(value) != expectedSizeBytes {
		return nil, fmt.Errorf("%w: value has %d bytes, expected %d", ErrUndecodable, len(value), expectedSizeBytes)
	}
	return value, nil
}
