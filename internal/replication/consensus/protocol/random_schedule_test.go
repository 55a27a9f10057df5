package protocol

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus/membership"
)

var (
	scheduleCount = flag.Uint64("schedules", 40, "number of random schedules")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first random schedule")
	omittedRule   = flag.Int("omitted-rule", 0, "number of a safety rule to omit, to measure how often random schedules catch it")
	isTracing     = flag.Bool("trace-schedule", false, "print the members' logs")
)

// faultInjector draws faults within the fault model: members that have lost
// data are a minority of every configuration that the schedule can reach.
type faultInjector struct {
	*simulation
	copies            map[*machine][]directoryImage
	maxLostCount      int
	changesMembership bool
	requestedRemovals map[NodeID]bool
	addCount          int
}

func runRandomSchedule(s *simulation) {
	founderCount := len(s.initial.Members)
	f := &faultInjector{
		simulation: s, copies: map[*machine][]directoryImage{}, requestedRemovals: map[NodeID]bool{},
		maxLostCount: (founderCount - 1) / 2, changesMembership: s.isChosen(50),
	}
	if founderCount == 2 && !f.changesMembership {
		f.maxLostCount = 1
	}
	s.retention = RetentionPolicy{LimitBytes: 800 << s.random.IntN(4), MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 1000 << s.random.IntN(6)}
	s.faultPercent = []int{0, 1, 3, 8}[s.random.IntN(4)]
	s.drawDistances()
	s.startAll()
	for range 60 {
		f.injectFault()
		for range s.random.IntN(8) {
			f.issueRequests()
			s.runFor(s.random.Int64N(electionTime / 2))
		}
	}
	s.healAndVerify()
}

// drawDistances gives half of the schedules long links, on which rounds overlap and followers confirm their own reads.
func (s *simulation) drawDistances() {
	if s.isChosen(50) {
		applyToAll(func(m *machine) { m.distance = s.random.Int64N(2 * longDistance) }, s.machines...)
	}
}

func (s *simulation) startAll() {
	for _, m := range s.machines {
		m.start()
	}
}

func (f *faultInjector) pickMachine() *machine {
	if leader := f.findLeader(); leader != nil && f.isChosen(25) {
		return leader
	}
	return f.machines[f.random.IntN(len(f.machines))]
}

func (s *simulation) findLeader() (leader *machine) {
	for _, m := range s.machines {
		if m.isLeader() && (leader == nil || m.getCore().term > leader.getCore().term) {
			leader = m
		}
	}
	return leader
}

func (f *faultInjector) issueRequests() {
	for range f.random.IntN(6) {
		m := f.pickMachine()
		if proposal := m.propose(10 << f.random.IntN(6)); proposal != nil && !isClosed(proposal.Signal) && f.isChosen(5) {
			data := string(proposal.Data)
			if err := m.getCore().AbandonProposal(proposal); !proposal.isSent {
				f.check(err != nil, "an abandoned proposal has no error")
				f.indexByRequest[data] = 0
			}
		}
		f.pickMachine().startRead()
		if m.distance > 0 {
			f.runFor(f.random.Int64N(longRoundTrip / 2))
		}
	}
}

func (f *faultInjector) injectFault() {
	m := f.pickMachine()
	switch f.random.IntN(23) {
	case 0:
		m.kill()
		for _, peer := range f.machines {
			if core := peer.getCore(); core != nil && peer != m {
				peer.process.schedule(f.drawDelay(), func() { core.HandleDisconnected(m.id) })
			}
		}
	case 1:
		m.cutPower()
		m.start()
	case 2:
		for _, target := range f.machines {
			if f.isChosen(70) {
				target.cutPower()
			}
		}
		f.startAll()
	case 3:
		m.crashCountdown = 1 + f.random.IntN(12)
	case 4:
		m.isPaused = m.process != nil
	case 5:
		m.isDiskStalled = true
	case 6, 7:
		f.partitionRandomly()
	case 8, 9:
		f.copies[m] = append(f.copies[m], m.copyDirectory())
	case 10, 11, 12:
		f.loseData(m)
	case 13, 14:
		f.changeMembership(m)
	case 15:
		if leader := f.findLeader(); leader != nil && !leader.isPaused {
			_, _ = leader.getCore().TransferLeadership(m.id) // A refusal is a valid outcome.
			leader.process.flush()
		}
	case 16:
		for _, slow := range f.machines {
			slow.syncTime = f.random.Int64N(electionTime)
		}
	case 17:
		f.resetConnections(m)
	case 18:
		m.linkDelay = f.random.Int64N(2 * electionTime)
		f.schedule(10*electionTime, func() { m.linkDelay = 0 })
	default:
		f.endFaults()
	}
}

func (f *faultInjector) endFaults() {
	f.router = deliverAll
	f.releaseHeld()
	for _, m := range f.machines {
		m.isPaused, m.isDiskStalled, m.syncTime = false, false, 0
	}
	f.startAll()
}

// resetConnections reports a failure and a reconnection to both ends of each connection of m.
func (f *faultInjector) resetConnections(m *machine) {
	for _, peer := range f.machines {
		for _, ends := range [][2]*machine{{m, peer}, {peer, m}} {
			if core, remoteID := ends[0].getCore(), ends[1].id; core != nil && peer != m {
				ends[0].process.schedule(f.drawDelay(), func() { core.HandleDisconnected(remoteID) })
				ends[0].process.schedule(f.drawDelay(), func() { core.HandleConnected(remoteID) })
			}
		}
	}
}

// partitionRandomly cuts the machines in two, or cuts single directions. It either drops or delays.
func (f *faultInjector) partitionRandomly() {
	sides, chosenRoute, isAsymmetric := f.random.Uint64(), []route{routeDrop, routeHold}[f.random.IntN(2)], f.isChosen(40)
	edges := f.random.Uint64() & f.random.Uint64()
	f.router = func(from, to *machine, _ Message) route {
		if (isAsymmetric && edges>>((from.id*7+to.id)%61)&1 == 1) || (!isAsymmetric && sides>>(from.id%61)&1 != sides>>(to.id%61)&1) {
			return chosenRoute
		}
		return routeDeliver
	}
}

func (f *faultInjector) loseData(m *machine) {
	lostCount := 1
	for _, other := range f.machines {
		if other != m && other.hasLostData {
			lostCount++
		}
	}
	if lostCount > f.maxLostCount || m.isRemoved {
		return
	}
	switch copies := f.copies[m]; {
	case len(copies) > 0 && f.isChosen(70):
		m.replaceDirectory(copies[f.random.IntN(len(copies))])
	case f.isChosen(50):
		m.corruptDirectory()
	default:
		m.wipeDirectory()
	}
	if f.isChosen(40) {
		m.cutPower()
	}
	m.start()
}

func (f *faultInjector) changeMembership(through *machine) {
	if !f.changesMembership || !through.isServing() || through.isPaused {
		return
	}
	subject := f.pickMachine()
	change := membership.Change{Kind: membership.ChangePromote, Member: membership.Member{ID: subject.id}}
	var remainingVoterCount int
	for _, id := range f.cluster.GetVoterIDs() {
		if id != subject.id && !f.requestedRemovals[id] {
			remainingVoterCount++
		}
	}
	switch {
	case f.isChosen(40) && f.addCount < 4:
		f.addCount++
		change = newAddChange(f.addCount, f.isChosen(40))
	case f.isChosen(70) && remainingVoterCount > 2*f.maxLostCount:
		change.Kind, f.requestedRemovals[subject.id] = membership.ChangeRemove, true
	}
	through.getCore().RequestChange(change)
	through.process.flush()
}

func newAddChange(number int, isLearner bool) membership.Change {
	peerURLs := []string{fmt.Sprintf("http://added%d.invalid:1", number)}
	return membership.Change{Kind: membership.ChangeAdd, Member: membership.Member{PeerURLs: peerURLs, IsLearner: isLearner}}
}

func simulateRandomSchedule(seed uint64) (*simulation, error) {
	return simulate(seed, []int{3, 5, 1, 3, 2, 5, 4}[seed%7], safetyRule(*omittedRule), runRandomSchedule)
}

// TestRandomSchedules repeats one failure with -args -first-seed=N -schedules=1 -trace-schedule.
func TestRandomSchedules(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var total statistics
	for offset := range *scheduleCount {
		group.Go(func() error {
			s, err := simulateRandomSchedule(*firstSeed + offset)
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			added := s.statistics
			total = statistics{
				total.writes + added.writes, total.reads + added.reads, total.snapshots + added.snapshots, total.readAheads + added.readAheads,
				total.crashes + added.crashes, total.diskFaults + added.diskFaults, total.changes + added.changes, total.elections + added.elections,
				total.relays + added.relays, total.grants + added.grants,
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d schedules: %+v", *scheduleCount, total)
	if *scheduleCount >= 40 {
		require.Positive(t, min(total.writes, total.reads, total.snapshots, total.readAheads, total.crashes, total.diskFaults, total.changes, total.relays, total.grants))
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(3) {
		first, err := simulateRandomSchedule(seed)
		require.NoError(t, err)
		second, err := simulateRandomSchedule(seed)
		require.NoError(t, err)
		require.Equal(t, first.eventCount, second.eventCount)
		require.Equal(t, first.history, second.history)
	}
}
