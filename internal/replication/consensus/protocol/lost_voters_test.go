package protocol

import (
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// declaration is a cluster whose voters, without lost, are a majority only with demoted.
type declaration struct {
	*simulation
	demoted *machine
	lost    []*machine
	// holders are the other voters, and images their directories from before the declaration.
	holders []*machine
	images  []directoryImage
	// earlierProposal was appended after the lost voters had stopped.
	earlierProposal *Proposal
}

// startDeclaration returns once the first of the holders has accepted the declaration.
func startDeclaration(s *simulation, m []*machine) *declaration {
	return startDeclarationWith(s, m, len(m)/2, 1)
}

// startDeclarationWith divides m into holders, demoted voters and lost voters.
func startDeclarationWith(s *simulation, m []*machine, holderCount, demotedCount int) *declaration {
	s.keepsRecords = true
	demoted := m[holderCount:][:demotedCount]
	d := &declaration{simulation: s, holders: m[:holderCount], demoted: demoted[0], lost: m[holderCount+demotedCount:]}
	s.killAndWaitForDemotion(demoted...)
	m[0].commitWrites(10, 10)
	s.runFor(electionTime)
	applyToAll((*machine).kill, d.lost...)
	for _, holder := range d.holders {
		d.images = append(d.images, holder.copyDirectory())
	}
	d.earlierProposal = m[0].propose(10)
	s.runFor(3 * electionTime)
	applyToAll((*machine).start, demoted...)
	var lostIDs []NodeID
	for _, lost := range d.lost {
		lostIDs = append(lostIDs, lost.id)
		m[0].getCore().HandleDisconnected(lost.id)
	}
	s.check(m[0].getCore().DeclareLost(lostIDs) == nil, "the declaration is refused")
	return d
}

func (d *declaration) hasLostMember() bool {
	return slices.ContainsFunc(d.lost, func(m *machine) bool { return !d.cluster.IsRemoved(m.id) })
}

// runDeclarationUntil offers requests to the remaining voters, none of which may succeed before the removals.
func (d *declaration) runDeclarationUntil(duration int64, condition func() bool) bool {
	before, nextRequestTime := d.statistics, d.now
	return d.runUntil(duration, func() bool {
		isAnswered := d.statistics.writes != before.writes || d.statistics.reads != before.reads
		d.check(!isAnswered || !d.hasLostMember(), "a request has succeeded through the demoted voter before the removals")
		if d.now >= nextRequestTime {
			nextRequestTime = d.now + tickTime/4
			d.holders[0].propose(10)
			d.demoted.startRead()
		}
		return condition()
	})
}

// returnLostVoters replaces the directories of the holders, and lets the lost voters reach only them.
func (d *declaration) returnLostVoters(replaceDirectory func(*machine, directoryImage)) {
	group := slices.Concat(d.holders, d.lost)
	d.connectOnly(group...)
	for i, holder := range d.holders {
		replaceDirectory(holder, d.images[i])
	}
	applyToAll((*machine).start, group...)
	d.runWithRequests(10*electionTime, group...)
}

func abandonDeclaration(s *simulation, m []*machine) {
	d := startDeclaration(s, m)
	s.waitUntil("the declaring member leads", m[0].isLeader)
	m[0].getCore().WithdrawLostVoters()
	s.check(d.runDeclarationUntil(10*electionTime, func() bool { return !d.hasLostMember() }), "the lost voters are not removed")
	s.check(d.earlierProposal.Err != nil, "a write of an earlier term has succeeded through the demoted voter")
}

func crashBeforeRemoval(s *simulation, m []*machine) {
	d := startDeclaration(s, m)
	s.waitUntil("the barrier is applied", func() bool { return m[0].isLeader() && m[0].getCore().known.Term == m[0].getCore().term })
	s.check(d.hasLostMember(), "the lost voter is already removed")
	d.returnLostVoters((*machine).replaceDirectory)
}

// rollBackBeforeBarrierCommits ends with a power failure, after which the demoted voter's log has the highest term.
func rollBackBeforeBarrierCommits(s *simulation, m []*machine) {
	d := startDeclaration(s, m)
	s.waitUntil("the demoted voter has the barrier", func() bool { return m[0].isLeader() && d.demoted.GetLastIndex() == m[0].getCore().lastEntry.Index })
	d.returnLostVoters((*machine).replaceDirectory)
	m[0].commitWrites(1, 10)
	applyToAll((*machine).cutPower, m...)
	s.router = deliverAll
	d.demoted.start()
	s.routeIf(routeDrop, func(from, to *machine, message Message) bool {
		return from != d.demoted && to != d.demoted && hasKind(message, kindPollRequest)
	})
	s.startAll()
	s.runFor(5 * electionTime)
}

func returnAfterDeclaration(replaceDirectory func(*machine, directoryImage)) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		d := startDeclaration(s, m)
		s.waitUntil("the lost voter is removed", func() bool { return !d.hasLostMember() })
		m[0].getCore().WithdrawLostVoters()
		m[0].commitWrites(3, 10)
		d.returnLostVoters(replaceDirectory)
	}
}

// declareLostBesideFullDisk starts the declared voter after the declaration has ended.
func declareLostBesideFullDisk(s *simulation, m []*machine) {
	full, declared := m[1], m[len(m)/2+1:]
	full.setDiskSpace(DiskSpaceExhausted)
	m[0].commitWrites(5, 10)
	applyToAll((*machine).kill, declared...)
	m[0].cutPower()
	m[0].start()
	s.runFor(3 * electionTime)
	var lostIDs []NodeID
	for _, lost := range declared {
		lostIDs = append(lostIDs, lost.id)
	}
	s.check(m[0].getCore().DeclareLost(lostIDs) == nil, "the declaration is refused")
	s.runFor(10 * electionTime)
	reason := m[0].getCore().getWaitingReason()
	m[0].getCore().WithdrawLostVoters()
	applyToAll((*machine).start, declared...)
	m[0].commitWrites(5, 10)
	s.check(len(s.cluster.GetVoterIDs()) == len(m), "a declared voter was removed beside a full disk")
	s.check(strings.Contains(reason, "free space on "+s.cluster.DescribeMember(full.id)), "the waiting reason is %q", reason)
	full.setDiskSpace(DiskSpaceAvailable)
}

// fillDiskDuringDeclaration exhausts a remaining voter's disk between the election and its barrier.
func fillDiskDuringDeclaration(s *simulation, m []*machine) {
	full, declared := m[1], m[2]
	m[0].commitWrites(5, 10)
	s.runFor(electionTime)
	declared.kill()
	m[0].cutPower()
	m[0].start()
	s.runFor(3 * electionTime)
	s.check(m[0].getCore().DeclareLost([]NodeID{declared.id}) == nil, "the declaration is refused")
	s.waitUntil("the declaring member leads", m[0].isLeader)
	full.setDiskSpace(DiskSpaceExhausted)
	m[0].getCore().WithdrawLostVoters()
	declared.start()
	m[0].commitWrites(5, 10)
	s.check(s.cluster.IsVoter(declared.id), "the declared voter was removed beside a full disk")
	full.setDiskSpace(DiskSpaceAvailable)
}

// runDeclarationSchedule interrupts a declaration that needs the demoted voter at a random time. The lost voters then return to old or empty directories.
func runDeclarationSchedule(s *simulation) (isRemoved bool) {
	s.demotionTicks = electionTicks
	s.startWithLeader(s.machines[0])
	holderCount, demotedCount := len(s.machines)/2, 1
	if holderCount == 2 && s.isChosen(50) {
		holderCount, demotedCount = 1+s.random.IntN(2), 2
	}
	d := startDeclarationWith(s, s.machines, holderCount, demotedCount)
	s.faultPercent = []int{0, 0, 1, 3}[s.random.IntN(4)]
	leader, historyLength := d.holders[0], len(s.history)
	d.runDeclarationUntil(3*electionTime, leader.isLeader)
	leader.getCore().WithdrawLostVoters()
	term := leader.getCore().term
	d.runDeclarationUntil(s.random.Int64N(tickTime<<s.random.IntN(6)), func() bool { return false })
	isRemoved = !d.hasLostMember()
	if leader.recordedBarrier.Term != term {
		// Only the leader has applied later entries, and it has answered no client from them. They end with its directory.
		s.history = s.history[:historyLength]
		delete(s.indexByRequest, string(d.earlierProposal.Data))
	}
	d.returnLostVoters([]func(*machine, directoryImage){(*machine).replaceDirectory, wipeFounderDisk}[s.random.IntN(2)])
	// Two damaged directories are a majority of the voters that remain of five, which then wait for an operator.
	if len(d.holders) == 1 || leader.recordedBarrier.Term != term {
		s.healAndVerify()
	}
	return isRemoved
}

// TestDeclarationSchedules has the flags of TestRandomSchedules.
func TestDeclarationSchedules(t *testing.T) {
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var removalCount atomic.Uint64
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			_, err := simulate(seed, 3+2*int(seed%2), safetyRule(*omittedRule), func(s *simulation) {
				if runDeclarationSchedule(s) {
					removalCount.Add(1)
				}
			})
			if err != nil {
				t.Error(err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d of %d declarations were interrupted after their removals", removalCount.Load(), *scheduleCount)
}
