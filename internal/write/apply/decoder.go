package apply

import (
	"encoding/binary"
)

// decoder reads the fields of a command in place. After a malformed field it is
// at its end, isMalformed is set, and every read returns a zero value.
type decoder struct {
	// data always starts at the command's first byte, so that offset gives a log
	// position. It ends where the decoder's section ends.
	data        []byte
	offset      int
	isMalformed bool
}

func (d *decoder) hasMore() bool { return d.offset < len(d.data) }

// isComplete reports whether all of the section was read and was well formed.
func (d *decoder) isComplete() bool { return !d.isMalformed && !d.hasMore() }

func (d *decoder) markMalformed() {
	d.offset, d.isMalformed = len(d.data), true
}

func (d *decoder) readFixed(sizeBytes uint64) []byte {
	if sizeBytes > uint64(len(d.data)-d.offset) {
		d.markMalformed()
		return nil
	}
	start := d.offset
	d.offset += int(sizeBytes)
	return d.data[start:d.offset:d.offset]
}

func (d *decoder) readByte() byte {
	if !d.hasMore() {
		d.markMalformed()
		return 0
	}
	d.offset++
	return d.data[d.offset-1]
}

func (d *decoder) readUnsigned() uint64 {
	value, sizeBytes := binary.Uvarint(d.data[d.offset:])
	if sizeBytes <= 0 {
		d.markMalformed()
		return 0
	}
	d.offset += sizeBytes
	return value
}

// readSigned reads a two's complement integer. Negative values are rare and take 10 bytes.
func (d *decoder) readSigned() int64 { return int64(d.readUnsigned()) }

func (d *decoder) readBytes() []byte { return d.readFixed(d.readUnsigned()) }

// readKey reads a key. An empty field stands for impliedKey.
func (d *decoder) readKey(impliedKey []byte) []byte {
	if key := d.readBytes(); len(key) != 0 {
		return key
	}
	if len(impliedKey) == 0 {
		d.markMalformed()
	}
	return impliedKey
}

// readSection returns a decoder for the next section and skips its content.
func (d *decoder) readSection() decoder {
	length := d.readFixed(sectionLengthSizeBytes)
	start := d.offset
	if length != nil {
		d.readFixed(uint64(binary.LittleEndian.Uint32(length)))
	}
	return decoder{data: d.data[:d.offset], offset: start}
}
