package consensus

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/budget"
)

func TestPacerSeesAnApplyBacklogThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogEntryCount, applyInterval = 100, 100 * time.Millisecond
		pacer := budget.NewPacer(1)
		sample := latencySample{index: backlogEntryCount, startTime: time.Now()}
		for appliedIndex := uint64(1); appliedIndex <= backlogEntryCount; appliedIndex++ {
			time.Sleep(applyInterval)
			sample.reportLatency(appliedIndex, pacer)
			require.Greater(t, pacer.GetCommitLatency(), time.Since(sample.startTime)-time.Second)
		}
		require.Zero(t, sample.index)
	})
}

func TestWorkersDoNotWaitForEveryClientRequest(t *testing.T) {
	const clientCount = 1000
	var n Node
	var started, clients sync.WaitGroup
	servedCount, isWorkerServed := 0, false
	started.Add(clientCount)
	for range clientCount {
		clients.Go(func() {
			started.Done()
			n.lockForClient()
			defer n.mutex.Unlock()
			if !isWorkerServed {
				servedCount++
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	started.Wait()
	n.mutex.Lock()
	isWorkerServed = true
	n.mutex.Unlock()
	clients.Wait()
	require.Less(t, servedCount, clientCount/2)
}
