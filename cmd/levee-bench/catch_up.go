package main

import (
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/storm"
)

func newCatchUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "catch-up [flags] [-- SERVER_COMMAND...]",
		Short: "Measure how a paused, slow or new member catches up under load",
		Long: `Catch-up loads a cluster and keeps it busy with the storm's writes and watchers.
It then pauses a follower, throttles a follower's disk or adds a member, and reports
the members' memory, the snapshots sent, the catch-up time and the clients' latency.
At the end it lists every key from that member, and verifies every answer.`,
		Example: `  levee-bench catch-up --scale 0.05 --duration 30s
  levee-bench catch-up --server-flag=--log-retention-limit=256MiB
  levee-bench catch-up --scenario join --interrupt kill-sender
  levee-bench catch-up --scenario slow-disk --duration 2m`,
	}
	shared := addScenarioFlags(command)
	var options storm.CatchUpOptions
	flags := command.Flags()
	flags.StringVar((*string)(&options.Scenario), "scenario", string(storm.ScenarioPause), "pause, slow-disk or join")
	flags.DurationVar(&options.Duration, "duration", 10*time.Minute, "how long the follower is paused or throttled")
	flags.Float64Var(&options.DiskFraction, "disk-fraction", 0.1, "the slow disk's bandwidth, relative to the follower's writes in the warm-up")
	flags.StringVar((*string)(&options.Interruption), "interrupt", string(storm.InterruptionNone), "during a join: none, kill-sender, kill-receiver or move-leader")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Options, err = shared.buildOptions(command, arguments); err != nil {
			return err
		}
		report, err := storm.RunCatchUp(command.Context(), options)
		return shared.printReport(command, report, err)
	}
	return command
}
