package verify_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
)

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

// TestSeededFaults is the short set of runs. `levee-bench verify --duration` is the long one.
func TestSeededFaults(t *testing.T) {
	for _, test := range []struct {
		seed                                        uint64
		memberCount, learnerCount, extraWriterCount int
	}{{1, 3, 0, 0}, {2, 3, 0, 0}, {3, 5, 0, 0}, {4, 3, 3, 20}} {
		t.Run(fmt.Sprintf("seed=%d,members=%d,learners=%d", test.seed, test.memberCount, test.learnerCount), func(t *testing.T) {
			t.Parallel()
			options := verify.Options{
				Cluster: testbed.Options{Command: verifytest.GetServerCommand(t), MemberCount: test.memberCount, LearnerCount: test.learnerCount, MemoryBudgetBytes: verifytest.BudgetBytes},
				Seed:    test.seed, ExtraWriterCount: test.extraWriterCount, Duration: 30 * time.Second, RoundDuration: 15 * time.Second, RecoveryTimeout: verifytest.Timeout, Progress: t.Output(),
			}
			options.RequiredCounters = verify.GetRequiredCounters(options)
			options.Faults = slices.DeleteFunc(verify.GetFaultNames(), func(name string) bool {
				return name == "zone-loss" || slices.Contains(spaceAndRecoveryFaults, name) || test.learnerCount == 0 && strings.HasSuffix(name, "-learners")
			})
			requirePass(t, options)
		})
	}
}

// spaceAndRecoveryFaults would take most of a short run, so each has a run of its own.
var spaceAndRecoveryFaults = []string{"quota", "restore", "forced-recovery", "grown-cluster", "full-disk", "isolated-backup", "replace-process"}

func TestSpaceAndRecoveryFaults(t *testing.T) {
	t.Parallel()
	for _, name := range spaceAndRecoveryFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "full-disk" {
				disk, err := testbed.MountDisk(t.TempDir())
				if err != nil {
					t.Skip(err)
				}
				require.NoError(t, disk.Close())
			}
			report := requirePass(t, verify.Options{
				Cluster: testbed.Options{Command: verifytest.GetServerCommand(t), MemberCount: 3, MemoryBudgetBytes: verifytest.BudgetBytes},
				Seed:    1, Faults: []string{name}, RequiresEveryFault: true, Duration: time.Millisecond, RoundDuration: time.Second, RecoveryTimeout: verifytest.Timeout, Progress: t.Output(),
			})
			require.Equal(t, map[string]int{name: 1}, report.FaultCounts)
		})
	}
}

func requirePass(t *testing.T, options verify.Options) *verify.Report {
	t.Helper()
	report, err := verify.Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, report.WriteText(t.Output()))
	require.True(t, report.IsPassed(), "the files are in %s; repeat with: levee-bench verify --seed %d --members %d --learners %d --extra-writers %d --duration %v --round-duration %v --faults %s",
		report.Directory, options.Seed, options.Cluster.MemberCount, options.Cluster.LearnerCount, options.ExtraWriterCount, options.Duration, options.RoundDuration, strings.Join(options.Faults, ","))
	return report
}

func TestRunFailsWithoutRequiredCounter(t *testing.T) {
	t.Parallel()
	cluster := verifytest.StartTestbed(t, testbed.Options{MemberCount: 1})
	report, err := verify.Run(t.Context(), verify.Options{
		Endpoints: cluster.GetEndpoints(), RequiredCounters: []check.Counter{check.AcknowledgedWrites, verify.Snapshots},
		Duration: 200 * time.Millisecond, RoundDuration: time.Second, RecoveryTimeout: verifytest.Timeout, OutputDirectory: t.TempDir(), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, []check.Counter{verify.Snapshots}, report.MissingCounters)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "FAIL: the run did not exercise")
}

// cancelingWriter calls itself for each Write.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(line []byte) (int, error) {
	cancel()
	return len(line), nil
}

func TestInterruptedRoundReportsNoViolation(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	report, err := verify.Run(ctx, verify.Options{
		Cluster: testbed.Options{Command: verifytest.GetServerCommand(t), MemberCount: 3, MemoryBudgetBytes: verifytest.BudgetBytes},
		Faults:  []string{"move-leader"}, Duration: time.Minute, RoundDuration: time.Minute, RecoveryTimeout: verifytest.Timeout,
		OutputDirectory: t.TempDir(), Progress: cancelingWriter(cancel),
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, report.RoundCount)
	require.Empty(t, report.Violations)
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	for expected, change := range map[string]func(*verify.Options){
		"must be positive":         func(options *verify.Options) { options.Duration = 0 },
		"must be at least 3":       func(options *verify.Options) { options.Cluster.MemberCount = 2 },
		"must not be negative":     func(options *verify.Options) { options.ExtraWriterCount = -1 },
		"requires a learner count": func(options *verify.Options) { options.Faults = []string{"kill-learners"} },
		`unknown fault "oom"`:      func(options *verify.Options) { options.Faults = []string{"pause", "oom"} },
	} {
		options := verify.Options{Cluster: testbed.Options{MemberCount: 3}, Duration: time.Second, RoundDuration: time.Second, RecoveryTimeout: time.Second}
		change(&options)
		_, err := verify.Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}
