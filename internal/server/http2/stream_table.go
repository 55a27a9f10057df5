package http2

import "maps"

// streamTable holds the streams that are not closed.
type streamTable struct {
	byID map[uint32]*Stream
	// peakCount is the largest length that byID has had.
	peakCount int
	// lastID is the highest ID that the client has used.
	lastID uint32
}

func (t *streamTable) getCount() int { return len(t.byID) }

// isIdle reports whether the client cannot have opened streamID.
func (t *streamTable) isIdle(streamID uint32) bool { return streamID > t.lastID || streamID%2 == 0 }

func (t *streamTable) addStream(stream *Stream) {
	if t.byID == nil {
		t.byID = map[uint32]*Stream{}
	}
	t.byID[stream.id] = stream
	t.peakCount = max(t.peakCount, len(t.byID))
}

// removeStream replaces a map that is mostly empty, because a map never shrinks.
func (t *streamTable) removeStream(stream *Stream) {
	const minPeakCount, shrinkFactor = 64, 8
	delete(t.byID, stream.id)
	if t.peakCount > minPeakCount && len(t.byID) < t.peakCount/shrinkFactor {
		t.byID, t.peakCount = maps.Collect(maps.All(t.byID)), len(t.byID)
	}
}
