package http2

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const (
	// ConnectionBytes covers minControlBytes of queued frames.
	minControlBytes = 512
	// Some clients do not read while their write is blocked, so maxControlBytes holds the answers to a whole burst.
	maxControlBytes = 2 << 20
	// controlMemoryFactor covers the queue and the frames that are being written, both with unused capacity.
	controlMemoryFactor = 3
)

// controlQueue holds the output that no stream's memory covers. It precedes the streams' frames in each batch.
// The reader pauses while it exceeds minControlBytes+extensionBytes.
type controlQueue struct {
	frames         []byte
	refusals       refusalQueue
	extensionBytes int
}

func (q *controlQueue) getSizeBytes() int { return len(q.frames) + q.refusals.sizeBytes }

// tryReserve reports whether memory covers the queue.
func (q *controlQueue) tryReserve(memory *connectionMemory) bool {
	sizeBytes := q.getSizeBytes()
	if sizeBytes <= minControlBytes+q.extensionBytes {
		return true
	}
	extensionBytes := min(sizeBytes+sizeBytes/8, maxControlBytes)
	if sizeBytes > extensionBytes || !memory.trySetPart(controlQueuePart, controlMemoryFactor*extensionBytes) {
		return false
	}
	q.extensionBytes = extensionBytes
	return true
}

// releaseExtension requires that all frames have been written.
func (q *controlQueue) releaseExtension(memory *connectionMemory) {
	q.extensionBytes = 0
	memory.trySetPart(controlQueuePart, 0)
}

func (q *controlQueue) takeFrames() (frames []byte) {
	frames, q.frames = q.frames, nil
	return frames
}

func (q *controlQueue) addReset(streamID uint32, code http2.ErrCode) {
	q.frames = appendReset(q.frames, streamID, code)
}

// addRefusal keeps a refusal in order with the other frames, unless the writer is behind.
func (q *controlQueue) addRefusal(streamID uint32, response HeaderBlock, needsReset bool) {
	if isBehind := len(q.refusals.groups) > 0 || len(q.frames) >= minControlBytes/4; isBehind && len(response) <= maxGroupedRefusalBytes {
		q.refusals.addRefusal(streamID, response, needsReset)
	} else {
		q.frames = appendRefusal(q.frames, streamID, response, needsReset)
	}
}

// addWindowUpdate does nothing if incrementBytes is zero.
func (q *controlQueue) addWindowUpdate(streamID uint32, incrementBytes int) {
	if incrementBytes > 0 {
		q.frames = binary.BigEndian.AppendUint32(appendFrameHeader(q.frames, http2.FrameWindowUpdate, 0, streamID, 4), uint32(incrementBytes))
	}
}

func (q *controlQueue) addPing(flags http2.Flags, payload [8]byte) {
	q.frames = append(appendFrameHeader(q.frames, http2.FramePing, flags, 0, len(payload)), payload[:]...)
}

func (q *controlQueue) addSettings(flags http2.Flags, settings ...http2.Setting) {
	q.frames = appendFrameHeader(q.frames, http2.FrameSettings, flags, 0, 6*len(settings))
	for _, setting := range settings {
		q.frames = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(q.frames, uint16(setting.ID)), setting.Val)
	}
}

func (q *controlQueue) addGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	q.frames = binary.BigEndian.AppendUint32(appendFrameHeader(q.frames, http2.FrameGoAway, 0, 0, 8+len(reason)), lastStreamID)
	q.frames = append(binary.BigEndian.AppendUint32(q.frames, uint32(code)), reason...)
}
