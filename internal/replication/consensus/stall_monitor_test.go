package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallDetectorSeparatesWaitingFromWorking(t *testing.T) {
	// A letter of samples is one sample: the probe is applied (p), the member waits (w), apply
	// works (a), apply hangs (h), or there is no leader (n). expected has S while the member is stalled.
	for name, testCase := range map[string]struct{ samples, expected string }{
		"healthy":                    {"pwwpwwpwwp", ".........."},
		"receives nothing":           {"pwwwwwwppp", "...SSSSS.."},
		"slow link":                  {"wawwapwwwp", "...SSSSSSS"},
		"backlog or long command":    {"paaaaaaaap", ".........."},
		"long command that pauses":   {"ahhahhahhp", ".........."},
		"apply hangs":                {"ahhhhhhapp", ".....SSSS."},
		"election":                   {"wnnnnnnnwp", ".........."},
		"leader that comes and goes": {"wnwnwnwnwn", "....SSSSSS"},
	} {
		detector := stallDetector{timeout: 3 * time.Second, sampleInterval: time.Second}
		var workCount uint64
		var actual []byte
		for _, kind := range testCase.samples {
			if kind == 'a' {
				workCount++
			}
			isStalled := detector.addSample(progressSample{
				hasLeader: kind != 'n', isApplying: kind == 'a' || kind == 'h', isProbeApplied: kind == 'p', applyWorkCount: workCount,
			})
			actual = append(actual, map[bool]byte{false: '.', true: 'S'}[isStalled])
		}
		require.Equal(t, testCase.expected, string(actual), name)
	}
}

func TestReadDelayIncludesElectionsAndEndsWithAnyProgress(t *testing.T) {
	detector := stallDetector{timeout: time.Hour, sampleInterval: time.Second}
	var actualSeconds []int
	for _, sample := range []progressSample{
		{hasLeader: true}, {}, {hasLeader: true}, {hasLeader: true, isProbeApplied: true},
		{hasLeader: true}, {hasLeader: true, isApplying: true, applyWorkCount: 1},
	} {
		detector.addSample(sample)
		actualSeconds = append(actualSeconds, int(detector.readDelay.Seconds()))
	}
	require.Equal(t, []int{1, 2, 3, 0, 1, 0}, actualSeconds)
}
