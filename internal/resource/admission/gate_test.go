package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// A gatedServer serves gatedCallsPerSecond.
const (
	gatedWindow         = 10
	gatedServiceTime    = 10 * time.Millisecond
	gatedCallsPerSecond = 1000
)

type gatedServer struct {
	gate  *Gate
	calls sync.WaitGroup
}

type gatedResults struct{ servedCount, lateCount, refusedCount, refusedAtOnceCount, maxLatency atomic.Int64 }

func newGatedServer() *gatedServer {
	return &gatedServer{gate: NewGate(GateOptions{Window: gatedWindow})}
}

// startCall has no deadline if timeout is zero.
func (s *gatedServer) startCall(ctx context.Context, client budget.ClientID, timeout time.Duration, results *gatedResults) {
	s.calls.Go(func() {
		startTime := time.Now()
		call := NewCall(ctx, client, 1)
		if timeout > 0 {
			call.Deadline = startTime.Add(timeout)
		}
		if s.gate.CheckBacklog(client, timeout) != nil || s.gate.Wait(ctx, call) != nil {
			if results.refusedCount.Add(1); time.Since(startTime) == 0 {
				results.refusedAtOnceCount.Add(1)
			}
			return
		}
		time.Sleep(gatedServiceTime)
		s.gate.Finish(call, Served)
		if latency := time.Since(startTime); timeout > 0 && latency > timeout {
			results.lateCount.Add(1)
		} else if results.servedCount.Add(1); int64(latency) > results.maxLatency.Load() {
			results.maxLatency.Store(int64(latency))
		}
	})
}

func (s *gatedServer) offerLoad(ctx context.Context, getClient func(callIndex int) budget.ClientID, callsPerSecond int, duration, timeout time.Duration) *gatedResults {
	results := &gatedResults{}
	for callIndex := range callsPerSecond * int(duration/time.Second) {
		s.startCall(ctx, getClient(callIndex), timeout, results)
		time.Sleep(time.Second / time.Duration(callsPerSecond))
	}
	return results
}

func rotateClients(clientCount int) func(int) budget.ClientID {
	return func(callIndex int) budget.ClientID { return budget.ClientID(1 + callIndex%clientCount) }
}

func TestGateServesItsCapacityUnderOverloadAndRecovers(t *testing.T) {
	for name, load := range map[string]struct {
		clientCount int
		timeout     time.Duration
	}{
		"one client": {1, time.Second}, "one call for each client": {1 << 20, time.Second},
		"short timeout": {16, 100 * time.Millisecond}, "no deadline": {16, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, clients := newGatedServer(), rotateClients(load.clientCount)
				s.offerLoad(t.Context(), clients, 2*gatedCallsPerSecond, 14*time.Second, load.timeout)
				overload := s.offerLoad(t.Context(), clients, 2*gatedCallsPerSecond, 4*time.Second, load.timeout)
				s.offerLoad(t.Context(), clients, gatedCallsPerSecond/2, time.Second, load.timeout)
				recovery := s.offerLoad(t.Context(), clients, gatedCallsPerSecond/2, 2*time.Second, load.timeout)
				s.calls.Wait()
				assert.Greater(t, overload.servedCount.Load(), int64(3.6*gatedCallsPerSecond))
				assert.Zero(t, overload.lateCount.Load())
				assert.Greater(t, overload.refusedAtOnceCount.Load(), overload.refusedCount.Load()*9/10)
				assert.EqualValues(t, gatedCallsPerSecond, recovery.servedCount.Load())
				assert.Empty(t, s.gate.waitingClients)
			})
		})
	}
}

func TestGateRefusesNoBurstThatMeetsItsDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newGatedServer()
		// An earlier overload must not matter.
		s.offerLoad(t.Context(), rotateClients(1), 4*gatedCallsPerSecond, 2*time.Second, time.Second)
		s.calls.Wait()
		results := &gatedResults{}
		for range int(0.98 * gatedCallsPerSecond) {
			s.startCall(t.Context(), 1, time.Second, results)
		}
		s.calls.Wait()
		require.EqualValues(t, 0.98*gatedCallsPerSecond, results.servedCount.Load())

		results = s.offerLoad(t.Context(), rotateClients(4), 1.4*gatedCallsPerSecond, 2*time.Second, time.Second)
		s.calls.Wait()
		require.EqualValues(t, 2.8*gatedCallsPerSecond, results.servedCount.Load())
	})
}

func TestGateIsolatesClientsAndPrioritiesFromAFlood(t *testing.T) {
	for name, load := range map[string]struct {
		floodClientCount int
		tenant           fairqueue.Tenant
	}{"other client": {floodClientCount: 1}, "higher priority": {5000, fairqueue.Tenant{Priority: fairqueue.High}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newGatedServer()
				s.calls.Go(func() {
					s.offerLoad(t.Context(), rotateClients(load.floodClientCount), 4*gatedCallsPerSecond, 4*time.Second, time.Second)
				})
				ctx := fairqueue.AttachTenant(t.Context(), load.tenant)
				other := s.offerLoad(ctx, func(int) budget.ClientID { return 1 << 30 }, 0.4*gatedCallsPerSecond, 4*time.Second, 100*time.Millisecond)
				s.calls.Wait()
				require.EqualValues(t, 1.6*gatedCallsPerSecond, other.servedCount.Load())
				require.Less(t, time.Duration(other.maxLatency.Load()), 3*gatedServiceTime)
			})
		})
	}
}

func TestGateDecidesByCallbackAndSkipsCanceledCalls(t *testing.T) {
	gate := NewGate(GateOptions{Window: 100, MaxBytes: 10})
	var startedIndexes []int
	calls := make([]*Call, 3)
	for index := range calls {
		calls[index] = &Call{Cost: 1, SizeBytes: 10, Deadline: time.Now().Add(time.Hour), OnDecision: func(err error) {
			require.NoError(t, err)
			startedIndexes = append(startedIndexes, index)
			gate.Finish(calls[index], Served)
		}}
		isQueued, err := gate.Submit(calls[index])
		require.NoError(t, err)
		require.Equal(t, index > 0, isQueued)
	}
	require.True(t, gate.Cancel(calls[1]))
	gate.Finish(calls[0], Served)
	require.Equal(t, []int{2}, startedIndexes)
	require.False(t, gate.Cancel(calls[2]))
	require.Zero(t, gate.heldCost+gate.heldBytes)
}

func TestGateRefusesAWaitingCallWhileNothingFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, startTime := NewGate(GateOptions{Window: 1}), time.Now()
		require.NoError(t, gate.Wait(t.Context(), NewCall(t.Context(), 1, 1)))
		require.ErrorIs(t, gate.Wait(t.Context(), NewCall(t.Context(), 1, 1)), budget.ErrExhausted)
		require.Equal(t, defaultCallTimeout, time.Since(startTime))
	})
}
