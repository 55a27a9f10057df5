package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	formatVersion = 1
	// maxRecordSizeBytes allows the time marks of more than a day.
	maxRecordSizeBytes = 64 << 20
)

var (
	recordMagic = [8]byte([]byte("LEVEEBAK"))
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// recordTrailer follows the JSON of a record. Checksum covers that JSON and the other fields.
type recordTrailer struct {
	SizeBytes, Version uint32
	Magic              [8]byte
	Checksum           uint32
}

const recordTrailerSizeBytes = 20

// encodeRecord returns the JSON of value and its trailer. A record ends its object, so that a segment is written in one pass.
func encodeRecord(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(encoded)))
	encoded = append(binary.BigEndian.AppendUint32(encoded, formatVersion), recordMagic[:]...)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli)), nil
}

// decodeRecord decodes the record at the end of object into value, and returns the bytes before it.
func decodeRecord(object *io.SectionReader, value any) (*io.SectionReader, error) {
	trailerOffset := object.Size() - recordTrailerSizeBytes
	if trailerOffset < 0 {
		return nil, fmt.Errorf("%w: it has only %d bytes", ErrDamaged, object.Size())
	}
	var trailer recordTrailer
	if err := binary.Read(io.NewSectionReader(object, trailerOffset, recordTrailerSizeBytes), binary.BigEndian, &trailer); err != nil {
		return nil, err
	}
	if trailer.Magic != recordMagic || int64(trailer.SizeBytes) > min(trailerOffset, maxRecordSizeBytes) {
		return nil, fmt.Errorf("%w: it is truncated, or does not end with a record", ErrDamaged)
	}
	recordOffset := trailerOffset - int64(trailer.SizeBytes)
	checked := make([]byte, object.Size()-recordOffset-crc32.Size)
	if _, err := object.ReadAt(checked, recordOffset); err != nil {
		return nil, err
	}
	if crc32.Checksum(checked, castagnoli) != trailer.Checksum {
		return nil, fmt.Errorf("%w: the checksum of its record does not match", ErrDamaged)
	} else if trailer.Version != formatVersion {
		return nil, fmt.Errorf("it has archive format version %d, and this build reads version %d", trailer.Version, formatVersion)
	}
	if err := json.Unmarshal(checked[:trailer.SizeBytes], value); err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	return io.NewSectionReader(object, 0, recordOffset), nil
}
