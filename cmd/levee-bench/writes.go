package main

import (
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/writes"
)

func newWritesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "writes [flags] [-- SERVER_COMMAND...]",
		Short: "Measure sustained compare-and-swap writes, and their CPU time and disk bytes on each member",
		Long: `Writes loads heartbeat keys and objects, and updates them with compare-and-swap
transactions while compaction runs. It verifies every response and event, and at the end
every key of every member. The exit status is non-zero after a wrong answer.`,
		Example: `  levee-bench writes --tls --watchers 8000                  # the sustained rate
  levee-bench writes --members 1 --write-rate 50000 --kill  # the cost of a write, and of a restart
  levee-bench writes --memory-limit 20GiB -- etcd --quota-backend-bytes=17179869184`,
	}
	options := writes.Options{HeartbeatSizeBytes: 300, ObjectSizeBytes: 3000}
	options.Cluster.MemoryLimitBytes = 2 * humanize.GiByte
	flags := command.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data and the traffic (default: random)")
	printsJSON := flags.Bool("json", false, "print the report as JSON")
	flags.IntVar(&options.Cluster.MemberCount, "members", 5, "members to start")
	flags.Var(sizeFlag[int64]{&options.Cluster.MemoryLimitBytes}, "memory-limit", "limit of each member's cgroup; 0 for no cgroups")
	flags.BoolVar(&options.Cluster.UsesTLS, "tls", false, "require mutual TLS of clients and peers")
	flags.StringArrayVar(&options.Cluster.ExtraArguments, "server-flag", nil, "flag for every member; repeatable")
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "URLs of a running cluster to use instead; the run leaves its keys there, and compacts its history")
	addCertificateFlags(flags, &options.Certificate)
	flags.IntVar(&options.HeartbeatKeyCount, "heartbeat-keys", 500_000, "keys that are written in turn")
	flags.Var(sizeFlag[int]{&options.HeartbeatSizeBytes}, "heartbeat-size", "size of a heartbeat")
	flags.Float64Var(&options.HeartbeatFraction, "heartbeat-fraction", 0.9, "fraction of writes that are heartbeats")
	flags.IntVar(&options.ObjectCount, "objects", 100_000, "keys that get the other writes")
	flags.Var(sizeFlag[int]{&options.ObjectSizeBytes}, "object-size", "size of an object")
	flags.Float64Var(&options.ZipfExponent, "zipf-exponent", 1.1, "skew of the updates over the objects: above 1, or 0 for uniform keys")
	flags.IntVar(&options.WritesPerSecond, "write-rate", 0, "offered writes per second; with 0, each response starts the next write")
	flags.IntVar(&options.ConnectionCount, "connections", 8, "connections to each member")
	flags.IntVar(&options.MaxCallCount, "calls", 256, "limit on the calls in flight on each connection")
	flags.IntVar(&options.WatcherCount, "watchers", 0, "watchers, each of up to 100 keys")
	flags.IntVar(&options.PrefixWatcherCount, "prefix-watchers", 0, "how many of the watchers instead follow all heartbeats or all objects with prev_kv")
	flags.DurationVar(&options.WarmUp, "warm-up", 30*time.Second, "time under writes before the measurement")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the measurement")
	flags.DurationVar(&options.CompactionInterval, "compaction-interval", 15*time.Second, "time between compactions, each to the revision of one interval earlier")
	flags.BoolVar(&options.KillsMember, "kill", false, "after the last write, time the restart of a member after SIGKILL")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "directory for the members' CPU profiles")
	command.RunE = func(command *cobra.Command, serverCommand []string) error {
		options.Endpoints, options.Cluster.Command, options.Progress = splitLists(options.Endpoints), serverCommand, command.ErrOrStderr()
		if len(serverCommand) > 0 && (command.ArgsLenAtDash() != 0 || len(options.Endpoints) > 0) {
			return errors.New("a server command must follow --, and excludes --endpoints")
		}
		if len(options.Endpoints) == 0 {
			if err := setDefaultServerCommand(&options.Cluster); err != nil {
				return err
			}
		}
		if options.ProfileDirectory != "" {
			options.Cluster.ExtraArguments = append(options.Cluster.ExtraArguments, "--enable-pprof")
		}
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64()
		}
		// This process sends the requests, and its garbage collector competes with the members for cores.
		debug.SetGCPercent(400)
		report, err := writes.Run(command.Context(), options)
		if report == nil {
			return err
		}
		return errors.Join(err, (&scenarioFlags{printsJSON: *printsJSON}).printResult(command, report, err == nil))
	}
	return command
}
