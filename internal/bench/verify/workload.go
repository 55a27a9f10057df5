package verify

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

// LeaseDirectory follows the key prefix in all keys that are attached to a lease.
const LeaseDirectory = "leases/"

// requestTimeout is shorter than most faults, so that writes are abandoned with
// an unknown outcome.
const requestTimeout = 1500 * time.Millisecond

// readTimeout is longer than most faults, so that reads span them.
const readTimeout = 10 * time.Second

// Workload is a set of clients that send random requests until Stop.
type Workload struct {
	session *Session
	// stopRequests ends all clients except the watchers. Calls in progress complete.
	stopRequests context.CancelFunc
	requesters   sync.WaitGroup
	watchers     sync.WaitGroup
	// finalRevision is 0 until Stop sets the revision that every watch must reach.
	finalRevision atomic.Int64
	// drainTimeout ends RecoveryTimeout after that.
	drainTimeout       context.Context
	expireDrainTimeout context.CancelFunc
	// initialRevision is the last one before the workload.
	initialRevision int64
	// oldestRevision is initialRevision, or the last acknowledged compaction after it.
	oldestRevision atomic.Int64
	// writeCount counts the acknowledged writes.
	writeCount atomic.Int64
}

// actor is one sequential client of a workload.
type actor struct {
	*Workload
	// ctx ends when the run is interrupted, and running ends with Stop as well.
	ctx, running context.Context
	index        int
	random       *rand.Rand
	// client is nil when the actor must choose another member.
	client *record.Client
}

// StartWorkload starts the clients. The seed fixes each client's random choices,
// but not their interleaving.
func StartWorkload(ctx context.Context, session *Session, seed uint64) *Workload {
	running, stop := context.WithCancel(ctx)
	w := &Workload{session: session, stopRequests: stop, initialRevision: session.Observer.GetRevision()}
	w.oldestRevision.Store(w.initialRevision)
	w.drainTimeout, w.expireDrainTimeout = context.WithCancel(ctx)
	var streamID uint64
	newActor := func(index int) *actor {
		streamID++
		return &actor{Workload: w, ctx: ctx, running: running, index: index, random: rand.New(rand.NewPCG(seed, streamID))}
	}
	for _, role := range []struct {
		actorCount int
		// meanInterval separates one actor's steps.
		meanInterval time.Duration
		runStep      func(*actor)
	}{
		{6, 4 * time.Millisecond, (*actor).changeRegister},
		{len(session.GetClients()), 5 * time.Millisecond, (*actor).readRegister},
		{6, 10 * time.Millisecond, (*actor).changeObjects},
		{3, 150 * time.Millisecond, (*actor).listObjects},
		{3, 100 * time.Millisecond, (*actor).useLease},
		{1, 3 * time.Second, (*actor).compactHistory},
		{1, 10 * time.Second, (*actor).overloadMember},
		{session.options.ExtraWriterCount, 50 * time.Millisecond, (*actor).changeExtraKey},
	} {
		for index := range role.actorCount {
			a := newActor(index)
			w.requesters.Go(func() {
				for wait.SleepFor(running, a.drawDuration(role.meanInterval/2, role.meanInterval*3/2)) == nil {
					role.runStep(a)
				}
			})
		}
	}
	for index := range watcherCount {
		w.watchers.Go(newActor(index).watchObjects)
	}
	return w
}

// Stop ends the requests, and waits until every watch has delivered all its
// events. All faults must have ended.
func (w *Workload) Stop() {
	w.stopRequests()
	w.requesters.Wait()
	w.finalRevision.Store(w.session.GetNewestRevision())
	timer := time.AfterFunc(w.session.options.RecoveryTimeout, w.expireDrainTimeout)
	w.watchers.Wait()
	timer.Stop()
	w.expireDrainTimeout()
}

// WaitForWrite waits until a write that starts after the call is acknowledged.
func (w *Workload) WaitForWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, w.session.options.RecoveryTimeout)
	defer cancel()
	// Each actor has at most one write in progress.
	writerCount := int64(16 + w.session.options.ExtraWriterCount)
	for target := w.writeCount.Load() + writerCount; w.writeCount.Load() <= target; {
		if wait.SleepFor(ctx, retryInterval) != nil {
			return ctx.Err()
		}
	}
	return nil
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

func (a *actor) drawDuration(low, high time.Duration) time.Duration {
	return drawDuration(a.random, low, high)
}

// drawOneIn returns true with probability 1/count.
func (a *actor) drawOneIn(count int) bool { return a.random.IntN(count) == 0 }

func (a *actor) drawClient() *record.Client {
	clients := a.session.GetClients()
	return clients[a.random.IntN(len(clients))]
}

// drawPastRevision returns a revision that has been seen, and is seldom compacted.
func (a *actor) drawPastRevision() int64 {
	oldest := a.oldestRevision.Load()
	return oldest + a.random.Int64N(a.session.GetNewestRevision()-oldest+1)
}

// writeTransaction stays with one member until it fails, so that the load
// continues on the majority during a fault.
func (a *actor) writeTransaction(transaction history.Transaction) history.Write {
	if a.drawOneIn(200) || a.client == nil {
		a.client = a.drawClient()
	}
	timeout := requestTimeout
	if a.drawOneIn(100) {
		timeout = a.drawDuration(0, 5*time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	write := a.client.WriteTransaction(ctx, transaction)
	if write.Error == nil {
		a.writeCount.Add(1)
	} else {
		a.client = nil
		_ = wait.SleepFor(a.running, retryInterval)
	}
	return write
}

func (a *actor) readRange(client *record.Client, request history.ReadRequest) history.Read {
	ctx, cancel := context.WithTimeout(a.ctx, readTimeout)
	defer cancel()
	read := client.ReadRange(ctx, request)
	if read.Error != nil {
		_ = wait.SleepFor(a.running, retryInterval)
	}
	return read
}
