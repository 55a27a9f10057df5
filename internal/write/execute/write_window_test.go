package execute

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

// A simulated write has 100 Puts. A member with a speed of 1 applies simulatedWritesPerSecond of them.
const (
	simulatedCostBytes       = 100 * operationCostBytes
	simulatedWritesPerSecond = 1000
)

// simulatedCluster commits each write after commitLatency. It runs the real gates and monitors.
type simulatedCluster struct {
	commitLatency time.Duration
	members       []*simulatedMember
	tasks         sync.WaitGroup
}

type simulatedMember struct {
	cluster     *simulatedCluster
	id          consensus.NodeID
	applyTime   time.Duration
	gate        *admission.Gate
	monitor     *BacklogMonitor
	handleCalls consensus.LeaderCallHandler

	mutex sync.Mutex
	// The committed log takes totalWork, and is applied at idleTime.
	totalWork time.Duration
	idleTime  time.Time
}

func (m *simulatedMember) GetApplyLoad() consensus.ApplyLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := max(time.Until(m.idleTime), 0)
	return consensus.ApplyLoad{Delay: delay, BusyTime: m.totalWork - delay}
}

func (m *simulatedMember) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, m.id, 1 }

func (m *simulatedMember) GetMembers() (members []consensus.Member) {
	for _, member := range m.cluster.members {
		members = append(members, consensus.Member{ID: member.id})
	}
	return members
}

func (m *simulatedMember) HandleLeaderCalls(handler consensus.LeaderCallHandler) {
	m.handleCalls = handler
}

func (m *simulatedMember) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	time.Sleep(m.cluster.commitLatency / 4)
	defer time.Sleep(m.cluster.commitLatency / 4)
	return m.cluster.members[0].handleCalls(ctx, request)
}

func (m *simulatedMember) commitWrite() (applyDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	applyDelay = max(time.Until(m.idleTime), 0) + m.applyTime
	m.totalWork, m.idleTime = m.totalWork+m.applyTime, time.Now().Add(applyDelay)
	return applyDelay
}

var errLate = errors.New("the write has missed its deadline")

func (m *simulatedMember) executeWrite(client budget.ClientID, timeout time.Duration) error {
	call := &admission.Call{Client: client, Cost: simulatedCostBytes, Deadline: time.Now().Add(timeout)}
	if err := m.gate.Wait(context.Background(), call); err != nil {
		return err
	}
	time.Sleep(m.cluster.commitLatency)
	var ownDelay time.Duration
	for _, member := range m.cluster.members {
		if delay := member.commitWrite(); member == m {
			ownDelay = delay
		}
	}
	if time.Sleep(ownDelay); time.Now().After(call.Deadline) {
		m.gate.Finish(call, admission.Late)
		return errLate
	}
	finishAppliedWrite(m.gate, call, m.monitor.getBacklog())
	return nil
}

func simulateCluster(t *testing.T, commitLatency time.Duration, speeds []float64, run func(t *testing.T, cluster *simulatedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &simulatedCluster{commitLatency: commitLatency}
		for index, speed := range speeds {
			member := &simulatedMember{cluster: cluster, id: consensus.NodeID(index + 1), applyTime: time.Duration(float64(time.Second) / simulatedWritesPerSecond / speed)}
			member.monitor = NewBacklogMonitor(member)
			member.gate = newWriteGate(member.monitor, 0)
			cluster.members = append(cluster.members, member)
		}
		ctx, cancel := context.WithCancel(t.Context())
		for _, member := range cluster.members {
			cluster.tasks.Go(func() { member.monitor.Run(ctx) })
		}
		defer cluster.tasks.Wait()
		defer cancel()
		run(t, cluster)
	})
}

// offerWrites sends loadFactor times simulatedWritesPerSecond for 6 s. It returns the successful fraction
// of simulatedWritesPerSecond, and the longest latency, of the second half.
func offerWrites(members []*simulatedMember, client budget.ClientID, loadFactor float64, timeout time.Duration) (successFactor float64, maxLatency time.Duration) {
	writeCount := int(6 * loadFactor * simulatedWritesPerSecond)
	latencies := make([]time.Duration, writeCount)
	var successCount atomic.Int64
	var writes sync.WaitGroup
	for index := range writeCount {
		writes.Go(func() {
			if startTime := time.Now(); members[index%len(members)].executeWrite(client, timeout) == nil && index >= writeCount/2 {
				successCount.Add(1)
				latencies[index] = time.Since(startTime)
			}
		})
		time.Sleep(6 * time.Second / time.Duration(writeCount))
	}
	writes.Wait()
	return float64(successCount.Load()) / 3 / simulatedWritesPerSecond, slices.Max(latencies)
}

func TestWriteWindowKeepsApplyBusyAndItsBacklogShort(t *testing.T) {
	for name, load := range map[string]struct {
		commitLatency, timeout time.Duration
		speeds                 []float64
		writerCount            int
		expectedFactor         float64
	}{
		"one site":               {2 * time.Millisecond, time.Second, []float64{1, 1, 1}, 3, 0.95},
		"distant sites":          {140 * time.Millisecond, time.Second, []float64{1, 1, 1, 1, 1}, 5, 0.9},
		"one distant writer":     {140 * time.Millisecond, time.Second, []float64{1, 1, 1}, 1, 0.9},
		"short timeout":          {2 * time.Millisecond, 100 * time.Millisecond, []float64{1, 1, 1}, 3, 0.85},
		"slightly slower member": {2 * time.Millisecond, time.Second, []float64{1, 1, 0.9}, 3, 0.85},
		"slow majority":          {2 * time.Millisecond, time.Second, []float64{1, 0.3, 0.3}, 1, 0.27},
		"slow disks":             {2 * time.Millisecond, time.Second, []float64{0.05, 0.05, 0.05}, 3, 0.04},
	} {
		t.Run(name, func(t *testing.T) {
			simulateCluster(t, load.commitLatency, load.speeds, func(t *testing.T, cluster *simulatedCluster) {
				successFactor, _ := offerWrites(cluster.members[:load.writerCount], 1, 2*load.speeds[0], load.timeout)
				assert.Greater(t, successFactor, load.expectedFactor)
				for _, member := range cluster.members {
					assert.Less(t, member.GetApplyLoad().Delay, 200*time.Millisecond)
				}
			})
		})
	}
}

func TestMuchSlowerMemberDoesNotLimitTheOthersAndKnowsItsLag(t *testing.T) {
	simulateCluster(t, 2*time.Millisecond, []float64{1, 1, 0.2}, func(t *testing.T, cluster *simulatedCluster) {
		successFactor, _ := offerWrites(cluster.members[:2], 1, 2, time.Second)
		require.Greater(t, successFactor, 0.95)
		require.Greater(t, cluster.members[2].monitor.getLag(), 10*time.Second)
		require.Less(t, cluster.members[0].monitor.getLag(), maxApplyDelay)
	})
}

func TestFloodOfOneMemberLeavesOtherClientsTheirShare(t *testing.T) {
	simulateCluster(t, 2*time.Millisecond, []float64{1, 1, 1}, func(t *testing.T, cluster *simulatedCluster) {
		cluster.tasks.Go(func() { offerWrites(cluster.members[:1], 1, 2, 5*time.Second) })
		time.Sleep(time.Second)
		successFactor, maxLatency := offerWrites(cluster.members, 2, 0.45, time.Second)
		require.InDelta(t, 0.45, successFactor, 0.001)
		require.Less(t, maxLatency, 150*time.Millisecond)
	})
}

func TestBurstBetweenDistantSitesMeetsItsDeadline(t *testing.T) {
	simulateCluster(t, 140*time.Millisecond, []float64{1, 1, 1}, func(t *testing.T, cluster *simulatedCluster) {
		for range simulatedWritesPerSecond / 2 {
			cluster.tasks.Go(func() { assert.NoError(t, cluster.members[1].executeWrite(1, time.Second)) })
		}
		time.Sleep(time.Second)
	})
}
