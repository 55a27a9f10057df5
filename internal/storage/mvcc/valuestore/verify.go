package valuestore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"levee.example/levee/internal/base/diskio"
)

// VerifyFile returns ErrCorrupt if path names a file of a run and a block among the sizeBytes of content fails its checksum.
func VerifyFile(path string, content io.Reader, sizeBytes int64) error {
	if !strings.HasSuffix(path, runFileSuffix) {
		return nil
	}
	if sizeBytes == 0 || sizeBytes%diskio.AlignmentBytes != 0 {
		return fmt.Errorf("%w: file has %d bytes, expected a positive multiple of %d", ErrCorrupt, sizeBytes, diskio.AlignmentBytes)
	}
	salt, err := parseFileSalt(path)
	if err != nil {
		return err
	}
	buffer := make([]byte, 4*targetBlockSizeBytes)
	if _, err := io.ReadFull(content, buffer[:fileHeaderSizeBytes]); err != nil {
		return err
	}
	if err := verifyRunHeader(buffer); err != nil {
		return err
	}
	var header [blockHeaderSizeBytes]byte
	checksum, payload := crc32.New(castagnoliTable), &io.LimitedReader{R: content}
	for remainingBytes := sizeBytes - fileHeaderSizeBytes; remainingBytes >= blockHeaderSizeBytes; {
		if _, err := io.ReadFull(content, header[:]); err != nil {
			return err
		}
		if header == [blockHeaderSizeBytes]byte{} && remainingBytes < diskio.AlignmentBytes {
			break // The rest is padding.
		}
		// The payload is streamed, because a damaged size could be as large as the file.
		blockSizeBytes := int64(getBlockSize(header[:]))
		checksum.Reset()
		_, _ = checksum.Write(header[4:]) // A hash returns no error.
		payload.N = blockSizeBytes - blockHeaderSizeBytes
		if _, err := io.CopyBuffer(checksum, payload, buffer); err != nil {
			return err
		}
		if offset := sizeBytes - remainingBytes; payload.N != 0 || checksum.Sum32() != binary.LittleEndian.Uint32(header[:])^salt.getChecksumMask(offset) {
			return fmt.Errorf("%w: checksum mismatch in the block at offset %d", ErrCorrupt, offset)
		}
		remainingBytes -= blockSizeBytes
	}
	return nil
}
