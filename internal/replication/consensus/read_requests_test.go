package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A read that waits for the mutex itself cannot be canceled.
func TestOnlyOneReadWaitsForTheMutex(t *testing.T) {
	t.Parallel()
	const readCount = 100
	node := newTestCluster(t).startFounders(1).members[0].Node
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	node.mutex.Lock()
	defer node.mutex.Unlock()
	results := make(chan error, readCount)
	for range readCount {
		go func() { results <- node.WaitLinearizable(ctx) }()
	}
	require.Eventually(t, func() bool { return len(results) == readCount-1 }, testTimeout, time.Millisecond)
	for range readCount - 1 {
		require.ErrorIs(t, <-results, context.Canceled)
	}
}
