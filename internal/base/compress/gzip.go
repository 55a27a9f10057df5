package compress

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

const (
	// gzipHeader selects deflate, with no flags, no time and an unknown operating system (RFC 1952).
	gzipHeader          = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	maxStoredBlockBytes = math.MaxUint16
)

// appendStoredBlockHeader starts an uncompressed deflate block at a byte boundary (RFC 1951).
func appendStoredBlockHeader(buffer []byte, lengthBytes int, isFinal bool) []byte {
	var flags byte
	if isFinal {
		flags = 1
	}
	buffer = binary.LittleEndian.AppendUint16(append(buffer, flags), uint16(lengthBytes))
	return binary.LittleEndian.AppendUint16(buffer, ^uint16(lengthBytes))
}

func appendGzipTrailer(buffer []byte, checksum uint32, decodedBytes int) []byte {
	buffer = binary.LittleEndian.AppendUint32(appendStoredBlockHeader(buffer, 0, true), checksum)
	return binary.LittleEndian.AppendUint32(buffer, uint32(decodedBytes))
}

// combineChecksums returns the CRC-32 of two concatenated inputs: first * x^(8*secondBytes) + second.
func combineChecksums(first, second uint32, secondBytes int) uint32 {
	const xToTheEighth = 1 << (31 - 8)
	for power := uint32(xToTheEighth); secondBytes > 0; secondBytes >>= 1 {
		if secondBytes&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return first ^ second
}

// multiplyPolynomials multiplies modulo the CRC-32 polynomial. Bit 31 is the coefficient of x^0.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		product ^= right * (left >> 31)
		right = right>>1 ^ crc32.IEEE*(right&1)
	}
	return product
}
