package compress

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// The operations of the masked encoding, in the low operationBits of a varint whose other bits are a length.
const (
	operationLiteral = iota
	operationBlock
	operationCopy
	operationBits = 2
)

// Message assembles one compressed message. It copies neither literals nor segments, so both must stay
// unchanged until the transport has released the message.
type Message struct {
	encoding Encoding
	// slices holds the encoded bytes. The first is reserved for Finish.
	slices [][]byte
	// framing holds the bytes that follow slices.
	framing                    []byte
	encodedBytes, decodedBytes int
	// checksum is the CRC-32 of the decoded bytes of a Gzip message.
	checksum uint32
	// block is the last segment of a Masked message. The encoded copies end at copiedEnd, and
	// [pendingStart, pendingEnd) is selected but not yet encoded.
	block                               *Segment
	copiedEnd, pendingStart, pendingEnd int
}

// NewMessage returns an empty message for Masked or Gzip.
func NewMessage(encoding Encoding) *Message {
	return &Message{encoding: encoding, slices: make([][]byte, 1, 8), framing: make([]byte, 0, 64)}
}

// GetDecodedBytes returns the size of what was appended, after decompression.
func (m *Message) GetDecodedBytes() int { return m.decodedBytes }

// AppendLiteral appends data without compression.
func (m *Message) AppendLiteral(data []byte) {
	m.decodedBytes += len(data)
	if m.encoding == Gzip {
		m.checksum = crc32.Update(m.checksum, crc32.IEEETable, data)
		for part := range slices.Chunk(data, maxStoredBlockBytes) {
			m.framing = appendStoredBlockHeader(m.framing, len(part), false)
			m.appendSlices(part)
		}
	} else if len(data) > 0 {
		m.flushCopy()
		m.framing = appendOperation(m.framing, operationLiteral, len(data))
		m.appendSlices(data)
	}
}

// AppendSegment appends all bytes of segment.
func (m *Message) AppendSegment(segment *Segment) { m.AppendRange(segment, 0, segment.DecodedBytes) }

// AppendRange appends the decoded bytes [start, end) of segment, which for Gzip must be all of them.
// Consecutive calls with ascending ranges of one segment send it once, also with literals between them.
//
// The client receives the whole segment. So every key in it must be in the range that the client requested.
func (m *Message) AppendRange(segment *Segment, start, end int) {
	if segment.encoding != m.encoding || start < 0 || start >= end || end > segment.DecodedBytes || m.encoding == Gzip && end-start != segment.DecodedBytes {
		panic(fmt.Sprintf("compress: bytes [%d, %d) of a %s segment of %d bytes in a %s message", start, end, segment.encoding, segment.DecodedBytes, m.encoding))
	}
	m.decodedBytes += end - start
	if m.encoding == Gzip {
		m.checksum = combineChecksums(m.checksum, segment.checksum, segment.DecodedBytes)
		m.appendSlices(segment.Data...)
		return
	}
	if segment != m.block || start < m.pendingEnd {
		m.flushCopy()
		m.framing = appendOperation(m.framing, operationBlock, segment.EncodedBytes)
		m.appendSlices(segment.Data...)
		m.block, m.copiedEnd, m.pendingStart, m.pendingEnd = segment, 0, 0, 0
	}
	if start != m.pendingEnd {
		m.flushCopy()
		m.pendingStart = start
	}
	m.pendingEnd = end
}

// Finish returns the encoded message and its size. prefix, which is copied, precedes everything that
// was appended, so it can hold a length. The message cannot be used afterwards.
func (m *Message) Finish(prefix []byte) (buffers [][]byte, sizeBytes int) {
	header := make([]byte, 0, 32+len(prefix))
	if m.encoding == Gzip {
		header = append(header, gzipHeader...)
		for part := range slices.Chunk(prefix, maxStoredBlockBytes) {
			header = append(appendStoredBlockHeader(header, len(part), false), part...)
		}
		checksum := combineChecksums(crc32.ChecksumIEEE(prefix), m.checksum, m.decodedBytes)
		m.framing = appendGzipTrailer(m.framing, checksum, len(prefix)+m.decodedBytes)
	} else {
		header = binary.AppendUvarint(header, uint64(len(prefix)+m.decodedBytes))
		if len(prefix) > 0 {
			header = append(appendOperation(header, operationLiteral, len(prefix)), prefix...)
		}
		m.flushCopy()
	}
	m.appendSlices()
	m.slices[0] = header
	return m.slices, len(header) + m.encodedBytes
}

func (m *Message) flushCopy() {
	if m.pendingEnd > m.pendingStart {
		m.framing = appendOperation(m.framing, operationCopy, m.pendingEnd-m.pendingStart)
		m.framing = binary.AppendUvarint(m.framing, uint64(m.pendingStart-m.copiedEnd))
		m.copiedEnd, m.pendingStart = m.pendingEnd, m.pendingEnd
	}
}

// appendSlices appends the pending framing, and then buffers.
func (m *Message) appendSlices(buffers ...[]byte) {
	if len(m.framing) > 0 {
		m.encodedBytes += len(m.framing)
		m.slices, m.framing = append(m.slices, m.framing), m.framing[len(m.framing):]
	}
	for _, data := range buffers {
		m.encodedBytes += len(data)
		m.slices = append(m.slices, data)
	}
}

func appendOperation(buffer []byte, operation, lengthBytes int) []byte {
	return binary.AppendUvarint(buffer, uint64(lengthBytes)<<operationBits|uint64(operation))
}
