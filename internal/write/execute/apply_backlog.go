package execute

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
)

const (
	// A member exchanges its delay with the leader in each exchangeInterval, while its apply works for minBusyFraction of the time, or another is behind.
	exchangeInterval = 25 * time.Millisecond
	idleInterval     = 100 * time.Millisecond
	minBusyFraction  = 0.05
	// reportLifetime is how long the leader uses a report, and how long a member waits for its answer.
	reportLifetime = 500 * time.Millisecond
	// From abandonmentDelay on, and until it is below maxApplyDelay again, a member's delay slows the others only as part of a majority.
	abandonmentDelay = time.Second
	reportSizeBytes  = 17
	answerSizeBytes  = 16
)

// BacklogNode is the part of consensus.Node that a BacklogMonitor uses.
type BacklogNode interface {
	GetApplyLoad() consensus.ApplyLoad
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	GetMembers() []consensus.Member
	HandleLeaderCalls(handler consensus.LeaderCallHandler)
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// applyBacklog holds the times that members need to apply the committed log.
type applyBacklog struct {
	ownDelay time.Duration
	// A majority of the voters is within majorityDelay, and all that keep up are within slowestDelay. Both are zero unless hasAnswer.
	majorityDelay, slowestDelay time.Duration
	hasAnswer                   bool
	// busyFraction is the part of the time in which this member's apply has recently worked.
	busyFraction float64
}

// BacklogMonitor tells each member how far the apply of the others is behind. A member that heeded only its own
// would write at its own speed, and leave all slower ones behind without a limit. A nil monitor reports no backlog.
type BacklogMonitor struct {
	node BacklogNode
	// latest is from the last exchange.
	latest atomic.Pointer[applyBacklog]

	// mutex protects reports, which only a leader receives.
	mutex   sync.Mutex
	reports map[consensus.NodeID]delayReport
}

type delayReport struct {
	delay       time.Duration
	isAbandoned bool
	arrivalTime time.Time
}

// NewBacklogMonitor returns a monitor that answers the leader calls of node. The caller must call Run.
func NewBacklogMonitor(node BacklogNode) *BacklogMonitor {
	m := &BacklogMonitor{node: node, reports: map[consensus.NodeID]delayReport{}}
	m.latest.Store(&applyBacklog{})
	node.HandleLeaderCalls(m.answerReport)
	return m
}

func (m *BacklogMonitor) getBacklog() applyBacklog {
	if m == nil {
		return applyBacklog{}
	}
	backlog := *m.latest.Load()
	backlog.ownDelay = m.node.GetApplyLoad().Delay
	return backlog
}

// getLag returns this member's delay if that is at least twice that of a majority, and otherwise zero.
func (m *BacklogMonitor) getLag() time.Duration {
	if m == nil {
		return 0
	}
	if latest := m.latest.Load(); latest.hasAnswer && latest.ownDelay >= 2*latest.majorityDelay {
		return latest.ownDelay
	}
	return 0
}

// Run reports this member's delay until ctx ends.
func (m *BacklogMonitor) Run(ctx context.Context) {
	previous, previousTime, isAbandoned := m.node.GetApplyLoad(), time.Now(), false
	for interval := idleInterval; wait.SleepFor(ctx, interval) == nil; {
		load, now := m.node.GetApplyLoad(), time.Now()
		busyFraction := min(float64(load.BusyTime-previous.BusyTime)/float64(now.Sub(previousTime)), 1)
		latest := m.latest.Load()
		backlog := applyBacklog{ownDelay: load.Delay, busyFraction: (latest.busyFraction + busyFraction) / 2}
		previous, previousTime, interval = load, now, idleInterval
		isAbandoned = load.Delay >= abandonmentDelay || isAbandoned && load.Delay >= maxApplyDelay
		if backlog.busyFraction >= minBusyFraction || max(latest.majorityDelay, latest.slowestDelay) >= referenceApplyDelay {
			interval = exchangeInterval
			backlog.majorityDelay, backlog.slowestDelay, backlog.hasAnswer = m.exchangeDelays(ctx, load.Delay, isAbandoned)
		}
		m.latest.Store(&backlog)
	}
}

// exchangeDelays has no answer without a leader, or from one of release 0.5.0.
func (m *BacklogMonitor) exchangeDelays(ctx context.Context, delay time.Duration, isAbandoned bool) (majorityDelay, slowestDelay time.Duration, hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, reportLifetime)
	defer cancel()
	_, id, _ := m.node.GetHeader()
	request := append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(id)), uint64(delay)), 0)
	if isAbandoned {
		request[reportSizeBytes-1] = 1
	}
	answer, err := m.node.CallLeader(ctx, request)
	if err != nil || len(answer) < answerSizeBytes {
		return 0, 0, false
	}
	return time.Duration(binary.LittleEndian.Uint64(answer)), time.Duration(binary.LittleEndian.Uint64(answer[8:])), true
}

// answerReport counts a voter without a recent report as one without a delay.
func (m *BacklogMonitor) answerReport(_ context.Context, request []byte) ([]byte, error) {
	if len(request) < reportSizeBytes {
		return nil, fmt.Errorf("a report of the apply delay has %d bytes, expected %d", len(request), reportSizeBytes)
	}
	members, now := m.node.GetMembers(), time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.reports, func(_ consensus.NodeID, report delayReport) bool { return now.Sub(report.arrivalTime) > reportLifetime })
	m.reports[consensus.NodeID(binary.LittleEndian.Uint64(request))] = delayReport{
		delay: time.Duration(binary.LittleEndian.Uint64(request[8:])), isAbandoned: request[reportSizeBytes-1] != 0, arrivalTime: now,
	}
	var delays []time.Duration
	var majorityDelay, slowestDelay time.Duration
	for _, member := range members {
		if report := m.reports[member.ID]; !member.IsLearner {
			if delays = append(delays, report.delay); !report.isAbandoned {
				slowestDelay = max(slowestDelay, report.delay)
			}
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		majorityDelay = delays[len(delays)/2]
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(majorityDelay)), uint64(slowestDelay)), nil
}
