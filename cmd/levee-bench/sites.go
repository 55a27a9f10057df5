package main

import (
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/sites"
)

func newSitesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sites [flags] [-- BASELINE_COMMAND...]",
		Short: "Measure reads and writes of five members with delayed peer links, beside the round trips that they need",
		Long: `Start five members on this machine, delay their peer links, and measure each row on
Levee and on the baseline in alternation. Member 0 leads. Clients have no delay.
The row put-slow-fsync adds 100 ms to each fsync of member 1, and needs strace.`,
		Example: `  levee-bench sites -- etcd
  levee-bench sites --round-trips 2ms --rows put-1000-clients -- etcd`,
	}
	var options sites.Options
	_ = options.Topology.Set("30ms,50ms,70ms") // The value is valid.
	flags := command.Flags()
	flags.Var(&options.Topology, "round-trips", peerproxy.TopologyUsage)
	flags.StringSliceVar(&options.RowNames, "rows", sites.ListRowNames(), "rows to measure")
	flags.IntVar(&options.RunCount, "runs", 3, "number of clusters of each server")
	flags.DurationVar(&options.RowDuration, "row-duration", 4*time.Second, "measured time of each row")
	flags.IntVar(&options.ValueSizeBytes, "value-size", 1024, "size of each written value, in bytes")
	otherBinaries := flags.StringSlice("other-levee", nil, "further levee binaries to measure, such as an earlier release")
	command.RunE = func(command *cobra.Command, baselineCommand []string) error {
		leveeCommand, err := findLeveeCommand()
		if err != nil {
			return err
		}
		const budgetFlag = "--memory-budget=2GiB"
		options.Servers = []sites.Server{{Name: "levee", Command: append(leveeCommand, budgetFlag)}}
		for _, binary := range *otherBinaries {
			options.Servers = append(options.Servers, sites.Server{Name: binary, Command: []string{binary, "serve", budgetFlag}})
		}
		if len(baselineCommand) > 0 {
			options.Servers = append(options.Servers, sites.Server{Name: "baseline", Command: baselineCommand})
		}
		options.Progress = command.ErrOrStderr()
		report, err := sites.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return report.WriteTable(command.OutOrStdout())
	}
	return command
}
