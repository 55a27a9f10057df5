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
	salt, err := parseFileSalt(path)
	if err != nil {
		return err
	}
	return copyBlocks(io.Discard, salt, content, salt, sizeBytes)
}

// copyBlocks verifies content, which is a file of sizeBytes with salt, and writes it to output with the checksums for outputSalt.
func copyBlocks(output io.Writer, outputSalt fileSalt, content io.Reader, salt fileSalt, sizeBytes int64) error {
	if sizeBytes == 0 || sizeBytes%diskio.AlignmentBytes != 0 {
		return fmt.Errorf("%w: file has %d bytes, expected a positive multiple of %d", ErrCorrupt, sizeBytes, diskio.AlignmentBytes)
	}
	buffer := make([]byte, 4*targetBlockSizeBytes)
	if _, err := io.ReadFull(content, buffer[:fileHeaderSizeBytes]); err != nil {
		return err
	}
	if err := verifyRunHeader(buffer); err != nil {
		return err
	}
	if _, err := output.Write(buffer[:fileHeaderSizeBytes]); err != nil {
		return err
	}
	var header [blockHeaderSizeBytes]byte
	checksum, payload := crc32.New(castagnoliTable), &io.LimitedReader{R: io.TeeReader(content, output)}
	remainingBytes := sizeBytes - fileHeaderSizeBytes
	for remainingBytes >= blockHeaderSizeBytes {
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
		offset := sizeBytes - remainingBytes
		expectedChecksum := binary.LittleEndian.Uint32(header[:]) ^ salt.getChecksumMask(offset)
		binary.LittleEndian.PutUint32(header[:], expectedChecksum^outputSalt.getChecksumMask(offset))
		if _, err := output.Write(header[:]); err != nil {
			return err
		}
		payload.N = blockSizeBytes - blockHeaderSizeBytes
		if _, err := io.CopyBuffer(checksum, payload, buffer); err != nil {
			return err
		}
		if payload.N != 0 || checksum.Sum32() != expectedChecksum {
			return fmt.Errorf("%w: checksum mismatch in the block at offset %d", ErrCorrupt, offset)
		}
		remainingBytes -= blockSizeBytes
	}
	_, err := output.Write(make([]byte, remainingBytes))
	return err
}
