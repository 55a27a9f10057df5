package overload

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/overload/load"
	"levee.example/levee/internal/bench/storm"
)

func TestEachRandomConditionCanFail(t *testing.T) {
	err := errors.New("planted")
	failed := roundResult{
		memory:   memorySummary{peak: storm.MemoryPeak{TotalBytes: budgetBytes * 86 / 100}, unaccountedBytes: budgetBytes / 4},
		counters: map[string]int64{load.HealthFailureCounter: 1}, serviceGap: time.Minute,
		wrongAnswers: []string{"a gap"}, failures: []string{"a hang"}, completionErr: err, releaseErr: err, exitErr: err,
	}
	for _, condition := range failed.evaluateConditions(budgetBytes) {
		require.False(t, condition.IsMet, condition.Name)
	}
}

func TestLiveMemoryIsComparedWithAccountedMemoryAtItsCollection(t *testing.T) {
	newSample := func(seconds, collectionSeconds, accountedBytes, liveBytes int64) accountingSample {
		return accountingSample{time.Unix(seconds, 0), time.Unix(collectionSeconds, 0), accountedBytes, liveBytes}
	}
	samples := []accountingSample{newSample(10, 0, 10, 900), newSample(20, 20, 500, 505), newSample(30, 20, 10, 505)}
	require.EqualValues(t, 5, findUnaccountedBytes(samples))
	require.EqualValues(t, 495, findUnaccountedBytes(append(samples, newSample(40, 39, 10, 505))))
}
