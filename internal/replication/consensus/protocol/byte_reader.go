package protocol

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("malformed or truncated data")

// byteReader decodes little-endian fields. After the first failure it sets err and returns zeros.
type byteReader struct {
	data   []byte
	offset int
	err    error
}

func (r *byteReader) hasMore() bool { return r.err == nil && r.offset < len(r.data) }

func (r *byteReader) readBytes(sizeBytes uint64) []byte {
	if r.err != nil || sizeBytes > uint64(len(r.data)-r.offset) {
		r.err = errMalformed
		return nil
	}
	start := r.offset
	r.offset += int(sizeBytes)
	return r.data[start:r.offset:r.offset]
}

func (r *byteReader) readSizedBytes() []byte { return r.readBytes(uint64(r.readUint32())) }

func (r *byteReader) readRemainder() []byte { return r.readBytes(uint64(len(r.data) - r.offset)) }

func (r *byteReader) readUint8() uint8 {
	if field := r.readBytes(1); r.err == nil {
		return field[0]
	}
	return 0
}

func (r *byteReader) readUint32() uint32 {
	if field := r.readBytes(4); r.err == nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

func (r *byteReader) readUint64() uint64 {
	if field := r.readBytes(8); r.err == nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}
