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

func newSample(seconds, collectionSeconds, accountedBytes, liveBytes int64) accountingSample {
	return accountingSample{time.Unix(seconds, 0), time.Unix(collectionSeconds, 0), accountedBytes, liveBytes}
}

func TestLiveMemoryIsComparedWithAccountedMemoryAtItsCollection(t *testing.T) {
	samples := []accountingSample{newSample(10, 0, 10, 900), newSample(20, 20, 500, 505), newSample(30, 20, 10, 505)}
	require.EqualValues(t, 5, findUnaccountedBytes(samples))
	require.EqualValues(t, 495, findUnaccountedBytes(append(samples, newSample(40, 39, 10, 505))))
}

// The values are those of a round whose clients left while the member answered no scrape for 7 s.
func TestMemoryReleasedBetweenTwoSamplesIsNotUnaccounted(t *testing.T) {
	samples := []accountingSample{newSample(10, 10, 259, 232), newSample(20, 19, 261, 272), newSample(27, 26, 152, 271)}
	require.EqualValues(t, 272-261, findUnaccountedBytes(samples))
	// Memory that outlasts its reservation shows at the next collection.
	require.EqualValues(t, 271-152, findUnaccountedBytes(append(samples, newSample(30, 30, 152, 271))))
}
