package protocol

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// ReadBatch is shared by the linearizable reads that arrived before one read index request was sent.
type ReadBatch struct {
	// Confirmed is closed when the read index is known, and Applied when it is applied. Both close on failure.
	Confirmed, Applied chan struct{}
	// LeaderTerm is valid after Confirmed. It is non-zero if this member confirmed the index as leader.
	LeaderTerm uint64
	// Err is valid after Applied.
	Err error

	id, index uint64
	deadline  int64
}

type readState struct {
	// open accepts new reads. Its request is sent when requested is answered.
	open, requested *ReadBatch
	// confirmed waits for apply, in order of arrival.
	confirmed []*ReadBatch
	// nextID starts at the incarnation, so a response to an earlier process matches no request.
	nextID uint64
	// resendAt is when the request is sent again. Any response is valid, because the batch is closed.
	resendAt int64
}

// leaderReadState batches the requests of all members into one heartbeat round at a time.
type leaderReadState struct {
	// waiting and inRound hold at most one request per member.
	waiting, inRound []memberRead
	round            uint64
}

type memberRead struct {
	from NodeID
	id   uint64
}

// RequestRead returns the batch that a read arriving now belongs to.
func (c *Core) RequestRead() *ReadBatch {
	if c.reads.open == nil {
		c.reads.nextID++
		c.reads.open = &ReadBatch{
			Confirmed: make(chan struct{}), Applied: make(chan struct{}),
			id: c.reads.nextID, deadline: c.now + c.RequestTicks,
		}
	}
	return c.reads.open
}

func (c *Core) startRead() {
	if c.reads.open != nil && c.reads.requested == nil && c.leader != 0 {
		c.reads.requested, c.reads.open = c.reads.open, nil
		c.resendRead()
	}
}

func (c *Core) resendRead() {
	if c.reads.requested != nil && c.leader != 0 {
		c.reads.resendAt = c.now + 2*TicksPerHeartbeat
		c.sendToLeader(readRequest{ID: c.reads.requested.id})
	}
}

func (c *Core) confirmRead(id, index, leaderTerm uint64) {
	batch := c.reads.requested
	if batch == nil || batch.id != id {
		return
	}
	batch.index, batch.LeaderTerm = index, leaderTerm
	close(batch.Confirmed)
	c.reads.requested, c.reads.confirmed = nil, append(c.reads.confirmed, batch)
	c.releaseReads()
}

func (c *Core) releaseReads() {
	c.finishConfirmedReads(nil, func(batch *ReadBatch) bool { return batch.index <= c.applied.Index })
}

func (c *Core) finishConfirmedReads(err error, matches func(*ReadBatch) bool) {
	c.reads.confirmed = slices.DeleteFunc(c.reads.confirmed, func(batch *ReadBatch) bool {
		if !matches(batch) {
			return false
		}
		batch.Err = err
		close(batch.Applied)
		return true
	})
}

func (c *Core) tickReads() {
	err := ErrTimeout
	if c.leader == 0 {
		err = ErrNoLeader
	}
	c.failMatchingReads(err, func(batch *ReadBatch) bool { return batch.deadline <= c.now })
	if c.now >= c.reads.resendAt {
		c.resendRead()
	}
}

func (c *Core) failReads(err error) { c.failMatchingReads(err, func(*ReadBatch) bool { return true }) }

func (c *Core) failMatchingReads(err error, matches func(*ReadBatch) bool) {
	for _, slot := range []**ReadBatch{&c.reads.open, &c.reads.requested} {
		if batch := *slot; batch != nil && matches(batch) {
			close(batch.Confirmed)
			*slot, c.reads.confirmed = nil, append(c.reads.confirmed, batch)
		}
	}
	c.finishConfirmedReads(err, matches)
}

func (c *Core) handleReadRequest(from NodeID, request readRequest) {
	if c.defersRequestsOf(from) {
		return
	}
	reads := &c.leading.reads
	reads.waiting = slices.DeleteFunc(reads.waiting, func(read memberRead) bool { return read.from == from })
	reads.waiting = append(reads.waiting, memberRead{from: from, id: request.ID})
}

// startReadRound waits for an entry of this term to commit. The library skips that
// check for a sole voter, whose stored commit index can precede acknowledged writes.
func (c *Core) startReadRound() {
	reads := &c.leading.reads
	for len(reads.waiting) > 0 && len(reads.inRound) == 0 && (c.commit >= c.leading.firstIndex || !c.enforcesRule(ruleReadAfterFirstEntry)) {
		reads.inRound, reads.waiting = reads.waiting, reads.inRound
		reads.round++
		c.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, reads.round))
		c.drainReady()
		c.startRead()
	}
}

// restartReadRound follows a removal. The library re-evaluates a round only on a heartbeat response, which a sole voter never gets.
func (c *Core) restartReadRound() {
	if c.leading != nil {
		reads := &c.leading.reads
		reads.waiting, reads.inRound = append(reads.waiting, reads.inRound...), nil
	}
}

func (c *Core) finishReadRound(state raft.ReadState) {
	if c.leading == nil || binary.LittleEndian.Uint64(state.RequestCtx) != c.leading.reads.round {
		return
	}
	reads := &c.leading.reads
	for _, read := range reads.inRound {
		if read.from == c.id {
			c.confirmRead(read.id, state.Index, c.term)
		} else {
			c.host.Send(read.from, readResponse{ID: read.id, Index: state.Index})
		}
	}
	reads.inRound = reads.inRound[:0]
}
