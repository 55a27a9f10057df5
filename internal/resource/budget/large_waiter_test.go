package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitForSharedMemoryEnds(t *testing.T) {
	for kind, expectedDuration := range map[PoolKind]time.Duration{Resident: 0, Essential: QueueTimeout} {
		synctest.Test(t, func(t *testing.T) {
			ledger := NewLedger(8<<20, 0)
			pool := ledger.AddPool("responses", Transient, 1<<20, 0)
			_, isReserved := ledger.AddPool("other", kind, 0, 0).TryReserve(1, 4<<20)
			require.True(t, isReserved)
			startTime := time.Now()
			_, err := pool.ReserveWithoutTimeout(t.Context(), 2, pool.GetLimitBytes())
			require.ErrorIs(t, err, ErrExhausted)
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}
