package diskio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMissDetectorReportsOnlyTheFirstSlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector MissDetector
		var results []bool
		for _, readTime := range []time.Duration{maxCachedReadTime, maxCachedReadTime, time.Millisecond, time.Millisecond, 0} {
			results = append(results, detector.CheckLastRead())
			time.Sleep(readTime)
		}
		require.Equal(t, []bool{false, false, false, true, false}, results)
	})
}
