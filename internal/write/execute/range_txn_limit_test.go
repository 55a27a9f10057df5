package execute

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRangeTxnsAreLimitedOnlyDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newRangeTxnLimit()
		admitTxns := func(count int) (releaseAll func()) {
			var releases []func()
			for range count {
				release, err := limit.admitTxn(t.Context(), 1)
				require.NoError(t, err)
				releases = append(releases, release)
			}
			return func() {
				for _, release := range releases {
					release()
				}
			}
		}
		for range 2 {
			releaseOverdue := admitTxns(10 * backlogSlotCount)
			time.Sleep(time.Second)
			synctest.Wait()
			releaseSlots := admitTxns(backlogSlotCount)
			startTime := time.Now()
			time.AfterFunc(overdueTxnAge/2, releaseOverdue)
			admitTxns(10 * backlogSlotCount)()
			require.Equal(t, overdueTxnAge/2, time.Since(startTime), "Txns without a slot wait until the backlog ends")
			releaseSlots()
		}
	})
}
