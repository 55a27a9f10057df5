//go:build guest

package guest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const keyCount, valueBytes = 6_000, 30_000

// limitSlice sets the limit of the parent cgroup that the property Slice=store.slice gives a unit.
func limitSlice(t *testing.T, limit string) {
	require.NoError(t, os.WriteFile("/etc/systemd/system/store.slice", []byte("[Slice]\nMemoryMax="+limit+"\n"), 0o644))
}

// TestMemberIsResizedInBothDirections uses the commands of docs/memory.md.
func TestMemberIsResizedInBothDirections(t *testing.T) {
	u := startUnit(t, plaintextMember, "MemoryMax=1G")
	u.putKeys("/k/", keyCount, valueBytes)
	fillBeyond := func(limitBytes int64) {
		waitUntil(t, "the member uses its budget", func() bool {
			u.listKeys(keyCount)
			return readMemoryCounters(unitCgroup)["anon"] > limitBytes
		})
	}
	lowerBudget := func() {
		t.Log(runShell(t, "levee member resize 200MiB && systemctl set-property levee MemoryMax=200M"))
		u.waitUntilReady()
		u.listKeys(keyCount)
		u.requireNoRestart()
	}
	fillBeyond(200 * mebibyte)
	lowerBudget()
	require.Contains(t, u.readLog(), "restarting with a lower memory budget")

	runShell(t, "systemctl set-property levee MemoryMax=1G")
	u.waitForMetric(budgetMetric, 1024*mebibyte)
	fillBeyond(200 * mebibyte)
	// The plan of 200 MiB is still in use, so this needs no restart.
	lowerBudget()
	require.Equal(t, 1, strings.Count(u.readLog(), "restarting with a lower memory budget"))
}

func TestThreadsFollowTheCPUQuota(t *testing.T) {
	const threadCountMetric = "go_sched_gomaxprocs_threads"
	u := startUnit(t, plaintextMember, "AllowedCPUs=0")
	u.waitForMetric(threadCountMetric, 2)
	for _, step := range []struct {
		properties  string
		threadCount float64
	}{{"AllowedCPUs=0-2", 3}, {"CPUQuota=100%", 2}, {"CPUQuota=300%", 3}} {
		runShell(t, "systemctl set-property levee "+step.properties)
		u.waitForMetric(threadCountMetric, step.threadCount)
	}
}

func TestMemberServesBesideAnotherProcessUnderItsLimit(t *testing.T) {
	limitSlice(t, "256M")
	u := startUnit(t, plaintextMember, "Slice=store.slice")
	u.putKeys("/k/", keyCount, valueBytes)
	runShell(t, "systemd-run --quiet --collect --slice store.slice --unit sibling bash -c '{ head -c 120M /dev/zero; sleep 1h; } | tail'")
	waitUntil(t, "the member subtracts the sibling", func() bool { return u.getMetric("levee_memory_usable_bytes") < 140*mebibyte })

	faultCount := readMemoryCounters(sliceCgroup)["pgmajfault"]
	u.listKeys(keyCount)
	u.putKeys("/large/", 60, 1_000_000)
	counters := readMemoryCounters(sliceCgroup)
	t.Logf("%d major faults; %d MiB non-reclaimable, %d MiB mapped", counters["pgmajfault"]-faultCount, sumNonReclaimableBytes(counters)/mebibyte, counters["file_mapped"]/mebibyte)
	u.requireNoRestart()
	require.Equal(t, "active", runShell(t, "systemctl is-active sibling"))
	require.Contains(t, u.readLog(), "other processes or memory pressure leave only")
	require.Contains(t, runShell(t, "levee status --timeout 30s"), "other processes or memory pressure leave only")

	runShell(t, "systemctl stop sibling")
	u.waitForMetric("levee_memory_usable_bytes", 256*mebibyte)
}

// hiddenLimitProperties give the unit a cgroup namespace, as a container has.
var hiddenLimitProperties = []string{"Slice=store.slice", "ProtectControlGroups=strict", "MemoryMax=infinity"}

func TestHiddenLimitIsReported(t *testing.T) {
	limitSlice(t, "256M")
	u := startUnit(t, plaintextMember, hiddenLimitProperties...)
	u.waitForMetric("levee_memory_budget_unconfirmed", 1)
	require.EqualValues(t, 2048*mebibyte, u.getMetric(budgetMetric))
	require.Contains(t, u.readLog(), "no memory limit is visible")
	require.Contains(t, runShell(t, "levee status --timeout 30s"), "no memory limit is visible")
}

func TestExplicitBudgetHoldsUnderAHiddenLimit(t *testing.T) {
	limitSlice(t, "256M")
	u := startUnit(t, plaintextMember+"memory-budget: 256MiB\n", hiddenLimitProperties...)
	u.putKeys("/k/", keyCount, valueBytes)
	u.listKeys(keyCount)
	u.requireNoRestart()
	require.NotRegexp(t, "no memory limit is visible|the kernel evicts pages", u.readLog())
}

// The hidden limit falls to just above the member's memory, so that the kernel evicts the executable.
func TestMemberShrinksUnderMemoryPressure(t *testing.T) {
	limitSlice(t, "1G")
	u := startUnit(t, plaintextMember+"memory-budget: 512MiB\n", hiddenLimitProperties...)
	u.putKeys("/k/", keyCount, valueBytes)
	u.listKeys(keyCount)
	runShell(t, "sync")
	usedBytes := sumNonReclaimableBytes(readMemoryCounters(sliceCgroup))
	runShell(t, fmt.Sprint("systemctl set-property store.slice MemoryMax=", usedBytes+8*mebibyte))
	waitUntil(t, "the member lowers its usable memory", func() bool { return u.getMetric("levee_memory_usable_bytes") < 512*mebibyte })
	u.waitForMetric("levee_memory_thrashing", 0)
	loweredBytes := sumNonReclaimableBytes(readMemoryCounters(sliceCgroup))
	t.Logf("the member has shrunk from %d to %d MiB", usedBytes/mebibyte, loweredBytes/mebibyte)
	require.Less(t, loweredBytes, usedBytes-10*mebibyte)
	u.putKeys("/small/", 100, 100)
	u.requireNoRestart()
	require.Contains(t, u.readLog(), "the kernel evicts pages that the member uses")

	runShell(t, "systemctl set-property store.slice MemoryMax=1G")
	u.waitForMetric("levee_memory_usable_bytes", 512*mebibyte)
}
