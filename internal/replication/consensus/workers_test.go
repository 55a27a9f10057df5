package consensus

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
