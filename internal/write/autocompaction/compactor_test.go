package autocompaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestParseRetention(t *testing.T) {
	for arguments, expected := range map[[2]string]Retention{
		{"", ""}:             {},
		{"periodic", "0"}:    {},
		{"revision", "0"}:    {},
		{"", "8"}:            {Period: 8 * time.Hour},
		{"periodic", "30m"}:  {Period: 30 * time.Minute},
		{"revision", "1000"}: {RevisionCount: 1000},
	} {
		actual, err := ParseRetention(arguments[0], arguments[1])
		require.NoError(t, err, arguments)
		require.Equal(t, expected, actual, arguments)
	}
	for _, arguments := range [][2]string{{"hourly", "1"}, {"revision", "5m"}, {"revision", "-1"}, {"periodic", "-1h"}, {"periodic", "1ns"}, {"periodic", "1d"}, {"periodic", "99999999"}} {
		_, err := ParseRetention(arguments[0], arguments[1])
		require.ErrorContains(t, err, "--auto-compaction-", arguments)
	}
}

// simulateSchedule runs for five hours at one revision per minute, and returns the target of each compaction by its minute.
func simulateSchedule(retention Retention, isListRunning func(minute int) bool) map[int]mvcc.Revision {
	startTime, targets := time.Unix(0, 0), map[int]mvcc.Revision{}
	schedule := compactionSchedule{retention: retention}
	schedule.scheduleNext(startTime)
	for minute := range 300 {
		now := startTime.Add(time.Duration(minute) * time.Minute)
		if target := schedule.recordRevision(now, mvcc.Revision(1+minute)); target > 0 && schedule.shouldCompact(now, isListRunning(minute)) {
			targets[minute] = target
			schedule.scheduleNext(now)
		}
	}
	return targets
}

func TestCompactionSchedule(t *testing.T) {
	withoutLists := func(int) bool { return false }
	require.Equal(t, map[int]mvcc.Revision{120: 1, 180: 61, 240: 121}, simulateSchedule(Retention{Period: 2 * time.Hour}, withoutLists))
	require.Equal(t, map[int]mvcc.Revision{288: 1, 293: 6, 298: 11}, simulateSchedule(Retention{RevisionCount: 288}, withoutLists))
	require.Equal(t, map[int]mvcc.Revision{122: 3, 187: 68, 252: 133},
		simulateSchedule(Retention{Period: 2 * time.Hour}, func(minute int) bool { return minute != 122 }),
		"a compaction waits until the list ends, but at most maxListWait")
}

func TestUnknownReportVersionIsRefused(t *testing.T) {
	report := make([]byte, listReportSizeBytes)
	report[0] = listReportFormatVersion + 1
	_, err := new(listReports).handleReport(t.Context(), report)
	require.ErrorContains(t, err, "starts with 02 and has 9 bytes is not in format version 1")
}

func TestRevisionRetentionDoesNotCountSkippedRevisions(t *testing.T) {
	// The revisions with events are 2 to 20, 1001 to 1010, and 5001 to 5003. The last gap is not crossed.
	gaps := mvcc.RevisionGaps{{After: 20, End: 1000}, {After: 1010, End: 5000}, {After: 5003, End: 9000}}
	for revisionCount, expected := range map[int64]mvcc.Revision{2: 5001, 3: 1010, 5: 1008, 13: 20, 15: 18, 1000: 0} {
		schedule := compactionSchedule{retention: Retention{RevisionCount: revisionCount}, gaps: gaps}
		require.Equal(t, expected, schedule.recordRevision(time.Time{}, 5003), "revisionCount %d", revisionCount)
	}
}
