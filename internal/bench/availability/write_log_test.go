package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSummaryCountsWritesAfterTheGracePeriodAndAnUnfinishedGap(t *testing.T) {
	newWrite := func(startSeconds, endSeconds int64, hasFailed bool) write {
		return write{startTime: time.Unix(startSeconds, 0), endTime: time.Unix(endSeconds, 0), hasFailed: hasFailed}
	}
	log := writeLog{writes: []write{newWrite(1, 2, false), newWrite(10, 12, true), newWrite(12, 13, false), newWrite(13, 15, true)}}
	require.Equal(t, Result{WriteGap: 3 * time.Second, WriteCount: 2, FailedWriteCount: 1}, log.summarizeWrites(time.Unix(10, 0), time.Unix(15, 0)))
	require.Equal(t, 7*time.Second, log.summarizeWrites(time.Unix(10, 0), time.Unix(20, 0)).WriteGap)
}
