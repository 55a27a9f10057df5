package load

import (
	"context"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/base/wait"
)

const (
	// maxConnectionCount keeps a round within the local ports and a usual limit of file descriptors.
	maxConnectionCount = 14_000
	// maxGroupBytes limits a group's encoded requests, and a 16th of what its clients buffer.
	maxGroupBytes = 64 << 20
	// maxOptionCount limits the sequences of options in a drawn group.
	maxOptionCount = 4
	// drainDuration is how long the calls in flight at the end of a round may continue while they make progress.
	drainDuration = 3 * time.Second
)

// speed is the way in which a client reads.
type speed string

const (
	fastClient speed = "read at once"
	// slowStream and stalledStream read the socket, and withhold HTTP/2 window updates.
	slowStream    speed = "read each stream slowly"
	stalledStream speed = "stop reading each stream"
	slowSocket    speed = "read the socket slowly"
	stalledSocket speed = "stop reading the socket"
	// unreadSocket sends calls without end, and obeys no limit that the member announces.
	unreadSocket   speed = "send and never read"
	shortTimeout   speed = "set a short timeout"
	stalledRequest speed = "withhold the end of each request"
)

var speeds = []speed{fastClient, fastClient, fastClient, fastClient, slowStream, stalledStream, slowSocket, stalledSocket, unreadSocket, unreadSocket, shortTimeout, stalledRequest}

// clientGroup is a set of clients with the same behavior.
type clientGroup struct {
	speed speed
	// Each of clientCount clients has one call in flight.
	clientCount, connectionCount, windowBytes int
	// readBytes is what a slow client reads each second, and a stalled one in all.
	readBytes int
	// timeout applies to shortTimeout. interval is the time between two calls of a client.
	timeout, interval time.Duration
	// usesOneMember sends all connections to the same member.
	usesOneMember bool
	// chainBytes is the size of the certificate chain of untrustedHandshake, whose end is delayed by interval.
	chainBytes int

	// The calls share optionCount sequences of options, which derive from callSeed.
	callSeed               uint64
	optionCount, callCount int
	kinds                  []func(callGenerator) *randomCall
	calls                  []*randomCall
	// drawsEachCall makes the clients send new calls in place of those in calls.
	drawsEachCall bool
}

func (g *clientGroup) drawCall(d *dataSet, index int) *randomCall {
	options := newGenerator(g.callSeed, uint64(index%g.optionCount))
	return g.kinds[options.IntN(len(g.kinds))](callGenerator{d, options, newGenerator(^g.callSeed, uint64(index))})
}

// RandomRound is the data and the clients that a seed gives for one round.
type RandomRound struct {
	// Duration is how long the clients should run.
	Duration time.Duration

	data   *dataSet
	groups []*clientGroup
	// compactionInterval is zero if nothing is compacted while the clients run.
	compactionInterval time.Duration
	// focusName is empty unless the round is focused.
	focusName string
	// writableFactor multiplies the limit of the written bytes.
	writableFactor int64
}

// DrawRandomRound returns the same round for the same arguments.
func DrawRandomRound(seed uint64, roundIndex int, budgetBytes int64) RandomRound {
	random := newGenerator(seed, uint64(roundIndex))
	round := RandomRound{Duration: time.Duration(4+random.IntN(9)) * time.Second, data: drawDataSet(random, roundIndex, budgetBytes), writableFactor: 1}
	if random.drawOneIn(10) {
		// This passes the default stall timeouts.
		round.Duration = 40 * time.Second
	}
	if random.drawOneIn(4) {
		round.compactionInterval = time.Duration(50+random.drawSize(5000)) * time.Millisecond
	}
	budgetMiB, groupCount := int(budgetBytes>>20), 1+random.IntN(5)
	for range groupCount {
		group := &clientGroup{speed: speeds[random.IntN(len(speeds))], usesOneMember: !random.drawOneIn(3), kinds: callKinds}
		group.drawSlowness(random)
		group.callSeed, group.optionCount, group.callCount = random.Uint64(), max(1, 1+random.IntN(2*maxOptionCount)-maxOptionCount), random.drawSize(2000)
		maxClientCount := min(3000+4*budgetMiB, round.data.getMaxClientCount())
		group.clientCount = max(random.drawSize(maxClientCount), random.drawSize(maxClientCount))
		group.connectionCount = random.drawSize(min(group.clientCount, maxConnectionCount/groupCount))
		group.windowBytes = 1000 * random.drawSize(min(4000, 16*maxGroupBytes/1000/group.clientCount))
		if random.drawOneIn(4) {
			group.interval = time.Duration(random.drawSize(20_000)) * time.Millisecond
		}
		round.groups = append(round.groups, group)
	}
	if random.drawOneIn(2) {
		// These writers give the watches events.
		round.groups = append(round.groups, &clientGroup{
			speed: fastClient, clientCount: random.drawSize(32), connectionCount: 1, windowBytes: windowBytes,
			callSeed: random.Uint64(), optionCount: 3, callCount: 2000, kinds: []func(callGenerator) *randomCall{callGenerator.drawWrite},
		})
	}
	// These readers give every round answers to verify.
	round.groups = append(round.groups, &clientGroup{
		speed: fastClient, clientCount: 4, connectionCount: 4, windowBytes: windowBytes, interval: 50 * time.Millisecond,
		callSeed: random.Uint64(), optionCount: 100, callCount: 100, kinds: []func(callGenerator) *randomCall{callGenerator.drawList},
	})
	if roundIndex >= focusedRoundOffset {
		focusGenerator{&round, random, int(budgetBytes)}.addFocus(seed, roundIndex)
	}
	return round
}

// getMaxClientCount limits the memory of a group whose clients each buffer one row.
func (d *dataSet) getMaxClientCount() int {
	rowSizeBytes := d.mutable.getRowSizeBytes()
	for _, t := range d.tables {
		rowSizeBytes = max(rowSizeBytes, t.getRowSizeBytes())
	}
	return 16 * maxGroupBytes / rowSizeBytes
}

// String has a line for each table, group of clients and sequence of options. Revisions are placeholders.
func (r RandomRound) String() string {
	lines := []string{fmt.Sprintf("compaction interval %s; mutable: %v", r.compactionInterval, r.data.mutable)}
	if r.focusName != "" {
		lines[0] = fmt.Sprintf("focus on %s; %s", r.focusName, lines[0])
	}
	for _, t := range r.data.tables {
		lines = append(lines, fmt.Sprintf("loaded: %v", t))
	}
	for _, group := range r.groups {
		line := fmt.Sprintf("%d clients on %d connections %s (window %d, interval %s, one member %t", group.clientCount, group.connectionCount, group.speed, group.windowBytes, group.interval, group.usesOneMember)
		switch group.speed {
		case slowStream, slowSocket:
			line += fmt.Sprintf(", %d bytes/s", group.readBytes)
		case stalledStream, stalledSocket:
			line += fmt.Sprintf(", after %d bytes", group.getStallOffset())
		case shortTimeout:
			line += fmt.Sprintf(", timeout %s", group.timeout)
		}
		lines = append(lines, line+")")
		for index := range min(group.optionCount, group.callCount, maxOptionCount) {
			lines = append(lines, "  "+group.drawCall(r.data, index).String())
		}
	}
	return strings.Join(lines, "\n           ")
}

func (c *randomCall) String() string {
	return strings.TrimSpace(fmt.Sprintf("%.20s of %d bytes %s", path.Base(c.method), len(c.body), c.description))
}

// getStallOffset is mostly small, so that a client stalls even if its responses are small.
func (g *clientGroup) getStallOffset() int { return g.readBytes/100 - 1 }

// roundRun is a running RandomRound.
type roundRun struct {
	*runner
	RandomRound
	// draining ends when the calls of the fast clients are canceled, which is after runner.active has ended.
	draining context.Context
	// writableBytes bounds the disk space of the round. At zero, the clients send no more writes.
	writableBytes atomic.Int64
	// progressCount changes whenever a fast client receives bytes or a status.
	progressCount atomic.Int64
	// hasHung is set before draining ends, if it ends for lack of progress.
	hasHung atomic.Bool
}

func (r *runner) runRandomRound() {
	run := &roundRun{runner: r, RandomRound: DrawRandomRound(r.Config.Traffic.Seed, r.RoundIndex, r.BudgetBytes)}
	run.writableBytes.Store(run.writableFactor * min(2*r.BudgetBytes, math.MaxInt32/2))
	r.replaceData(run.data)
	for _, group := range run.groups {
		for sizeBytes := 0; len(group.calls) < group.callCount && sizeBytes < maxGroupBytes; {
			call := group.drawCall(run.data, len(group.calls))
			// The expected answers take several times the memory of a request.
			group.calls, sizeBytes = append(group.calls, call), sizeBytes+4*len(call.body)
		}
	}
	draining, cancel := context.WithCancel(r.ctx)
	run.draining = draining
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(run.compactPeriodically)
	tasks.Go(func() {
		run.waitForDrain()
		cancel()
	})
	r.markReady()
	runConcurrently(len(run.groups), func(groupIndex int) {
		group := run.groups[groupIndex]
		runConcurrently(group.connectionCount, func(index int) { run.runConnection(group, index) })
	})
}

// waitForDrain returns when the calls in flight at the end of the round have
// completed, still make progress after drainDuration, or have hung.
func (r *roundRun) waitForDrain() {
	if <-r.active.Done(); wait.SleepFor(r.draining, drainDuration) != nil {
		return
	}
	// runner.ctx ends after DrainTimeout.
	deadline := time.Now().Add(r.DrainTimeout * 3 / 4)
	for progressCount := r.progressCount.Load(); progressCount == r.progressCount.Load() && wait.SleepFor(r.draining, retryInterval) == nil; {
		if time.Now().After(deadline) {
			r.hasHung.Store(true)
			return
		}
	}
}

func (r *roundRun) compactPeriodically() {
	if r.compactionInterval == 0 {
		return
	}
	client := pb.NewKVClient(r.dial(r.getEndpoint(0), 0))
	r.repeatRequest(func() error {
		if err := wait.SleepFor(r.active, r.compactionInterval); err != nil {
			return err
		}
		response, err := client.Range(r.active, &pb.RangeRequest{Key: []byte(KeyRoot)})
		if err == nil {
			_, err = client.Compact(r.active, &pb.CompactionRequest{Revision: response.Header.Revision})
		}
		return ignoreError(err, rpctypes.ErrGRPCCompacted)
	})
}
