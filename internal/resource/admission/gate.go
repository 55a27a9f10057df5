package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// ErrDeadlineUnreachable means that a Gate has refused a call, which has had no effect.
var ErrDeadlineUnreachable error = deadlineError{}

// deadlineError is retryable like budget.ErrExhausted, whose text would name the wrong cause.
type deadlineError struct{}

func (deadlineError) Error() string {
	return "the calls that are queued before this one would outlast its deadline"
}

func (deadlineError) Unwrap() error { return budget.ErrExhausted }

// defaultCallTimeout stands for the deadline of a call without one. It is the default request timeout.
const defaultCallTimeout = 7 * time.Second

// maxRefusedClientCount limits Gate.refusedClients to about 64 KiB.
const maxRefusedClientCount = 1024

// Call is one call's passage through a Gate. It is used once.
type Call struct {
	Tenant fairqueue.Tenant
	Client budget.ClientID
	// Cost is positive, and in the unit of the gate's window. SizeBytes counts toward GateOptions.MaxBytes.
	Cost, SizeBytes int64
	// Deadline is zero if the caller has none.
	Deadline time.Time
	// OnDecision receives nil or ErrDeadlineUnreachable for a call that Submit has queued. It must not block, and may use the gate.
	OnDecision func(error)

	// The fields below are protected by Gate.mutex. entry and timer exist only for a call that was queued.
	entry *fairqueue.Entry[*Call]
	timer *time.Timer
	// timeout is the time from the call's arrival to Deadline.
	timeout   time.Duration
	startTime time.Time
	heldCost  int64
	// decision and nextDecided belong to a list of calls whose OnDecision is due.
	decision    error
	nextDecided *Call
}

// NewCall returns a call with the tenant and the deadline of ctx.
func NewCall(ctx context.Context, client budget.ClientID, cost int64) *Call {
	deadline, _ := ctx.Deadline()
	return &Call{Tenant: fairqueue.GetTenant(ctx), Client: client, Cost: cost, Deadline: deadline}
}

// wasQueued may be called once c has started.
func (c *Call) wasQueued() bool { return c.entry != nil }

// GetTimeout returns the time until the deadline of ctx, or how long a call without one may wait.
func GetTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return defaultCallTimeout
}

// GateOptions configures a Gate.
type GateOptions struct {
	// Window is the cost that may be in progress. A call starts while any of it is free.
	Window int64
	// MaxBytes, if not zero, likewise limits the SizeBytes in progress.
	MaxBytes int64
	// ResizeWindow, if not nil, returns the window after a round, and whether it is still far below what the server can take.
	ResizeWindow func(window int64, round Round) (_ int64, isRampingUp bool)
}

// Gate admits calls by time. It starts no more than its window, so that started calls end soon. The others
// wait in a fair queue, where they cost nothing, or are refused if they cannot meet their deadlines.
//
// Only Wait blocks. A Gate is safe for concurrent use. See journal/admission-by-time.md.
type Gate struct {
	options GateOptions
	// isRefusing is true from a refusal until the backlog ends.
	isRefusing atomic.Bool

	// mutex protects the fields below. It is released with unlockAndNotify if calls may have been decided.
	mutex                       sync.Mutex
	window, heldCost, heldBytes int64
	waiters                     *fairqueue.Queue[*Call]
	waitingClients              map[budget.ClientID]waitingClient
	meter                       serviceMeter
	// The next two fields describe the refusals of the current backlog: their longest timeout, and their clients.
	missedTimeout             time.Duration
	refusedClients            map[budget.ClientID]fairqueue.Tenant
	firstDecided, lastDecided *Call
	refusalCount              uint64
}

type waitingClient struct {
	tenant    fairqueue.Tenant
	callCount int
}

// NewGate returns an idle Gate.
func NewGate(options GateOptions) *Gate {
	return &Gate{options: options, window: options.Window, waiters: fairqueue.NewQueue[*Call](), waitingClients: map[budget.ClientID]waitingClient{}}
}

// CheckBacklog refuses a call that has yet to reach the gate, if its client has waiting or refused calls, and Submit would refuse the cheapest one.
// timeout is zero for a call without a deadline. While the gate refuses nothing, it takes no lock.
func (g *Gate) CheckBacklog(client budget.ClientID, timeout time.Duration) error {
	if !g.isRefusing.Load() {
		return nil
	}
	if timeout == 0 {
		timeout = defaultCallTimeout
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	tenant, isKnown := g.refusedClients[client]
	if waiting, isWaiting := g.waitingClients[client]; isWaiting {
		tenant, isKnown = waiting.tenant, true
	}
	if isKnown && !g.canMeetTimeoutLocked(tenant, client, 1, timeout) {
		return g.recordRefusalLocked(tenant, client, timeout)
	}
	return nil
}

// Submit starts call, refuses it, or queues it for Call.OnDecision. A call that has started needs Finish.
func (g *Gate) Submit(call *Call) (isQueued bool, err error) {
	now := time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.submitLocked(call, now)
}

func (g *Gate) submitLocked(call *Call, now time.Time) (isQueued bool, err error) {
	if call.Deadline.IsZero() {
		call.Deadline = now.Add(defaultCallTimeout)
	}
	if call.timeout = call.Deadline.Sub(now); g.hasFreeWindowLocked() {
		g.startLocked(call, now)
		return false, nil
	}
	if g.waiters.GetLength() > 0 && !g.canMeetTimeoutLocked(call.Tenant, call.Client, call.Cost, call.timeout) {
		return false, g.recordRefusalLocked(call.Tenant, call.Client, call.timeout)
	}
	call.entry = g.waiters.PushRequest(call.Tenant, fairqueue.Request{Client: call.Client, Cost: call.Cost}, call)
	g.waitingClients[call.Client] = waitingClient{tenant: call.Tenant, callCount: g.waitingClients[call.Client].callCount + 1}
	call.timer = time.AfterFunc(g.getMaxWaitLocked(call.timeout, overloadedDispatchFraction), func() { g.expireCall(call) })
	return true, nil
}

// Wait is Submit that returns the decision, or the error of ctx. The call has started if the result is nil.
func (g *Gate) Wait(ctx context.Context, call *Call) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	now := time.Now()
	g.mutex.Lock()
	isQueued, err := g.submitLocked(call, now)
	if !isQueued {
		g.mutex.Unlock()
		return err
	}
	decision := make(chan error, 1)
	call.OnDecision = func(err error) { decision <- err }
	g.mutex.Unlock()
	select {
	case err = <-decision:
		return err
	case <-ctx.Done():
	}
	if !g.Cancel(call) && <-decision == nil {
		g.Finish(call, Unserved)
	}
	return ctx.Err()
}

// Cancel removes a call that Submit has queued. If it reports false, Call.OnDecision runs or has run.
func (g *Gate) Cancel(call *Call) (wasQueued bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if wasQueued = g.waiters.CancelEntry(call.entry); wasQueued {
		g.forgetWaiterLocked(call)
	}
	return wasQueued
}

// Finish ends a call that has started.
func (g *Gate) Finish(call *Call, outcome Outcome) {
	now := time.Now()
	g.mutex.Lock()
	defer g.unlockAndNotify()
	g.heldCost, g.heldBytes = g.heldCost-call.heldCost, g.heldBytes-call.SizeBytes
	if round, isOver := g.meter.recordEnd(call, outcome, now); isOver {
		isRampingUp := false
		if g.options.ResizeWindow != nil {
			g.window, isRampingUp = g.options.ResizeWindow(g.window, round)
		}
		g.meter.startRound(now, g.heldCost, g.waiters.GetLength() > 0, isRampingUp)
	}
	for g.waiters.GetLength() > 0 && g.hasFreeWindowLocked() {
		next := g.waiters.PeekEntry().Value
		if waited := next.timeout - next.Deadline.Sub(now); waited > g.getMaxWaitLocked(next.timeout, overloadedDispatchFraction) {
			g.refuseWaiterLocked(next)
			continue
		}
		g.waiters.PopEntry()
		g.startLocked(next, now)
		g.decideLocked(next, nil)
	}
	if g.waiters.GetLength() == 0 && g.heldCost <= g.window/2 && g.hasFreeWindowLocked() {
		g.endBacklogLocked()
	}
}

func (g *Gate) hasFreeWindowLocked() bool {
	return g.heldCost < g.window && (g.options.MaxBytes == 0 || g.heldBytes < g.options.MaxBytes)
}

// startLocked holds at most half of the window, so that one costly call does not exclude all others.
func (g *Gate) startLocked(call *Call, now time.Time) {
	call.startTime, call.heldCost = now, min(call.Cost, (g.window+1)/2)
	g.heldCost, g.heldBytes = g.heldCost+call.heldCost, g.heldBytes+call.SizeBytes
	g.meter.recordStart(g.heldCost)
}

// Until a call has missed its timeout, a call may wait for all the time that its service leaves, so a burst is refused only
// if it must fail. In a longer overload, calls that start at the last moment would end just after it, and so only fractions count.
const (
	overloadedArrivalFraction  = 0.5
	overloadedDispatchFraction = 0.75
)

func (g *Gate) getMaxWaitLocked(timeout time.Duration, overloadedFraction float64) time.Duration {
	maxWait := timeout - g.meter.latency
	// Equal timeouts of a client differ by the time that each call has taken to arrive.
	if timeout <= g.missedTimeout+g.missedTimeout/2 {
		return time.Duration(float64(maxWait) * overloadedFraction)
	}
	return maxWait
}

func (g *Gate) canMeetTimeoutLocked(tenant fairqueue.Tenant, client budget.ClientID, cost int64, timeout time.Duration) bool {
	expectedWait := g.meter.estimateDuration(g.waiters.EstimatePrecedingCost(tenant, client, cost))
	return expectedWait <= g.getMaxWaitLocked(timeout, overloadedArrivalFraction)
}

func (g *Gate) expireCall(call *Call) {
	g.mutex.Lock()
	defer g.unlockAndNotify()
	g.refuseWaiterLocked(call)
}

func (g *Gate) refuseWaiterLocked(call *Call) {
	if g.waiters.CancelEntry(call.entry) {
		g.decideLocked(call, g.recordRefusalLocked(call.Tenant, call.Client, call.timeout))
	}
}

func (g *Gate) recordRefusalLocked(tenant fairqueue.Tenant, client budget.ClientID, timeout time.Duration) error {
	if g.refusedClients == nil || len(g.refusedClients) == maxRefusedClientCount {
		g.refusedClients = map[budget.ClientID]fairqueue.Tenant{}
	}
	g.refusedClients[client] = tenant
	g.refusalCount++
	g.missedTimeout = max(g.missedTimeout, timeout)
	g.isRefusing.Store(true)
	return ErrDeadlineUnreachable
}

// decideLocked follows the removal of call from the queue.
func (g *Gate) decideLocked(call *Call, decision error) {
	g.forgetWaiterLocked(call)
	if call.decision = decision; g.lastDecided == nil {
		g.firstDecided = call
	} else {
		g.lastDecided.nextDecided = call
	}
	g.lastDecided = call
}

func (g *Gate) forgetWaiterLocked(call *Call) {
	call.timer.Stop()
	if waiting := g.waitingClients[call.Client]; waiting.callCount == 1 {
		delete(g.waitingClients, call.Client)
	} else {
		waiting.callCount--
		g.waitingClients[call.Client] = waiting
	}
}

// endBacklogLocked requires that no call waits, and that half of the window is free.
func (g *Gate) endBacklogLocked() {
	if g.meter.forgetRate(); g.isRefusing.Load() {
		g.missedTimeout, g.refusedClients = 0, nil
		g.isRefusing.Store(false)
	}
}

func (g *Gate) unlockAndNotify() {
	decided := g.firstDecided
	g.firstDecided, g.lastDecided = nil, nil
	g.mutex.Unlock()
	for decided != nil {
		call := decided
		decided, call.nextDecided = call.nextDecided, nil
		call.OnDecision(call.decision)
	}
}
