package storm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/clients"
)

// newTimelines returns 20 controllers on two endpoints. Controller i has listed after i+1 seconds, and is current a second later.
func newTimelines() (controllers []clients.ControllerTimeline) {
	for index := range 20 {
		listEndTime := time.Duration(index+1) * time.Second
		controllers = append(controllers, clients.ControllerTimeline{
			ListEndTime: listEndTime, CurrentTime: listEndTime + time.Second, IsPaginated: index >= 15, ListDurations: []time.Duration{0, listEndTime}, WatchMemberIndex: index % 2,
		})
	}
	return controllers
}

func TestBreakdownFindsThePercentilesAndTheLastTenth(t *testing.T) {
	controllers := newTimelines()
	controllers[19].ArrivalTime, controllers[19].ReadingDuration = 4*time.Second, 10*time.Second
	// The first member serves no controller.
	breakdown := newControllerBreakdown(controllers, []int{-1, 0, 1}, 21*time.Second)
	require.Equal(t, Distribution{Count: 20, FinishedCount: 20, P50Seconds: new(10.0), P90Seconds: new(18.0), LastSeconds: new(20.0)}, breakdown.Listed)
	require.Equal(t, 18.0, *breakdown.Paginated.P50Seconds)
	require.Equal(t, 19.0, breakdown.WindowSeconds)
	require.Equal(t, ControllerGroup{
		Count: 2, PaginatedCount: 2, SlowCount: 1, ArrivalSeconds: 2, ReadingSeconds: 5, ListWaitSeconds: 12.5, CatchUpSeconds: 1,
		ListSeconds: []float64{0, 0, 19.5}, WatchCounts: []int{0, 1, 1},
	}, breakdown.Last)
}

func TestBreakdownCountsUnfinishedControllersAsLast(t *testing.T) {
	controllers := newTimelines()
	for index := range 5 {
		controllers[index].CurrentTime = 0
	}
	breakdown := newControllerBreakdown(controllers, []int{0, 1}, 100*time.Second)
	require.Equal(t, Distribution{Count: 20, FinishedCount: 15, P50Seconds: new(16.0)}, breakdown.Current)
	require.Equal(t, 100.0, breakdown.WindowSeconds)
	require.Equal(t, 5, breakdown.Last.Count)
	text := (&Report{Storm: &StormResult{Breakdown: breakdown}}).FormatBreakdown()
	require.Contains(t, text, "| Current | 16.0 | - | - | 15 of 20 |\n")
	require.Contains(t, text, "| Catch-up, s | 25.0 | 97.0 |\n")
	require.Contains(t, text, "lost most to catch-up: 72.0 s more")
}

func TestVerdictOmitsMemoryWithoutALimit(t *testing.T) {
	report := &Report{IsValid: true, Storm: &StormResult{}, ServerCommand: []string{"levee"}, controllerMemberCount: 1}
	require.NotContains(t, report.FormatTable(), "OOM")
	require.Contains(t, report.FormatTable(), "VALID, but memory was not judged")
	report.MemoryLimitBytes = 1 << 30
	require.Contains(t, report.FormatTable(), "OOM kills")
	require.Contains(t, report.FormatTable(), "VALID\n")
}
