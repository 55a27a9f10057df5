package rpc

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// grpc-go keeps a connection's HPACK table, and the buffers of its largest frames other than DATA, until the connection
// ends. It advertises headerTableBytes, but accepts defaultHeaderTableBytes. connectionBytes covers only ordinary sizes.
const (
	defaultHeaderTableBytes = 4 << 10
	// A table entry has a nominal size of tableEntryBytes beside its text, and takes up to tableMemoryFactor times its nominal size.
	tableEntryBytes, tableMemoryFactor = 32, 4
	coveredFrameBytes                  = 1 << 10
	// grpc-go ends the connection at a larger frame, without reading it.
	maxReceivedFrameBytes = 16 << 10
	// Sent headers pass through two buffers, which grow by doubling.
	sentHeaderMemoryFactor = 4
	// The decoder copies a field that spans frames into a further buffer.
	continuationMemoryBytes = 64 << 10
)

// headerUsage holds upper bounds of the largest sizes that a connection has had.
type headerUsage struct {
	tableBytes, receivedFrameBytes, sentBlockBytes int32
	hasContinuation                                bool
}

func (u headerUsage) getUncoveredBytes() int64 {
	sizeBytes := tableMemoryFactor*max(u.tableBytes-headerTableBytes, 0) +
		max(u.receivedFrameBytes-coveredFrameBytes, 0) + sentHeaderMemoryFactor*max(u.sentBlockBytes-coveredFrameBytes, 0)
	if u.hasContinuation {
		sizeBytes += continuationMemoryBytes
	}
	return int64(sizeBytes)
}

// getBufferUsage returns what grpc-go allocates to read a frame. headerTable does not follow a block that spans frames.
func getBufferUsage(header *frameHeader) (usage headerUsage) {
	if header.getType() != http2.FrameData {
		usage.receivedFrameBytes = int32(min(header.getPayloadBytes(), maxReceivedFrameBytes))
	}
	if header.getType() == http2.FrameHeaders && !header.hasFlag(http2.FlagHeadersEndHeaders) {
		usage.tableBytes, usage.hasContinuation = defaultHeaderTableBytes, true
	}
	return usage
}

// chargeHeaders raises the connection's charge to cover added too. After an error, the connection must be closed.
func (c *connection) chargeHeaders(added headerUsage) error {
	if added.getUncoveredBytes() == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	charged := c.chargedHeaders
	total := headerUsage{
		max(charged.tableBytes, added.tableBytes), max(charged.receivedFrameBytes, added.receivedFrameBytes),
		max(charged.sentBlockBytes, added.sentBlockBytes), charged.hasContinuation || added.hasContinuation,
	}
	if addedBytes := total.getUncoveredBytes() - charged.getUncoveredBytes(); addedBytes > 0 && !c.isClosed && !c.reservation.TryGrow(addedBytes) {
		return c.reservation.GetPool().Refuse(addedBytes)
	}
	c.chargedHeaders = total
	return nil
}

// headerTable follows the size of the HPACK table that the client fills. sizeBytes <= limitBytes <= defaultHeaderTableBytes.
type headerTable struct{ sizeBytes, limitBytes int32 }

// addFrame returns the largest size that the table has while grpc-go decodes a received frame.
func (t *headerTable) addFrame(header *frameHeader, block headerBlock) (usage headerUsage) {
	const priorityBytes = 5
	if header.getType() != http2.FrameHeaders {
		return usage
	}
	if header.hasFlag(http2.FlagHeadersPadded) && len(block) > 0 {
		block = block[1:max(len(block)-int(block[0]), 1)]
	}
	if header.hasFlag(http2.FlagHeadersPriority) {
		block.skipBytes(priorityBytes)
	}
	for len(block) > 0 {
		t.applyInstruction(&block)
		usage.tableBytes = max(usage.tableBytes, t.sizeBytes)
	}
	return usage
}

// applyInstruction consumes one representation of RFC 7541, section 6.
func (t *headerTable) applyInstruction(block *headerBlock) {
	switch first := (*block)[0]; {
	case first >= 0x80:
		block.readInteger(7)
	case first >= 0x40:
		// The longest name of the static table has fewer than tableEntryBytes.
		t.sizeBytes += 2*tableEntryBytes + block.readLiteral(6)
	case first >= 0x20:
		t.limitBytes = int32(min(block.readInteger(5), defaultHeaderTableBytes))
	default:
		block.readLiteral(4)
	}
	t.sizeBytes = min(t.sizeBytes, t.limitBytes)
}

// headerBlock is the unread part of an HPACK block. Its methods accept invalid input, for which grpc-go ends the connection.
type headerBlock []byte

func (b *headerBlock) skipBytes(sizeBytes uint64) (skippedBytes int32) {
	skippedBytes = int32(min(sizeBytes, uint64(len(*b))))
	*b = (*b)[skippedBytes:]
	return skippedBytes
}

func (b *headerBlock) readInteger(prefixBitCount int) uint64 {
	if len(*b) == 0 {
		return 0
	}
	mask := uint64(1)<<prefixBitCount - 1
	value := uint64((*b)[0]) & mask
	if b.skipBytes(1); value < mask {
		return value
	}
	remainder, sizeBytes := binary.Uvarint(*b)
	b.skipBytes(uint64(max(sizeBytes, 0)))
	return value + remainder
}

// readLiteral returns an upper bound of the decoded size of the field's strings.
func (b *headerBlock) readLiteral(prefixBitCount int) (sizeBytes int32) {
	const minHuffmanBitCount = 5
	if nameIndex := b.readInteger(prefixBitCount); nameIndex == 0 {
		sizeBytes = b.skipBytes(b.readInteger(7))
	}
	return (sizeBytes + b.skipBytes(b.readInteger(7))) * 8 / minHuffmanBitCount
}
