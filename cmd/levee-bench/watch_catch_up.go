package main

import (
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/watchcatchup"
)

func newWatchCatchUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch-catch-up [flags] [-- SERVER_COMMAND...]",
		Short: "Measure how fast one member serves watches that start at an old revision",
		Long: `Watch-catch-up loads one member with 2.5 million objects and 125,000 heartbeat keys,
and then writes 3.75 million events beside one idle watch. Each row starts watches
at the first of them, with a cold page cache, and verifies every event.

A sparse watch follows 1% of the objects, and 300 of them start together or over
20 s. The heartbeat watch follows all heartbeat keys with prev_kv. The slow disk
allows 3,000 operations and 125 MiB a second, and needs cgroups.`,
		Example: `  levee-bench watch-catch-up --scale 0.1 --rows sparse-together,heartbeats
  levee-bench watch-catch-up --memory-limit 20GiB -- etcd --quota-backend-bytes=17179869184`,
	}
	options := watchcatchup.Options{MemoryLimitBytes: 512 << 20}
	flags := command.Flags()
	flags.Var(sizeFlag[int64]{&options.MemoryLimitBytes}, "memory-limit", "limit of the member's cgroup")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the data and of the ranges")
	flags.Float64Var(&options.Scale, "scale", 1, "factor on the objects, the events and the interval of the arrivals")
	flags.StringSliceVar(&options.RowNames, "rows", watchcatchup.ListRowNames(), "rows to measure, in this order")
	flags.DurationVar(&options.RowTimeout, "row-timeout", time.Minute, "end of a row whose watches are not current")
	flags.BoolVar(&options.RestartsMember, "restart", false, "restart the member before the first row")
	options.OnLoad = func(r watchcatchup.LoadResult) {
		command.Printf("%-26s %d events in %.1f s   CPU %.1f µs/event   disk writes %s\n",
			"history", r.EventCount, r.Duration.Seconds(), r.CPUTime.Seconds()*1e6/float64(r.EventCount), humanize.Bytes(uint64(r.DiskWriteBytes)))
	}
	options.OnResult = func(r watchcatchup.Result) {
		command.Printf("%-26s current %d/%d   last %.2f s   median %.2f s   %.0f events/s   CPU %.1f µs/event   disk reads %s   lists %s\n",
			r.RowName, r.CurrentCount, r.WatchCount, r.Duration.Seconds(), r.MedianDuration.Seconds(), float64(r.EventCount)/r.Duration.Seconds(),
			r.CPUTime.Seconds()*1e6/float64(max(r.EventCount, 1)), humanize.Bytes(uint64(r.DiskReadBytes)), humanize.Bytes(uint64(r.ListedBytes)))
	}
	command.RunE = func(command *cobra.Command, serverCommand []string) (err error) {
		command.SetOut(command.OutOrStdout()) // Printf would otherwise write to the standard error.
		if options.Command = serverCommand; len(serverCommand) == 0 {
			if options.Command, err = findLeveeCommand(); err != nil {
				return err
			}
		}
		return watchcatchup.Run(command.Context(), options)
	}
	return command
}
