package http2

import (
	"bytes"
	"unsafe"

	"golang.org/x/net/http2"
)

const (
	// maxGroupedRefusalBytes is the largest header block in a refusalQueue.
	maxGroupedRefusalBytes = 1 << 10
	// A new refusal is compared with the last comparedGroupCount groups.
	comparedGroupCount = 8
	// refusalScratchBytes of a batch's scratch may hold refusals. The remainder lets the streams advance.
	refusalScratchBytes = scratchBytes * 3 / 4

	refusalGroupBytes  = int(unsafe.Sizeof(refusalGroup{}))
	streamIDRangeBytes = int(unsafe.Sizeof(streamIDRange{}))
)

// streamIDRange is the odd identifiers from firstID to lastID.
type streamIDRange struct{ firstID, lastID uint32 }

// refusalGroup is the streams that get the same frames. ranges is not empty.
type refusalGroup struct {
	response   HeaderBlock
	needsReset bool
	ranges     []streamIDRange
}

// refusalQueue holds unsent refusals without encoding them. Consecutive streams with the same response take no further
// memory, so a client that reads nothing until it has written a whole burst can finish a burst of any length.
type refusalQueue struct {
	groups []refusalGroup
	// sizeBytes is the heap of groups, without unused capacity.
	sizeBytes int
}

// addRefusal requires len(response) <= maxGroupedRefusalBytes.
func (q *refusalQueue) addRefusal(streamID uint32, response HeaderBlock, needsReset bool) {
	group := q.findOrAddGroup(response, needsReset)
	if lastIndex := len(group.ranges) - 1; lastIndex >= 0 && group.ranges[lastIndex].lastID+2 == streamID {
		group.ranges[lastIndex].lastID = streamID
		return
	}
	group.ranges = append(group.ranges, streamIDRange{streamID, streamID})
	q.sizeBytes += streamIDRangeBytes
}

func (q *refusalQueue) findOrAddGroup(response HeaderBlock, needsReset bool) *refusalGroup {
	for index := max(len(q.groups)-comparedGroupCount, 0); index < len(q.groups); index++ {
		if group := &q.groups[index]; group.needsReset == needsReset && bytes.Equal(group.response, response) {
			return group
		}
	}
	q.groups = append(q.groups, refusalGroup{response: response, needsReset: needsReset})
	q.sizeBytes += refusalGroupBytes + cap(response)
	return &q.groups[len(q.groups)-1]
}

// moveToBatch encodes refusals into the scratch of b. The groups take turns, so a growing group delays no other.
func (q *refusalQueue) moveToBatch(b *batch) {
	for len(q.groups) > 0 && len(b.scratch) < refusalScratchBytes {
		group := q.groups[0]
		q.groups[0], q.groups = refusalGroup{}, q.groups[1:]
		for len(group.ranges) > 0 && len(b.scratch) < refusalScratchBytes {
			first := &group.ranges[0]
			sizeBytes := len(appendRefusal(b.scratch[len(b.scratch):], first.firstID, group.response, group.needsReset))
			b.extendScratch(sizeBytes)
			b.sizeBytes += sizeBytes
			if first.firstID += 2; first.firstID > first.lastID {
				group.ranges, q.sizeBytes = group.ranges[1:], q.sizeBytes-streamIDRangeBytes
			}
		}
		if len(group.ranges) > 0 {
			q.groups = append(q.groups, group)
		} else {
			q.sizeBytes -= refusalGroupBytes + cap(group.response)
		}
	}
	if len(q.groups) == 0 {
		q.groups = nil // An empty slice would keep its array alive.
	}
}

// appendRefusal appends a response that consists of one header block. With needsReset, it then tells the client to stop sending.
func appendRefusal(output []byte, streamID uint32, response HeaderBlock, needsReset bool) []byte {
	if output = appendHeaderFrames(output, streamID, response, true); needsReset {
		output = appendReset(output, streamID, http2.ErrCodeNo)
	}
	return output
}
