package budget

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/cgroupstat"
)

func TestMemoryOfOtherProcessesComesOutOfTheLimit(t *testing.T) {
	plan, err := NewPlan(1000*mebibyte, 2*mebibyte)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		limit, otherAnonymous, sharedMemory int64
		expected                            float64
	}{
		"counter error":          {1000, 20, 0, 1000},
		"sibling":                {1000, 400, 0, 600},
		"room for the sibling":   {4000, 2500, 0, 1000},
		"sibling and tmpfs":      {4000, 2500, 1000, 500},
		"room of the executable": {1000, 890, 0, 106},
		"nothing left":           {1000, 990, 0, 85},
	} {
		usage := memoryUsage{
			anonymousBytes: 50 * mebibyte, isCgroupShared: hasRoomForOthers(test.limit*mebibyte, plan.TotalBytes),
			cgroup: cgroupstat.Memory{AnonymousBytes: (50 + test.otherAnonymous) * mebibyte, SharedMemoryBytes: test.sharedMemory * mebibyte, DirtyBytes: 100 * mebibyte},
		}
		allowed := allowance{budgetBytes: plan.TotalBytes, limitBytes: test.limit * mebibyte, otherProcessBytes: plan.getOtherProcessBytes(usage, plan.TotalBytes)}
		require.InDelta(t, test.expected, allowed.getAvailableBytes()/mebibyte, 0, name)
	}
}

func TestOnlyLargeChangesOfTheUsableMemoryAreLogged(t *testing.T) {
	var output bytes.Buffer
	logger, logged := slog.New(slog.NewTextHandler(&output, nil)), allowance{budgetBytes: 1000, usableBytes: 1000}
	for _, usableBytes := range []int64{940, 1000, 940, 850, 800, 850, 700, 600, 610, 1000, 1000} {
		logged = allowance{budgetBytes: 1000, usableBytes: usableBytes}.logChanges(logger, logged)
	}
	require.Regexp(t, `^.*usable_bytes=850.*\n.*usable_bytes=600.*\n.*usable again.*\n$`, output.String())

	output.Reset()
	for range 3 {
		logged = allowance{budgetBytes: 1000, usableBytes: 1000, isUnconfirmed: true}.logChanges(logger, logged)
	}
	require.Equal(t, 1, strings.Count(output.String(), "no memory limit is visible"))
}

// simulateFaults runs control for duration beside a process that fills its usable memory, and returns the lowest and the last usable bytes.
func simulateFaults(control *thrashingControl, duration time.Duration, addFaults func(*memoryUsage)) (lowestBytes, lastBytes int64) {
	const availableBytes = 1000 * mebibyte
	usage := memoryUsage{anonymousBytes: availableBytes * processPercent / 100, majorFaultCount: control.majorFaultCount, mappedFileBytes: 10 * mebibyte, liveBytes: 245 * mebibyte}
	lowestBytes = availableBytes
	for range duration / monitorInterval {
		usage.runtimeBytes = usage.anonymousBytes
		addFaults(&usage)
		lastBytes = control.limitUsableBytes(control.measurementTime.Add(monitorInterval), usage, availableBytes)
		lowestBytes, usage.anonymousBytes = min(lowestBytes, lastBytes), lastBytes*processPercent/100
	}
	return lowestBytes, lastBytes
}

func TestThrashingLowersTheUsableMemoryUntilItEnds(t *testing.T) {
	var control thrashingControl
	lowestBytes, _ := simulateFaults(&control, 10*time.Minute, func(usage *memoryUsage) {
		if usage.anonymousBytes > 500*mebibyte {
			usage.majorFaultCount += 100
		}
	})
	require.Less(t, lowestBytes*processPercent/100, int64(500*mebibyte))
	require.Greater(t, lowestBytes*processPercent/100, int64(400*mebibyte))

	lowestBytes, _ = simulateFaults(&control, time.Minute, func(usage *memoryUsage) { usage.majorFaultCount += 100 })
	require.EqualValues(t, 350*mebibyte, lowestBytes, "the live memory must fit")
	_, lastBytes := simulateFaults(&control, time.Minute, func(*memoryUsage) {})
	require.EqualValues(t, 1000*mebibyte, lastBytes)
}

func TestFirstReadsAndOccasionalFaultsAreNoThrashing(t *testing.T) {
	for name, addFaults := range map[string]func(*memoryUsage){
		"first reads":       func(usage *memoryUsage) { usage.majorFaultCount += 100; usage.mappedFileBytes += 100 << 12 },
		"occasional faults": func(usage *memoryUsage) { usage.majorFaultCount += 3 },
	} {
		lowestBytes, _ := simulateFaults(&thrashingControl{}, time.Minute, addFaults)
		require.EqualValues(t, 1000*mebibyte, lowestBytes, name)
	}
}
