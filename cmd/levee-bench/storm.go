package main

import (
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/storm"
)

func newStormCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "storm [flags] [-- SERVER_COMMAND...]",
		Short: "Restart every controller of a busy control plane at once",
		Long: `Storm loads a cluster and keeps it busy with writes and watchers. Then every
controller lists a whole prefix and watches it. The storm time ends when the last
controller has listed and its watch is within one second of the writes.

Every list, event and write result is verified. The exit status is non-zero for an
invalid run: a wrong answer, an OOM kill, a leader change, over 0.1% failed writes,
a write p99 over 1 s or a watch lag p99 over 2 s.

The server command is the levee binary beside this one or on PATH, unless another
follows "--". The default scale needs about 32 cores and 40 GB of disk.`,
		Example: `  levee-bench storm --scale 0.05
  levee-bench storm --page-size 10000 --arrival-spread 30s --json
  levee-bench storm --lists-only --memory-limit 20GiB -- env GOGC=400 etcd --quota-backend-bytes=17179869184`,
	}
	shared := addScenarioFlags(command)
	var options storm.StormOptions
	flags, traffic := command.Flags(), &shared.options.Traffic
	flags.IntVar(&traffic.ControllerCount, "controllers", traffic.ControllerCount, "controllers that restart")
	flags.DurationVar(&traffic.ArrivalSpread, "arrival-spread", 0, "interval over which the controllers arrive, at random times")
	flags.Float64Var(&traffic.MinRangeFraction, "min-range-fraction", traffic.MinRangeFraction, "each controller takes a random part of its prefix, at least this large")
	flags.IntVar(&traffic.PageSize, "page-size", 0, "list with Range in pages of this many keys (default: one RangeStream)")
	flags.Float64Var(&traffic.SlowControllerFraction, "slow-controller-fraction", 0, "fraction of controllers that read their lists slowly")
	flags.Var(sizeFlag[int]{&traffic.SlowControllerBytesPerSecond}, "slow-controller-rate", "bytes per second that a slow controller reads")
	flags.BoolVar(&traffic.ControllersUsePreviousValues, "controller-prev-kv", false, "controllers watch with prev_kv")
	flags.Var(sizeFlag[int]{&traffic.ControllerWindowBytes}, "controller-window", "HTTP/2 window of a controller's streams; 0 for gRPC's dynamic default")
	flags.BoolVar(&shared.options.UsesStandardDecoder, "standard-decoder", false, "decode lists with gRPC's standard codec, which costs the controllers more CPU")
	flags.IntVar(&options.RepeatCount, "repeats", 0, "further storms after the first, under the same writes")
	flags.DurationVar(&options.RepeatPause, "repeat-pause", time.Minute, "time from the end of a storm to the next")
	flags.BoolVar(&options.EndsAfterLists, "lists-only", false, "end the storm after the last list, for a server whose watches never catch up")
	flags.StringVar((*string)(&options.Fault), "fault", string(storm.FaultNone), "fault in the storm: none, kill-leader, pause-follower, partition, or external for one that you cause")
	flags.DurationVar(&options.FaultDelay, "fault-delay", 10*time.Second, "time from the start of the storm to the fault")
	flags.DurationVar(&options.FaultDuration, "fault-duration", 15*time.Second, "time from the fault to its repair")
	flags.BoolVar(&shared.options.Cluster.UsesTLS, "tls", false, "use TLS with certificates on every client and peer connection")
	flags.StringSliceVar(&shared.options.Endpoints, "endpoints", nil, "use this cluster instead of starting one; the run compacts its history")
	flags.StringSliceVar(&shared.options.ControllerEndpoints, "controller-endpoints", nil, "members that serve the controllers, such as read replicas (default: --endpoints)")
	flags.DurationVar(&traffic.ReadProbeInterval, "read-probe-interval", 0, "pause between linearizable reads of the newest write from each member that serves controllers; 0 for none")
	listenAddress := flags.String("listen", "", "HOST:PORT at which \"levee-bench join\" processes connect to run the controllers")
	flags.IntVar(&options.RemoteProcessCount, "client-processes", 1, "processes that must join at --listen")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Options, err = shared.buildOptions(command, arguments); err != nil {
			return err
		}
		if options.RemoteProcessCount < 1 || flags.Changed("client-processes") && *listenAddress == "" {
			return fmt.Errorf("--client-processes (%d) must be at least 1, and needs --listen", options.RemoteProcessCount)
		}
		if *listenAddress != "" {
			if options.Listener, err = net.Listen("tcp", *listenAddress); err != nil {
				return err
			}
		}
		report, err := storm.RunStorm(command.Context(), options)
		return shared.printReport(command, report, err)
	}
	return command
}
