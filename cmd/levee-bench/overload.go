package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/overload"
	"levee.example/levee/internal/bench/overload/load"
)

const loadProcessCommandName = "load-process"

// newLoadProcessCommand returns the command with which an overload case starts its clients.
func newLoadProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    loadProcessCommandName,
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.Serve(command.Context(), os.Stdin, os.Stdout)
		},
	}
}

func newOverloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "overload [flags] [-- SERVER_COMMAND...]",
		Short: "Overload a cluster in every known way, and check that it holds its budget",
		Long: `Overload starts a cluster with the storm's writes and watchers. It then runs each
case beside them and a well-behaved client, and prints every condition with its
measurement. The exit status is non-zero unless all conditions are met.

The cases are:
  ` + strings.Join(overload.GetCaseNames(), "\n  ") + `

The random case has no normal traffic. It draws data, calls and clients from --seed,
in rounds, until --duration has passed. An odd seed uses mutual TLS.

The default scale needs about 32 cores, and more disk space than the storm.`,
		Example: `  levee-bench overload --scale 0.05 --members 3 --memory-limit 256MiB --duration 10s
  levee-bench overload --memory-limit 512MiB --case unary-ranges,stalled-watchers,all-loads
  levee-bench overload --case random --members 1 --memory-limit 128MiB --duration 1h`,
	}
	shared := addScenarioFlags(command)
	var options overload.Options
	flags := command.Flags()
	caseNames := flags.StringSlice("case", nil, "cases to run, in this order (default: all)")
	flags.DurationVar(&options.Duration, "duration", overload.DefaultDuration, "length of a stall and of the random case; the other cases last 1/4 to 3 times as long")
	flags.IntVar(&options.FirstRoundIndex, "first-round", 0, "round at which the random case starts, to repeat a failure with its --seed")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Options, err = shared.buildOptions(command, arguments); err != nil {
			return err
		}
		if options.Cases, err = overload.SelectCases(overload.GetCases(shared.scale, options.Cluster.MemoryLimitBytes), *caseNames); err != nil {
			return err
		}
		options.LoadCommand = []string{options.ClientCommand[0], loadProcessCommandName}
		report, err := overload.RunCases(command.Context(), options)
		if report == nil {
			return err
		}
		return errors.Join(err, shared.printResult(command, report, report.IsValid))
	}
	return command
}
