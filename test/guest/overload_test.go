//go:build guest

package guest

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/overload"
)

var (
	overloadSeed     = flag.Uint64("overload-seed", 2, "seed of the random overload")
	overloadDuration = flag.Duration("overload-duration", 6*time.Minute, "time after which the random overload starts no round")
)

const (
	overloadLimitBytes = 128 * mebibyte
	// Shedding is needless unless the rows of memory.stat reach minSheddingPercent of the limit within sheddingWindow of its start.
	minSheddingPercent = 60
	sheddingWindow     = 3 * time.Second
	// maxUnexplainedPercent of the limit may be charged to the cgroup without a row in memory.stat.
	maxUnexplainedPercent = 5
)

type memorySample struct {
	time                                  time.Time
	nonReclaimableBytes, unexplainedBytes int64
}

// sampleOverloadedMember samples the cgroup that levee-bench creates for its member, until command has exited.
func sampleOverloadedMember(command *exec.Cmd) (samples []memorySample, err error) {
	result := make(chan error, 1)
	go func() { result <- command.Run() }()
	for previousBytes := int64(0); ; {
		select {
		case err := <-result:
			return samples, err
		case <-time.After(200 * time.Millisecond):
		}
		cgroups, _ := filepath.Glob("/sys/fs/cgroup/system.slice/overload.scope/*member0")
		for _, cgroup := range cgroups {
			counters := readMemoryCounters(cgroup)
			// The two files are not read at one instant, so the lower of two differences counts.
			unexplainedBytes := counters["current"] - counters["anon"] - counters["file"] - counters["sock"] - counters["kernel"]
			samples = append(samples, memorySample{time.Now(), sumNonReclaimableBytes(counters), min(unexplainedBytes, previousBytes)})
			previousBytes = unexplainedBytes
		}
	}
}

// findSheddingTimes returns when the member of memberLog began to shed load.
func findSheddingTimes(t *testing.T, memberLog string) (times []time.Time) {
	for line := range strings.Lines(memberLog) {
		if strings.Contains(line, `"is_shedding":true`) {
			var record struct{ Time time.Time }
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			times = append(times, record.Time)
		}
	}
	return times
}

func TestRandomOverloadStaysInTheBudgetWithoutNeedlessRefusals(t *testing.T) {
	directory := filepath.Join("/var/tmp", t.Name())
	// levee-bench needs a delegated cgroup of its own.
	command := exec.Command("systemd-run", "--quiet", "--scope", "--unit=overload", "-p", "Delegate=yes", "-p", "OOMPolicy=continue",
		"./levee-bench", "overload", "--case=random", "--json", "--members=1", "--server-flag=--election-timeout=10000", "--data-directory="+directory,
		fmt.Sprint("--memory-limit=", overloadLimitBytes), fmt.Sprint("--seed=", *overloadSeed), fmt.Sprint("--duration=", *overloadDuration))
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, os.Stdout
	// The exit status includes the conditions that depend on speed.
	samples, runErr := sampleOverloadedMember(command)
	var report struct{ Random overload.RandomResult }
	require.NoError(t, json.Unmarshal(output.Bytes(), &report), "levee-bench: %v", runErr)
	require.NotEmpty(t, report.Random.Conditions)
	require.NotEmpty(t, samples)
	for _, condition := range report.Random.Conditions {
		t.Logf("%s: met %t, depends on speed %t: %.300s", condition.Name, condition.IsMet, condition.DependsOnSpeed, condition.Detail)
		assert.True(t, condition.IsMet || condition.DependsOnSpeed, condition.Name)
	}

	var peak memorySample
	for _, sample := range samples {
		peak.nonReclaimableBytes, peak.unexplainedBytes = max(peak.nonReclaimableBytes, sample.nonReclaimableBytes), max(peak.unexplainedBytes, sample.unexplainedBytes)
	}
	assert.LessOrEqual(t, peak.nonReclaimableBytes, int64(overloadLimitBytes*maxMemoryPercent/100), "peak of the rows of memory.stat")
	assert.LessOrEqual(t, peak.unexplainedBytes, int64(overloadLimitBytes*maxUnexplainedPercent/100), "peak of the charge without a row")

	memberLog := runShell(t, "cat "+directory+"/random/member0.log; rm -r "+directory)
	assert.Empty(t, slices.DeleteFunc(strings.Split(memberLog, "\n"), func(line string) bool { return !strings.Contains(line, "leave only a part of the memory budget") }))
	sheddingTimes := findSheddingTimes(t, memberLog)
	needlessTimes := slices.DeleteFunc(slices.Clone(sheddingTimes), func(sheddingTime time.Time) bool {
		return slices.ContainsFunc(samples, func(sample memorySample) bool {
			return sample.time.Sub(sheddingTime).Abs() <= sheddingWindow && sample.nonReclaimableBytes >= overloadLimitBytes*minSheddingPercent/100
		})
	})
	assert.Zero(t, len(needlessTimes), "times that the member began to shed load while memory was free")
	t.Logf("peaks of %d MiB in rows and %d MiB without a row; shedding began %d times, %d of them needlessly; %v",
		peak.nonReclaimableBytes/mebibyte, peak.unexplainedBytes/mebibyte, len(sheddingTimes), len(needlessTimes), report.Random.Counters)
}
