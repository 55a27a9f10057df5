package consensus

import (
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
