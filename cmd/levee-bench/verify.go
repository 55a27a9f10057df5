package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
)

// verifyFlags holds the flags of the verify command.
type verifyFlags struct {
	options      verify.Options
	memoryBudget string
	historyPath  string
	isJSON       bool
}

func newVerifyCommand() *cobra.Command {
	var values verifyFlags
	command := &cobra.Command{
		Use:   "verify [flags] [-- SERVER_COMMAND...]",
		Short: "Run faults under load, and check what clients saw against each promise",
		Long: `Start a cluster with small limits, run random clients and faults against it, and
check the recorded requests and responses against each promise of docs/guarantees.md.

The exit status is 0 only if there was no violation and the run exercised eviction,
refusal, catch-up, compaction in mid-stream, snapshots and every fault. A failed run
keeps its history and the members' logs.`,
		Example: `  levee-bench verify
  levee-bench verify --members 5 --duration 1h
  levee-bench verify --members 5 --round-trips 30ms,50ms,70ms
  levee-bench verify --seed 7 --faults old-disk,partition
  levee-bench verify --etcd -- etcd
  levee-bench verify --endpoints test0:2379,test1:2379,test2:2379`,
		RunE: values.runVerify,
	}
	options, flags := &values.options, command.Flags()
	flags.IntVar(&options.Cluster.MemberCount, "members", 3, "number of voters to start")
	flags.IntVar(&options.Cluster.LearnerCount, "learners", 0, "number of learners to start")
	flags.IntVar(&options.ExtraWriterCount, "extra-writers", 0, "number of additional clients that each change a small key up to 20 times per second")
	flags.StringVar(&values.memoryBudget, "memory-budget", "128MiB", "each member's budget and cgroup limit")
	flags.Var(&options.Cluster.Topology, "round-trips", peerproxy.TopologyUsage)
	flags.BoolVar(&options.Cluster.IsEtcd, "etcd", false, "the server is etcd: use its flags, and omit the faults and checks that only Levee promises to pass")
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "check a running test cluster, which is COMPACTED, and inject no faults")
	flags.StringSliceVar(&options.Faults, "faults", nil, "faults to inject (default all but zone-loss, which takes over a minute): "+strings.Join(verify.GetFaultNames(), ", "))
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and requests (default random)")
	flags.DurationVar(&options.Duration, "duration", 90*time.Second, "time under load; the run continues until each fault has occurred")
	flags.DurationVar(&options.RoundDuration, "round-duration", 30*time.Second, "time under load between two checks; memory use is proportional to it")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", time.Minute, "time within which the cluster must answer again after a fault")
	flags.StringVar(&options.OutputDirectory, "output-directory", os.TempDir(), "where to create the run's directory")
	flags.StringVar(&values.historyPath, "history", "", "check the history file of an earlier run instead of a cluster")
	flags.BoolVar(&values.isJSON, "json", false, "print the report as JSON")
	for _, name := range []string{"members", "learners", "memory-budget", "round-trips", "faults", "history"} {
		command.MarkFlagsMutuallyExclusive("endpoints", name)
	}
	// An etcd learner serves no writes or linearizable reads.
	command.MarkFlagsMutuallyExclusive("etcd", "learners")
	return command
}

func (f *verifyFlags) runVerify(command *cobra.Command, serverCommand []string) error {
	if f.historyPath != "" {
		recorded, err := history.Load(f.historyPath)
		if err != nil {
			return err
		}
		result := check.CheckHistory(recorded, check.Options{IsEtcd: f.options.Cluster.IsEtcd})
		return f.printReport(command, &verify.Report{RoundCount: 1, Counts: result.Counts, Violations: result.Violations})
	}
	if err := f.completeOptions(command, serverCommand); err != nil {
		return err
	}
	command.PrintErrf("seed %d\n", f.options.Seed)
	report, err := verify.Run(command.Context(), f.options)
	if err != nil {
		return err
	}
	err = f.printReport(command, report)
	if !report.IsPassed() {
		command.PrintErrf("The run's files are in %s\nRepeat the run:  %s\n", report.Directory, formatRepeatCommand(command, f.options.Seed))
	}
	if len(report.Violations) > 0 {
		command.PrintErrf("Check its history again:  %s verify --etcd=%t --history %s\n", os.Args[0], f.options.Cluster.IsEtcd, filepath.Join(report.Directory, verify.HistoryFileName))
	}
	return err
}

func (f *verifyFlags) completeOptions(command *cobra.Command, serverCommand []string) (err error) {
	options := &f.options
	options.Endpoints = slices.DeleteFunc(options.Endpoints, func(endpoint string) bool { return endpoint == "" })
	switch {
	case command.Flags().Changed("endpoints") && (len(options.Endpoints) == 0 || len(serverCommand) > 0):
		return errors.New("--endpoints needs at least one endpoint, and takes no server command")
	case len(options.Endpoints) > 0 || len(serverCommand) > 0:
		options.Cluster.Command = serverCommand
	case options.Cluster.IsEtcd:
		options.Cluster.Command = []string{"etcd"}
	default:
		if options.Cluster.Command, err = findLeveeCommand(); err != nil {
			return err
		}
	}
	budgetBytes, err := humanize.ParseBytes(f.memoryBudget)
	if err != nil {
		return fmt.Errorf("--memory-budget %q: %w", f.memoryBudget, err)
	}
	if !command.Flags().Changed("seed") {
		options.Seed = rand.Uint64N(1_000_000)
	}
	options.Cluster.MemoryBudgetBytes, options.Progress = int64(budgetBytes), command.ErrOrStderr()
	options.RequiredCounters, options.RequiresEveryFault = verify.GetRequiredCounters(*options), true
	options.ProbesWatches = !options.Cluster.IsEtcd
	return nil
}

func (f *verifyFlags) printReport(command *cobra.Command, report *verify.Report) (err error) {
	if f.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if err == nil && !report.IsPassed() {
		return errors.New("the check failed")
	}
	return err
}

// formatRepeatCommand returns the command line with its seed made explicit.
func formatRepeatCommand(command *cobra.Command, seed uint64) string {
	arguments := slices.Clone(os.Args)
	if !command.Flags().Changed("seed") {
		index := slices.Index(arguments, command.Name()) + 1
		arguments = slices.Insert(arguments, index, fmt.Sprintf("--seed=%d", seed))
	}
	return strings.Join(arguments, " ")
}
