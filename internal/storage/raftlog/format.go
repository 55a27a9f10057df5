package raftlog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	formatVersion = 1
	segmentMagic  = "LEVEELOG"

	preambleSizeBytes     = 28 // magic, version, segment ID, salt, checksum
	recordHeaderSizeBytes = 9  // checksum, payload size, kind
	entryPrefixSizeBytes  = 17 // index, term, type
	statePayloadSizeBytes = 60 // salt, synced size, State
	stateRecordSizeBytes  = recordHeaderSizeBytes + statePayloadSizeBytes

	// entryDataOffset is the distance from an entry's record to its Data.
	entryDataOffset = recordHeaderSizeBytes + entryPrefixSizeBytes
)

type recordKind uint8

const (
	recordLink  recordKind = 1 // first record of a segment
	recordEntry recordKind = 2
	recordState recordKind = 3 // last record of a batch
)

// errInvalidRecord reports bytes that are not a record. The caller decides
// whether they are a torn write or corruption.
var errInvalidRecord = errors.New("invalid record")

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// salt is a random number per segment. It seeds the record checksums and marks
// the state records, so that neither a client's value nor the contents of
// another segment can be mistaken for a record.
type salt uint64

// computeChecksum returns the checksum of the record at offset, whose bytes
// after the checksum field are the concatenation of head and tail.
func (s salt) computeChecksum(offset int64, head, tail []byte) uint32 {
	seed := uint32(s) ^ uint32(offset)
	return crc32.Update(crc32.Update(seed, castagnoli, head), castagnoli, tail)
}

func appendPreamble(buffer []byte, id SegmentID, s salt) []byte {
	start := len(buffer)
	buffer = append(buffer, segmentMagic...)
	buffer = byteOrder.AppendUint32(buffer, formatVersion)
	buffer = byteOrder.AppendUint32(buffer, uint32(id))
	buffer = byteOrder.AppendUint64(buffer, uint64(s))
	return byteOrder.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

func decodePreamble(preamble *[preambleSizeBytes]byte) (SegmentID, salt, error) {
	if string(preamble[:8]) != segmentMagic || crc32.Checksum(preamble[:24], castagnoli) != byteOrder.Uint32(preamble[24:]) {
		return 0, 0, fmt.Errorf("%w: invalid segment preamble", ErrCorrupt)
	}
	if version := byteOrder.Uint32(preamble[8:]); version != formatVersion {
		return 0, 0, fmt.Errorf("%w %d: this build reads version %d", ErrUnsupportedVersion, version, formatVersion)
	}
	return SegmentID(byteOrder.Uint32(preamble[12:])), salt(byteOrder.Uint64(preamble[16:])), nil
}

// appendRecordHead appends the header of the record at offset and the first
// part of its payload. The caller writes payloadTail directly after it.
func appendRecordHead(buffer []byte, s salt, offset int64, kind recordKind, payloadHead, payloadTail []byte) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(payloadHead)+len(payloadTail)))
	buffer = append(buffer, byte(kind))
	buffer = append(buffer, payloadHead...)
	byteOrder.PutUint32(buffer[start:], s.computeChecksum(offset, buffer[start+4:], payloadTail))
	return buffer
}

func appendEntryPrefix(buffer []byte, entry *raftpb.Entry) []byte {
	buffer = byteOrder.AppendUint64(buffer, entry.GetIndex())
	buffer = byteOrder.AppendUint64(buffer, entry.GetTerm())
	return append(buffer, byte(entry.GetType()))
}

func decodeEntryID(payload []byte) EntryID {
	return EntryID{Index: byteOrder.Uint64(payload), Term: byteOrder.Uint64(payload[8:])}
}

// decodeEntry returns an entry whose Data aliases payload.
func decodeEntry(payload []byte) *raftpb.Entry {
	// One allocation holds the entry and the fields that it points to.
	decoded := &struct {
		entry     raftpb.Entry
		id        EntryID
		entryType raftpb.EntryType
	}{id: decodeEntryID(payload), entryType: raftpb.EntryType(payload[16])}
	decoded.entry.Index, decoded.entry.Term, decoded.entry.Type = &decoded.id.Index, &decoded.id.Term, &decoded.entryType
	if len(payload) > entryPrefixSizeBytes {
		decoded.entry.Data = payload[entryPrefixSizeBytes:]
	}
	return &decoded.entry
}

// appendStatePayload encodes state. syncedSizeBytes is the length of the
// segment's prefix that is durable whenever this record can be read.
func appendStatePayload(buffer []byte, s salt, syncedSizeBytes int64, state State) []byte {
	buffer = byteOrder.AppendUint64(buffer, uint64(s))
	buffer = byteOrder.AppendUint32(buffer, uint32(syncedSizeBytes))
	buffer = byteOrder.AppendUint64(buffer, state.Term)
	buffer = byteOrder.AppendUint64(buffer, state.Vote)
	buffer = byteOrder.AppendUint64(buffer, state.Commit)
	buffer = append(buffer, state.Token[:]...)
	return byteOrder.AppendUint64(buffer, state.SyncCounter)
}

func decodeStatePayload(payload []byte) (syncedSizeBytes int64, state State) {
	return int64(byteOrder.Uint32(payload[8:])), State{
		Term:        byteOrder.Uint64(payload[12:]),
		Vote:        byteOrder.Uint64(payload[20:]),
		Commit:      byteOrder.Uint64(payload[28:]),
		Token:       [16]byte(payload[36:52]),
		SyncCounter: byteOrder.Uint64(payload[52:]),
	}
}

// link is the first record of a segment. It seals the preceding segment.
type link struct {
	// previous is the entry after which this segment continues. Entries of
	// earlier segments with a higher index are void.
	previous EntryID
	// sealedSalt and sealed describe the preceding segment, and are zero in the
	// first segment of a log.
	sealedSalt salt
	sealed     summary
}

// linkFields is the fixed-size part of an encoded link.
type linkFields struct {
	Previous       EntryID
	SealedSalt     uint64
	SizeBytes      uint32
	EntryCount     uint32
	SeekPointCount uint32
	TermCount      uint32
}

func encodeLink(l link) []byte {
	fields := linkFields{
		Previous:       l.previous,
		SealedSalt:     uint64(l.sealedSalt),
		SizeBytes:      uint32(l.sealed.sizeBytes),
		EntryCount:     l.sealed.entryCount,
		SeekPointCount: uint32(len(l.sealed.seekPoints)),
		TermCount:      uint32(len(l.sealed.termStarts)),
	}
	var payload []byte
	for _, part := range []any{fields, l.sealed.seekPoints, l.sealed.termStarts} {
		payload, _ = binary.Append(payload, byteOrder, part) // Fails only for types without a fixed size.
	}
	return payload
}

func decodeLink(payload []byte) (link, error) {
	var fields linkFields
	offset, err := binary.Decode(payload, byteOrder, &fields)
	if err != nil {
		return link{}, fmt.Errorf("%w: link of %d bytes", errInvalidRecord, len(payload))
	}
	expectedSizeBytes := int64(offset) + int64(fields.SeekPointCount)*int64(binary.Size(seekPoint{})) + int64(fields.TermCount)*int64(binary.Size(EntryID{}))
	if expectedSizeBytes != int64(len(payload)) {
		return link{}, fmt.Errorf("%w: link has %d bytes, expected %d", errInvalidRecord, len(payload), expectedSizeBytes)
	}
	sealed := summary{
		sizeBytes:  int64(fields.SizeBytes),
		entryCount: fields.EntryCount,
		seekPoints: make([]seekPoint, fields.SeekPointCount),
		termStarts: make([]EntryID, fields.TermCount),
	}
	for _, part := range []any{sealed.seekPoints, sealed.termStarts} {
		sizeBytes, err := binary.Decode(payload[offset:], byteOrder, part)
		if err != nil {
			return link{}, err
		}
		offset += sizeBytes
	}
	return link{previous: fields.Previous, sealedSalt: salt(fields.SealedSalt), sealed: sealed}, nil
}

// recordReader reads consecutive records. Each readHeader is followed by
// a method that consumes the payload.
type recordReader struct {
	reader *bufio.Reader
	salt   salt
	// offset is the start of the current record, and end is the first byte that
	// no record may use.
	offset, end int64
	header      [recordHeaderSizeBytes]byte
}

func newRecordReader(file io.ReaderAt, s salt, offset, end int64, bufferSizeBytes int64) *recordReader {
	section := io.NewSectionReader(file, offset, end-offset)
	return &recordReader{reader: bufio.NewReaderSize(section, int(min(bufferSizeBytes, end-offset))), salt: s, offset: offset, end: end}
}

func (r *recordReader) getPayloadSizeBytes() int { return int(byteOrder.Uint32(r.header[4:])) }

// readHeader returns the kind of the next record, whose payload size is valid for that kind.
func (r *recordReader) readHeader() (recordKind, error) {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return 0, r.classifyError(err)
	}
	kind, sizeBytes := recordKind(r.header[8]), r.getPayloadSizeBytes()
	isValid := kind == recordLink ||
		kind == recordEntry && sizeBytes >= entryPrefixSizeBytes ||
		kind == recordState && sizeBytes == statePayloadSizeBytes
	if !isValid || r.offset+recordHeaderSizeBytes+int64(sizeBytes) > r.end {
		return 0, fmt.Errorf("%w at offset %d: kind %d, %d payload bytes", errInvalidRecord, r.offset, kind, sizeBytes)
	}
	return kind, nil
}

// readPayload returns the verified payload.
func (r *recordReader) readPayload() ([]byte, error) {
	payload := make([]byte, r.getPayloadSizeBytes())
	if _, err := io.ReadFull(r.reader, payload); err != nil {
		return nil, r.classifyError(err)
	}
	if err := r.finishRecord(r.salt.computeChecksum(r.offset, r.header[4:], payload)); err != nil {
		return nil, err
	}
	return payload, nil
}

// readPayloadPrefix verifies the whole payload, and returns as much of it as fits in buffer.
func (r *recordReader) readPayloadPrefix(buffer []byte) ([]byte, error) {
	prefix, err := r.reader.Peek(min(len(buffer), r.getPayloadSizeBytes()))
	if err != nil {
		return nil, r.classifyError(err)
	}
	prefix = buffer[:copy(buffer, prefix)]
	return prefix, r.verifyPayload()
}

// verifyPayload needs no memory for the payload, whose damaged size could be as large as the segment.
func (r *recordReader) verifyPayload() error {
	checksum := r.salt.computeChecksum(r.offset, r.header[4:], nil)
	for remainingBytes := r.getPayloadSizeBytes(); remainingBytes > 0; {
		part, err := r.reader.Peek(min(remainingBytes, cmp.Or(r.reader.Buffered(), r.reader.Size())))
		if err != nil {
			return r.classifyError(err)
		}
		checksum, remainingBytes = crc32.Update(checksum, castagnoli, part), remainingBytes-len(part)
		_, _ = r.reader.Discard(len(part)) // The bytes are buffered.
	}
	return r.finishRecord(checksum)
}

// verifyRecordsBefore verifies the records that start before endOffset.
func (r *recordReader) verifyRecordsBefore(endOffset int64) error {
	for r.offset < endOffset {
		if _, err := r.readHeader(); err != nil {
			return err
		}
		if err := r.verifyPayload(); err != nil {
			return err
		}
	}
	return nil
}

// finishRecord moves to the next record if the current one has checksum.
func (r *recordReader) finishRecord(checksum uint32) error {
	if checksum != byteOrder.Uint32(r.header[:]) {
		return fmt.Errorf("%w at offset %d: checksum mismatch", errInvalidRecord, r.offset)
	}
	r.offset += recordHeaderSizeBytes + int64(r.getPayloadSizeBytes())
	return nil
}

// skipPayload does not verify the record. A damaged size makes the next checksum fail.
func (r *recordReader) skipPayload() error {
	sizeBytes, err := r.reader.Discard(r.getPayloadSizeBytes())
	if err != nil {
		return r.classifyError(err)
	}
	r.offset += recordHeaderSizeBytes + int64(sizeBytes)
	return nil
}

func (r *recordReader) classifyError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w at offset %d: unexpected end of file", errInvalidRecord, r.offset)
	}
	return err
}
