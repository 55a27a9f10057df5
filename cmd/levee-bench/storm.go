package main

import (
	"net"
	"strings"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/storm"
)

func newStormCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "storm [NAME...] [flags] [-- SERVER_COMMAND...]",
		Short: "Restart every controller of a busy control plane at once",
		Long: `Storm loads a cluster and keeps it busy with writes and watchers. Then every
controller lists a whole prefix and watches it. The storm time ends when the last
controller has listed and its watch is within one second of the writes.

Every list, event and write result is verified. The exit status is non-zero for an
invalid run: a wrong answer, an OOM kill, a leader change, over 0.1% failed writes,
a write p99 over 1 s or a watch lag p99 over 2 s.

Each report begins with Markdown tables of where the time went.

Names select storms of the set, and "all" selects every one. Flags override their
parameters. A table of their times and bounds ends the output. The names are:
  ` + strings.Join(storm.GetStormNames(), ", ") + `
"all" omits these, whose full scale needs separate machines:
  ` + strings.Join(storm.GetFleetStormNames(), ", ") + `

The server command is the levee binary beside this one or on PATH, unless another
follows "--". The default scale needs about 32 cores and 40 GB of disk.`,
		Example: `  levee-bench storm --scale 0.05
  levee-bench storm production
  levee-bench storm namespaces --disk-rate 125MiB --disk-operations 3000
  levee-bench storm all --scale 0.1 --memory-limit 512MiB
  levee-bench storm --page-size 10000 --arrival-spread 30s --json
  levee-bench storm --lists-only --memory-limit 20GiB -- env GOGC=400 etcd --quota-backend-bytes=17179869184`,
	}
	flags := addStormFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		names, serverCommand := splitStormArguments(command, arguments)
		storms, err := flags.buildStorms(command, names, serverCommand)
		if err != nil {
			return err
		}
		if flags.listenAddress != "" {
			listener, err := net.Listen("tcp", flags.listenAddress)
			if err != nil {
				return err
			}
			for index := range storms {
				storms[index].Listener = listener
			}
		}
		if len(names) == 0 {
			report, err := storm.RunStorm(command.Context(), storms[0])
			return flags.printReport(command, report, err)
		}
		report, err := storm.RunSet(command.Context(), storms)
		if report == nil {
			return err
		}
		// The errors precede the report, so that the summary is the end of the output.
		if err != nil {
			command.PrintErrln("Error:", err)
		}
		err = flags.printResult(command, report, report.IsValid && err == nil)
		if flags.printsJSON {
			command.PrintErr(report.FormatDiagnoses(), report.FormatSummary())
		}
		return err
	}
	return command
}

// splitStormArguments returns the storm names, which spaces or commas separate, and what follows "--".
func splitStormArguments(command *cobra.Command, arguments []string) (names, serverCommand []string) {
	if dashIndex := command.ArgsLenAtDash(); dashIndex >= 0 {
		arguments, serverCommand = arguments[:dashIndex], arguments[dashIndex:]
	}
	return splitLists(arguments), serverCommand
}
