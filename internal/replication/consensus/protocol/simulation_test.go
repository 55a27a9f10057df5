package protocol

import (
	"cmp"
	"container/heap"
	"fmt"
	"hash/crc64"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// Simulated time is counted in hundredths of a tick.
const (
	timeUnit        = 250 * time.Microsecond
	tickTime        = 100
	electionTicks   = 5 * TicksPerHeartbeat
	electionTime    = electionTicks * tickTime
	minSilenceTicks = 5 * TicksPerHeartbeat / 2
	trustDiskTime   = 60 * electionTime
)

type event struct {
	time, sequence int64
	run            func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// route is what the network does with a message.
type route int

const (
	routeDeliver route = iota
	routeDrop
	routeHold
)

// simulation runs production Cores on a simulated clock, network and disks. It is a function of its seed.
type simulation struct {
	random      *rand.Rand
	omittedRule safetyRule
	isTracing   bool
	hashTable   *crc64.Table

	now, eventCount int64
	events          eventQueue
	// isInWorker is true while a Disk method runs, as opposed to a Core method.
	isInWorker bool

	machines  []*machine
	initial   membership.State
	limits    Limits
	retention RetentionPolicy
	// electionTicks is the election timeout of the processes that start from now on.
	electionTicks int64
	// demotionTicks, if not zero, replaces their default Config.DemotionTicks.
	demotionTicks int64
	// lacksClock founds a cluster without a FoundingTime, as before Format3.
	lacksClock bool
	// keepsRecords gives each machine a state directory that no fault changes.
	keepsRecords bool

	// router returns the route of each message. A nil message stands for a handshake, a query or a snapshot.
	router func(from, to *machine, message Message) route
	held   []func()
	// keepsConnections omits the repeated handshakes of connected processes, which take 40% of the time.
	keepsConnections bool
	// faultPercent is the probability of each of loss, duplication and a long delay.
	faultPercent int
	// maxShortDelay limits every other delay of a message or of a disk.
	maxShortDelay int64
	encoder       Encoder

	// history holds the hash of the state after each entry, as first applied by any member.
	history      []uint64
	cluster      membership.State
	leaderByTerm map[uint64]uint64
	// indexByRequest is zero for a request that was reported as certainly not committed.
	indexByRequest             map[string]uint64
	requestCount, discardCount int
	// observedIndex is the newest entry that a completed write or read has shown to a client.
	observedIndex uint64
	statistics    statistics
}

type statistics struct {
	writes, reads, snapshots, readAheads, crashes, diskFaults, changes, elections, relays int
	// grants counts the readGrant messages.
	grants int
}

// violation is the panic value of a failed check.
type violation string

func (s *simulation) check(condition bool, format string, values ...any) {
	if !condition {
		panic(violation(fmt.Sprintf(format, values...)))
	}
}

// simulate runs scenario on founderCount machines that are not started yet. It returns any violation or panic.
func simulate(seed uint64, founderCount int, omittedRule safetyRule, scenario func(*simulation)) (s *simulation, err error) {
	s = &simulation{
		random: rand.New(rand.NewPCG(seed, 1)), omittedRule: omittedRule, isTracing: *isTracing, hashTable: crc64.MakeTable(crc64.ISO),
		leaderByTerm: map[uint64]uint64{}, indexByRequest: map[string]uint64{}, router: deliverAll,
		limits: Limits{
			BatchBytes: 400, UnsentBytes: 8000, InFlightBytes: 1000, LeaderQueueBytes: 600,
			UnappliedBytes: 2000, UnwrittenBytes: 20000, WindowBytes: 1600, ApplyBytes: 600,
		},
		retention: NewUnlimitedRetentionPolicy(), electionTicks: electionTicks, maxShortDelay: tickTime / 5,
	}
	defer func() {
		if value := recover(); value != nil {
			if _, isViolation := value.(violation); !isViolation {
				value = fmt.Sprintf("panic: %v\n%s", value, debug.Stack())
			}
			err = fmt.Errorf("seed %d, time %d: %v\n%s", seed, s.now, value, s.describeMachines())
		}
	}()
	peerURLsByName := map[string][]string{}
	for i := range founderCount {
		peerURLsByName[fmt.Sprint("m", i)] = []string{fmt.Sprintf("http://m%d.invalid:1", i)}
	}
	if s.initial, err = membership.NewInitialState(peerURLsByName, ""); err != nil {
		return s, err
	}
	// Machines are in order of node ID, which breaks ties in a poll.
	for _, member := range s.initial.Members {
		s.addMachine(member)
	}
	scenario(s)
	return s, nil
}

func deliverAll(_, _ *machine, _ Message) route { return routeDeliver }

func (s *simulation) describeMachines() string {
	var lines []string
	for _, m := range s.machines {
		if core := m.getCore(); core != nil {
			lines = append(lines, fmt.Sprintf("%s: id=%.4s leader=%.4s term=%d log=[%d,%d] commit=%d applied=%d verified=%t barrier=%v voters=%.4s known=%d: %s",
				m.name, m.id, core.leader, core.term, m.GetFirstIndex(), core.lastEntry.Index, core.commit, core.applied.Index,
				core.recovery.isVerified, core.recovery.barrier, core.cluster.GetVoterIDs(), core.known.Index, core.getWaitingReason()))
		} else {
			lines = append(lines, fmt.Sprintf("%s: isRunning=%t isRemoved=%t %s", m.name, m.process != nil, m.isRemoved, m.bootstrapReason))
		}
	}
	return strings.Join(lines, "\n")
}

func (s *simulation) newLogger(name string) *slog.Logger {
	if !s.isTracing {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Int64(slog.TimeKey, s.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime})).With("name", name)
}

func (s *simulation) schedule(delay int64, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{time: s.now + delay, sequence: s.eventCount, run: run})
}

func (s *simulation) getUnixMicroseconds() int64 {
	if s.lacksClock {
		return 0
	}
	return s.now
}

func (s *simulation) isChosen(percent int) bool { return s.random.IntN(100) < percent }

// drawDelay is short, except with probability faultPercent.
func (s *simulation) drawDelay() int64 {
	if s.isChosen(s.faultPercent) {
		return s.random.Int64N(2 * electionTime)
	}
	return 1 + s.random.Int64N(s.maxShortDelay)
}

// runUntil returns false if condition is still false after duration.
func (s *simulation) runUntil(duration int64, condition func() bool) bool {
	for end := s.now + duration; !condition(); {
		if len(s.events) == 0 || s.events[0].time > end {
			s.now = end
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	return true
}

func (s *simulation) runFor(duration int64) { s.runUntil(duration, func() bool { return false }) }

func (s *simulation) waitUntil(description string, condition func() bool) {
	s.check(s.runUntil(100*electionTime, condition), "timeout while waiting until %s", description)
}

func (s *simulation) recordApplied(entry CommittedEntry, hash uint64) {
	if entry.Index <= uint64(len(s.history)) {
		s.check(s.history[entry.Index-1] == hash, "members have applied different entries at index %d", entry.Index)
		return
	}
	s.history = append(s.history, hash)
	for _, request := range entry.Requests {
		index, exists := s.indexByRequest[string(request.Data)]
		s.check(!exists, "request %.10q is applied at index %d, after it was applied at index %d (0: refused)", request.Data, entry.Index, index)
		s.indexByRequest[string(request.Data)] = entry.Index
	}
	if entry.ClusterState != nil {
		s.cluster, _ = membership.DecodeState(entry.ClusterState)
		s.statistics.changes++
		for _, member := range s.cluster.Members {
			if s.getMachine(member.ID) == nil {
				s.addMachine(member)
			}
		}
	}
}

// machine outlives its processes.
type machine struct {
	// maxFormat, if not zero, simulates an older binary.
	maxFormat version.Format
	// omittedRule, if not ruleNone, replaces simulation.omittedRule for the processes that start from now on.
	omittedRule safetyRule
	simulatedDisk
	id       NodeID
	name     string
	peerURLs []string
	// initial is the --initial-cluster flag, which never changes.
	initial membership.State
	process *process
	// trustsDisk, forcesNewCluster and joinsExisting are the flags of the next start.
	trustsDisk, forcesNewCluster, joinsExisting bool
	isPaused, isThrottled, isDiskStalled        bool
	// snapshotBytes is DiskUsage.SnapshotSizeBytes.
	snapshotBytes int64
	// canDefragment reduces snapshotBytes to GetNeededSnapshotBytes, after an election timeout.
	canDefragment bool
	// maxSnapshotBytes, if not zero, is the largest snapshot that fits on the disk. It is the argument of SetReplacementBytes at each start.
	maxSnapshotBytes int64
	// syncTime is added to each write of the log.
	syncTime int64
	// applyTime is added to each apply step. linkDelay is added to each message from or to the machine.
	applyTime, linkDelay int64
	// distance is like linkDelay, but is no fault, and so never ends.
	distance int64
	// hasLostData is true from a rollback or a wipe until the member is Verified.
	hasLostData, isRemoved bool
	bootstrapReason        string
	// isReplaced is true while another machine has this one's peer URL.
	isReplaced bool
	// pinnedPeers holds the machines that this one reaches in place of those at their members' peer URLs.
	pinnedPeers map[NodeID]*machine
}

func (s *simulation) addMachine(member membership.Member) {
	m := &machine{id: member.ID, name: member.Name, peerURLs: member.PeerURLs, joinsExisting: member.Name == "", initial: s.initial}
	if m.joinsExisting {
		m.name, m.initial = fmt.Sprint("m", len(s.machines)), membership.State{Members: s.cluster.Members}
	}
	m.simulation, m.pinnedPeers = s, map[NodeID]*machine{}
	s.machines = append(s.machines, m)
}

func (s *simulation) getMachine(id NodeID) *machine {
	if index := slices.IndexFunc(s.machines, func(m *machine) bool { return m.id == id && !m.isReplaced }); index >= 0 {
		return s.machines[index]
	}
	return nil
}

func (m *machine) resolvePeer(id NodeID) *machine {
	return cmp.Or(m.pinnedPeers[id], m.simulation.getMachine(id))
}

func (m *machine) getCore() *Core {
	if m.process == nil {
		return nil
	}
	return m.process.core
}

func (m *machine) isServing() bool { return m.getCore() != nil && m.getCore().IsServing() }
func (m *machine) isLeader() bool  { return m.getCore() != nil && m.getCore().leading != nil }

func (m *machine) start() {
	s := m.simulation
	if m.process != nil || m.isRemoved {
		return
	}
	p := &process{machine: m, simulation: s, confirmed: map[NodeID]uint64{}, config: &Config{
		Name: m.name, Incarnation: s.random.Uint64() | 1, ElectionTicks: s.electionTicks, RequestTicks: 7 * s.electionTicks,
		MinSilenceTicks: minSilenceTicks, DemotionTicks: cmp.Or(s.demotionTicks, 60*s.electionTicks),
		MaxFormat: cmp.Or(m.maxFormat, version.MaxFormat), GetRevisionFloor: func() int64 { return 1 },
		GetUnixMicroseconds: s.getUnixMicroseconds, RecordedBarrier: m.recordedBarrier,
		Limits: s.limits, Retention: s.retention, MaxLearnerCount: 2, TrustDisk: m.trustsDisk, ForceNewCluster: m.forcesNewCluster,
		TrustDiskTicks: trustDiskTime / tickTime, Random: s.random, Logger: s.newLogger(m.name), omittedRule: cmp.Or(m.omittedRule, s.omittedRule),
	}}
	p.config.Logger.Info("process starts", "id", m.id)
	m.process, m.forcesNewCluster = p, false
	identity, err := ReadIdentity(m)
	s.check(err == nil, "%v", err)
	if identity != nil {
		p.startCore(*identity)
	} else {
		p.bootstrap(map[NodeID]Description{}, s.now)
	}
}

// kill ends the process. The page cache and the witness survive.
func (m *machine) kill() {
	if m.process != nil {
		m.process.config.Logger.Info("process ends")
		m.simulation.statistics.crashes++
	}
	m.process, m.store, m.isPaused, m.isDiskStalled = nil, m.flushedStore, false, false
}

func (m *machine) cutPower() {
	m.kill()
	if m.simulation.isChosen(50) {
		m.syncedLog = m.log
	}
	m.log, m.witness = m.syncedLog, nil
}

func (m *machine) copyDirectory() directoryImage {
	image := m.directoryImage
	image.log, image.store = image.syncedLog, image.flushedStore
	return image
}

func (m *machine) replaceDirectory(image directoryImage) {
	m.kill()
	m.simulation.newLogger(m.name).Info("data directory is replaced", "entry_count", len(image.log.entries))
	m.directoryImage, m.hasLostData = image, true
	m.simulation.statistics.diskFaults++
}

func (m *machine) wipeDirectory() { m.replaceDirectory(directoryImage{}) }

// corruptDirectory has the effect of quarantining the log and the store.
func (m *machine) corruptDirectory() { m.replaceDirectory(directoryImage{identity: m.identity}) }

// propose starts a write of a unique request. It returns nil if the member does not serve or refuses it.
func (m *machine) propose(sizeBytes int) *Proposal {
	s := m.simulation
	s.requestCount++
	proposal := &Proposal{Data: fmt.Appendf(nil, "%-*d", sizeBytes, s.requestCount), Signal: make(chan struct{})}
	if !m.isServing() || m.isPaused || m.getCore().Propose(proposal) != nil {
		return nil
	}
	m.process.flush()
	return proposal
}

// startRead starts a linearizable read. It returns nil if the member does not serve.
func (m *machine) startRead() *clientRead {
	if !m.isServing() || m.isPaused {
		return nil
	}
	read := &clientRead{batch: m.getCore().RequestRead(), minimumIndex: m.simulation.observedIndex}
	m.process.reads = append(m.process.reads, read)
	m.process.flush()
	return read
}

// commitWrites repeats a write until count of them have succeeded.
func (m *machine) commitWrites(count, sizeBytes int) {
	for range count {
		var proposal *Proposal
		m.simulation.waitUntil(m.name+" has committed a write", func() bool {
			if proposal == nil || proposal.Err != nil {
				proposal = m.propose(sizeBytes)
			}
			return proposal != nil && proposal.Result != nil
		})
	}
}

// healAndVerify ends all faults, and then requires every member to write and read.
func (s *simulation) healAndVerify() {
	s.router, s.faultPercent = deliverAll, 0
	s.releaseHeld()
	for _, m := range s.machines {
		m.isPaused, m.isDiskStalled, m.syncTime, m.crashCountdown = false, false, 0, 0
		m.applyTime, m.linkDelay, m.isThrottled = 0, 0, false
	}
	isMember := func(m *machine) bool { return !s.cluster.IsRemoved(m.id) && !m.isRemoved }
	var nextStartTime int64
	s.waitUntil("every member serves", func() bool {
		if s.now >= nextStartTime {
			nextStartTime = s.now + electionTime
			s.startAll()
		}
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return isMember(m) && !m.isServing() })
	})
	// Membership changes that were requested earlier complete or expire.
	s.runFor(8 * electionTime)
	for _, m := range s.machines {
		m.start()
	}
	for _, m := range s.machines {
		if !isMember(m) {
			continue
		}
		m.commitWrites(1, 10)
		read := m.startRead()
		s.waitUntil(m.name+" has completed a read", func() bool { return read.isDone })
		s.check(read.batch.Err == nil, "%s: %v", m.name, read.batch.Err)
	}
}
