package clients

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSenderPoolBoundsPendingWritesAndShrinksAfterASpike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSenderCount = 2 * maxIdleSenderCount
		var sentCount atomic.Int64
		responses := make(chan struct{})
		pool := &senderPool{maxSenderCount: maxSenderCount, send: func(scheduledWrite) {
			<-responses
			sentCount.Add(1)
		}}
		for range maxSenderCount {
			require.True(t, pool.trySend(scheduledWrite{}))
		}
		require.False(t, pool.trySend(scheduledWrite{}))
		close(responses)
		synctest.Wait()
		require.Equal(t, maxIdleSenderCount, pool.senderCount)
		require.True(t, pool.trySend(scheduledWrite{}))
		pool.close()
		require.Equal(t, int64(maxSenderCount+1), sentCount.Load())
	})
}
