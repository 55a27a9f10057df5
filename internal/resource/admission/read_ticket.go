package admission

import (
	"context"
	"runtime"
	"time"

	"levee.example/levee/internal/resource/budget"
)

const (
	// noDeadlineTimeout lets a read without a deadline wait for as long as its caller does. No client repeats a refused RangeStream.
	noDeadlineTimeout = 365 * 24 * time.Hour
	// A list with at least minSortedTimeout waits only for its slot, in the order of keys, which shares more of its blocks.
	minSortedTimeout = 30 * time.Second
	// maxClientWait is how long a read keeps its ticket while it waits for its transport. Its client is then taken to be slow.
	maxClientWait = 100 * time.Millisecond
)

// ReadTicket lets one read finish before later ones of its size start, and refuses it if it cannot meet its deadline.
// It is not safe for concurrent use. The zero ReadTicket admits everything, as does one that is released.
type ReadTicket struct {
	scheduler *Scheduler
	ctx       context.Context
	client    budget.ClientID
	// call holds a part of the window of gate, whose level is level, unless it is nil.
	call  *Call
	gate  *Gate
	level readLevel
	// clientWait is the total duration of WaitForClient.
	clientWait time.Duration
}

// NewReadTicket returns a ticket that holds nothing yet. The caller must call Release.
func (s *Scheduler) NewReadTicket(ctx context.Context, client budget.ClientID) ReadTicket {
	return ReadTicket{scheduler: s, ctx: ctx, client: client}
}

// WaitForStep precedes a step of class, which follows rowCount rows of work.
func (t *ReadTicket) WaitForStep(class Class, rowCount int) error {
	switch class {
	case CachedRead:
		return nil
	case PointRead:
		return t.enterLevel(pointLevel)
	case ShortRangeRead:
		return t.enterLevel(shortRangeLevel)
	default:
		return t.enterLevel(getBulkLevel(rowCount))
	}
}

// WaitForValueCompare precedes the compare of more values than a short read may have. The ticket then waits no more.
func (t *ReadTicket) WaitForValueCompare() error { return t.enterLevel(valueCompareLevel) }

// WaitForSend precedes the first byte of a response in several pieces that needs no slot. The ticket then waits no more.
func (t *ReadTicket) WaitForSend() error {
	if t.call != nil && t.level > shortRangeLevel {
		// The read has done too much of its work to be refused, so it keeps its gate.
		t.level = max(t.level, sendLevel)
	}
	return t.enterLevel(sendLevel)
}

// WaitForList is WaitForSend for a list of class, which will wait for a slot.
func (t *ReadTicket) WaitForList(class Class) error {
	if t.scheduler != nil && time.Until(t.getDeadline()) >= minSortedTimeout {
		t.Release()
	}
	if class == ShortList {
		return t.enterLevel(shortListLevel)
	}
	return t.enterLevel(longListLevel)
}

func (t *ReadTicket) getDeadline() time.Time {
	if deadline, hasDeadline := t.ctx.Deadline(); hasDeadline {
		return deadline
	}
	return time.Now().Add(noDeadlineTimeout)
}

func (t *ReadTicket) enterLevel(level readLevel) error {
	if t.scheduler == nil || t.call != nil && level <= t.level {
		return nil
	}
	call := NewCall(t.ctx, t.client, 1)
	call.Deadline = t.getDeadline()
	gates := t.scheduler.readGates[call.Tenant.Priority]
	t.finishCall()
	if err := gates[level].Wait(t.ctx, call); err != nil {
		return err
	}
	if level != pointLevel {
		// The client's earlier reads stand for this one, whose work here would be wasted if a later gate refused it. That work takes time too.
		for _, later := range gates[level+1:] {
			if err := later.CheckBacklog(t.client, max(time.Until(call.Deadline)/4*3, 1)); err != nil {
				gates[level].Finish(call, Unserved)
				return err
			}
		}
	}
	if t.call, t.gate, t.level = call, gates[level], level; call.wasQueued() {
		// A goroutine that is woken inherits the time slice of its waker, so a chain of reads would keep a thread for 10 ms.
		runtime.Gosched()
	}
	return nil
}

// ReleaseAfterWrite is Release before the one write of a response. Queued reads would take the CPU time of the socket
// writes, and expire in the transport. So a short read that was queued keeps its ticket until onWritten, if that is
// not nil. Any goroutine may call it, once. Such tickets never fill the window, because their clients may be slow.
func (t *ReadTicket) ReleaseAfterWrite() (onWritten func()) {
	defer t.Release()
	if t.call == nil || !t.call.wasQueued() || t.level != shortRangeLevel || t.ctx.Err() != nil || !t.scheduler.unwrittenReads.TryAcquire(1) {
		return nil
	}
	gate, call, unwrittenReads := t.gate, t.call, t.scheduler.unwrittenReads
	t.call = nil
	finishCall := func() {
		unwrittenReads.Release(1)
		gate.Finish(call, Served)
	}
	timer := time.AfterFunc(maxClientWait, finishCall)
	return func() {
		if timer.Stop() {
			finishCall()
		}
	}
}

// WaitForClient returns the result of wait, and releases the ticket if that takes too long.
func (t *ReadTicket) WaitForClient(wait func() error) error {
	if t.call == nil {
		return wait()
	}
	gate, call, startTime := t.gate, t.call, time.Now()
	timer := time.AfterFunc(maxClientWait-t.clientWait, func() { gate.Finish(call, Served) })
	err := wait()
	if t.clientWait += time.Since(startTime); !timer.Stop() {
		t.call, t.scheduler = nil, nil
	}
	return err
}

func (t *ReadTicket) finishCall() {
	if t.call == nil {
		return
	}
	outcome := Served
	if t.ctx.Err() != nil {
		outcome = Late
	}
	t.gate.Finish(t.call, outcome)
	t.call = nil
}

// Release ends the read's work, or precedes a wait for other reads or for memory. It may be repeated.
func (t *ReadTicket) Release() {
	t.finishCall()
	t.scheduler = nil
}
