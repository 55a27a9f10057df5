package protocol

import (
	"flag"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var faultScheduleCount = flag.Uint64("fault-schedules", 24, "number of schedules of overlapping faults")

const (
	maxFaultCount = 3
	// writeInterval is the mean time between two writes of the workload.
	writeInterval = 100 * millisecondTime
	// resumeTimeout and normalLatencyTimeout count from the last fault.
	resumeTimeout        = 3 * secondTime
	normalLatencyTimeout = 10 * secondTime
	// normalLatency is below the delay of every slow disk, slow link and throttled process that is drawn.
	normalLatency = 100 * millisecondTime
)

// faultSchedule injects faults that last until the schedule ends.
type faultSchedule struct {
	*simulation
	descriptions []string
	// isFaulty holds the machines with a fault, and hasFaultyLink both orders of each pair of machines with one between them.
	isFaulty      map[*machine]bool
	hasFaultyLink map[[2]*machine]bool
	hasEnded      bool
	// resumeTime is the time from the last fault until a later write has succeeded. It is zero without a healthy majority.
	resumeTime int64
}

func (f *faultSchedule) runSchedule() {
	f.electionTicks, f.keepsConnections = defaultElectionTicks, true
	// With the small limits of the other schedules, a backlog of a few writes would take seconds to drain.
	f.limits, f.retention = NewLimits(1<<20), NewUnlimitedRetentionPolicy()
	f.startWithLeader(f.machines[0])
	f.startWorkload()
	for range 1 + f.random.IntN(maxFaultCount) {
		if f.isChosen(70) {
			f.runFor(f.random.Int64N(3 * secondTime))
		}
		f.injectFault()
	}
	if len(f.listHealthyMembers()) > 0 {
		f.checkProgress()
	} else {
		f.runFor(normalLatencyTimeout)
	}
	f.hasEnded = true
	for _, m := range f.machines {
		if m.getCore() != nil {
			m.getCore().SetDiskSpace(DiskSpaceAvailable)
		}
	}
	f.healAndVerify()
	f.check(f.resumeTime <= resumeTimeout, "writes have resumed %d ms after %q, expected at most 3 s", f.resumeTime/millisecondTime, f.descriptions)
}

func (f *faultSchedule) startWorkload() {
	if !f.hasEnded {
		f.machines[f.random.IntN(len(f.machines))].propose(largeRequestBytes)
		f.machines[f.random.IntN(len(f.machines))].startRead()
		f.schedule(f.random.Int64N(2*writeInterval), f.startWorkload)
	}
}

func (f *faultSchedule) injectFault() {
	m := f.machines[f.random.IntN(len(f.machines))]
	if leader := f.findLeader(); leader != nil && f.isChosen(50) {
		m = leader
	}
	var description string
	if m.getCore() == nil || f.isChosen(40) {
		description = f.injectLinkFault(m)
	} else {
		description = f.injectMachineFault(m)
	}
	f.descriptions = append(f.descriptions, fmt.Sprintf("time %d: %s: %s", f.now, m.name, description))
}

// injectLinkFault affects one or both directions between m and some of its peers.
func (f *faultSchedule) injectLinkFault(m *machine) (description string) {
	peers := slices.DeleteFunc(slices.Clone(f.machines), func(peer *machine) bool { return peer == m })
	f.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:1+f.random.IntN(len(peers))]
	direction := []string{"to", "from", "to and from"}[f.random.IntN(3)]
	description = direction
	for _, peer := range peers {
		f.hasFaultyLink[[2]*machine{m, peer}], f.hasFaultyLink[[2]*machine{peer, m}] = true, true
		description += " " + peer.name
	}
	matches := func(from, to *machine) bool {
		return (direction != "from" && from == m && slices.Contains(peers, to)) || (direction != "to" && to == m && slices.Contains(peers, from))
	}
	if f.isChosen(50) {
		f.dropLargeMessages(matches)
		return "loses large messages " + description
	}
	f.routeIf(routeDrop, func(from, to *machine, _ Message) bool { return matches(from, to) })
	return "loses all messages " + description
}

func (f *faultSchedule) injectMachineFault(m *machine) (description string) {
	// The delays are 200 ms to 3.2 s.
	delay, wasFaulty := int64(200*millisecondTime)<<f.random.IntN(5), f.isFaulty[m]
	f.isFaulty[m] = true
	switch f.random.IntN(10) {
	case 0, 1:
		m.isDiskStalled = true
		return "hung disk"
	case 2:
		m.syncTime = delay
		return fmt.Sprint("disk delay ", delay)
	case 3:
		m.setDiskSpace(DiskSpaceExhausted)
		return "full disk"
	case 4:
		// Such a member still stores entries, so it counts toward a healthy majority.
		f.isFaulty[m] = wasFaulty
		m.setDiskSpace(DiskSpaceLow)
		return "nearly full disk"
	case 5:
		m.linkDelay = delay / 2
		return fmt.Sprint("link delay ", m.linkDelay)
	case 6:
		m.isPaused = true
		return "pause"
	case 7:
		m.throttleProcess()
		return "throttled"
	case 8:
		m.cutPower()
		return "power loss"
	default:
		m.cutPower()
		f.schedule(delay, m.start)
		return "reboot"
	}
}

// listHealthyMembers returns the members of every majority that has no fault in its machines or between them.
func (f *faultSchedule) listHealthyMembers() (members []*machine) {
	for subset := range uint(1) << len(f.machines) {
		isHealthy := bits.OnesCount(subset) > len(f.machines)/2
		for i, m := range f.machines {
			for j, peer := range f.machines {
				if subset>>i&(subset>>j)&1 == 1 && (f.isFaulty[m] || f.hasFaultyLink[[2]*machine{m, peer}]) {
					isHealthy = false
				}
			}
		}
		for i, m := range f.machines {
			if isHealthy && subset>>i&1 == 1 && !slices.Contains(members, m) {
				members = append(members, m)
			}
		}
	}
	return members
}

func (f *faultSchedule) checkProgress() {
	faultTime := f.now
	f.check(f.writeThroughHealthyMembers(normalLatencyTimeout), "no write has succeeded within 10 s of %q", f.descriptions)
	f.resumeTime = f.now - faultTime
	f.runFor(faultTime + normalLatencyTimeout - f.now)
	const sampleCount = 8
	var normalCount int
	electionCount := f.statistics.elections
	for range sampleCount {
		if f.writeThroughHealthyMembers(normalLatency) {
			normalCount++
		}
		f.runFor(f.random.Int64N(2 * writeInterval))
	}
	// One transfer, to a voter with more disk space or better links, may delay two samples.
	f.check(normalCount >= sampleCount-2 && f.statistics.elections <= electionCount+1,
		"%d of %d writes have normal latency 10 s after %q", normalCount, sampleCount, f.descriptions)
}

// writeThroughHealthyMembers offers a write to each of them, and reports whether one has succeeded within timeout.
func (f *faultSchedule) writeThroughHealthyMembers(timeout int64) bool {
	var proposals []*Proposal
	for _, m := range f.listHealthyMembers() {
		proposals = append(proposals, m.propose(largeRequestBytes))
	}
	return f.runUntil(timeout, func() bool {
		return slices.ContainsFunc(proposals, func(proposal *Proposal) bool { return proposal != nil && proposal.Result != nil })
	})
}

// TestOverlappingFaults repeats one failure with -args -first-seed=N -fault-schedules=1 -trace-schedule.
func TestOverlappingFaults(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var resumeMilliseconds []int64
	for offset := range *faultScheduleCount {
		group.Go(func() error {
			seed := *firstSeed + offset
			f := &faultSchedule{isFaulty: map[*machine]bool{}, hasFaultyLink: map[[2]*machine]bool{}}
			_, err := simulate(seed, []int{5, 3, 5}[seed%3], ruleNone, func(s *simulation) {
				f.simulation = s
				f.runSchedule()
			})
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if f.resumeTime > 0 {
				resumeMilliseconds = append(resumeMilliseconds, f.resumeTime/millisecondTime)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	if count := len(resumeMilliseconds); *faultScheduleCount >= 24 {
		require.Greater(t, count, int(*faultScheduleCount/2), "most schedules must leave a healthy majority")
		slices.Sort(resumeMilliseconds)
		t.Logf("writes resumed in %d of %d schedules: median %d ms, p99 %d ms, maximum %d ms",
			count, *faultScheduleCount, resumeMilliseconds[count/2], resumeMilliseconds[count*99/100], resumeMilliseconds[count-1])
	}
}
