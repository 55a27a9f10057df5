package watch

import "sync/atomic"

const (
	// Streams read ahead only while the send pool stays within this share.
	readAheadPoolDivisor = 2
	// minimumReadAheadBytes may be read ahead whatever the pool holds.
	minimumReadAheadBytes = 16 << 10
)

// readAheadState holds the rest of a revision whose client blocked in the middle
// of it. A message that was begun must be completed before the client can be told
// anything, and by the time that it reads again, compaction may have removed the values.
type readAheadState struct {
	// isActive redirects writeBuffer to writes.
	isActive bool
	writes   []pendingWrite
	// sizeBytes is the memory of writes. The monitor reads it.
	sizeBytes atomic.Int64
	// remainingBytes is the part of the current message that is not yet encoded.
	remainingBytes int64
}

// pendingWrite holds the arguments of writeBuffer.
type pendingWrite struct {
	buffer       *sendBuffer
	messageBytes int
}

// canReadAhead requires that the rest of the message fits, since a part is of no
// use. Once stalled streams hold a share of the pool, only an ordinary event fits.
func (s *stream) canReadAhead() bool {
	pool, state := s.hub.options.SendPool, &s.readAhead
	return state.sizeBytes.Load()+state.remainingBytes <= minimumReadAheadBytes ||
		pool.GetUsedBytes()+state.remainingBytes <= pool.GetLimitBytes()/readAheadPoolDivisor
}

// flushReadAhead writes the pending writes as the client accepts them.
func (s *stream) flushReadAhead() error {
	state := &s.readAhead
	state.isActive = false
	for len(state.writes) > 0 {
		if _, err := s.waitForClient(0); err != nil {
			return err
		}
		next := state.writes[0]
		state.writes[0], state.writes = pendingWrite{}, state.writes[1:]
		state.sizeBytes.Add(-computeWriteCostBytes(len(next.buffer.data)))
		if err := s.writeBuffer(next.buffer, next.messageBytes); err != nil {
			return err
		}
	}
	state.writes = nil
	return nil
}

// discardReadAhead releases the pending writes of a stream that is ending.
func (s *stream) discardReadAhead() {
	for _, write := range s.readAhead.writes {
		write.buffer.reservation.Release()
	}
	s.readAhead.isActive, s.readAhead.writes, s.readAhead.remainingBytes = false, nil, 0
	s.readAhead.sizeBytes.Store(0)
}
