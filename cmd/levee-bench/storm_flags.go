package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

// stormFlags holds the flags of the storm command.
type stormFlags struct {
	*scenarioFlags
	// stormOptions lacks its embedded Options, which are in scenarioFlags.
	stormOptions     storm.StormOptions
	dataSet          workload.DataSet
	quotaBytes       int64
	measuresRoofline bool
	listenAddress    string
}

func addStormFlags(command *cobra.Command) *stormFlags {
	f := &stormFlags{scenarioFlags: addScenarioFlags(command)}
	flags, options, traffic := command.Flags(), &f.stormOptions, &f.options.Traffic
	flags.StringVar((*string)(&f.dataSet), "data-set", string(traffic.DataSet), "content of the objects: synthetic, Kubernetes' pods or mix, or fleet")
	flags.BoolVar(&traffic.UsesStockWatchers, "stock-watchers", false, "each watcher is its own clientv3 client with default options, connected to every member")
	flags.DurationVar(&traffic.WatcherLeaseTTL, "watcher-lease-ttl", 0, "TTL of a lease that each stock watcher renews; an expiry makes the run invalid")
	flags.BoolVar(&traffic.WatchersUseProgressNotify, "watcher-progress-notify", false, "the watchers set progress_notify")
	flags.IntVar(&traffic.LeaseCount, "leases", 0, "objects that each have a renewed lease; an expiry makes the run invalid")
	flags.DurationVar(&traffic.LeaseTTL, "lease-ttl", traffic.LeaseTTL, "TTL of those leases, which are renewed after every third of it")
	flags.IntVar(&traffic.ControllerCount, "controllers", traffic.ControllerCount, "controllers that restart")
	flags.DurationVar(&traffic.ArrivalSpread, "arrival-spread", 0, "interval over which the controllers arrive, at random times")
	flags.Float64Var(&traffic.MinRangeFraction, "min-range-fraction", traffic.MinRangeFraction, "each controller takes a random part of its prefix, at least this large")
	flags.IntVar(&traffic.SmallRangeCount, "small-ranges", 0, "each controller instead lists this many small ranges at random keys")
	flags.Var(sizeFlag[int]{&traffic.MinSmallRangeBytes}, "min-small-range", "smallest size of those ranges")
	flags.Var(sizeFlag[int]{&traffic.MaxSmallRangeBytes}, "max-small-range", "largest size of those ranges")
	flags.Var(sizeFlag[int]{&traffic.MeanSmallRangeBytes}, "mean-small-range", "mean size of those ranges; 0 for uniform sizes")
	flags.IntVar(&traffic.PageSize, "page-size", 0, "list with Range in pages of this many keys (default: one RangeStream)")
	flags.Float64Var(&traffic.PaginatedFraction, "paginated-fraction", traffic.PaginatedFraction, "fraction of controllers to which --page-size applies")
	flags.Float64Var(&traffic.SlowControllerFraction, "slow-controller-fraction", 0, "fraction of controllers that read their lists slowly")
	flags.Var(sizeFlag[int]{&traffic.SlowControllerBytesPerSecond}, "slow-controller-rate", "bytes per second that a slow controller reads")
	flags.BoolVar(&traffic.ControllersUsePreviousValues, "controller-prev-kv", false, "controllers watch with prev_kv")
	flags.Var(sizeFlag[int]{&traffic.ControllerWindowBytes}, "controller-window", "HTTP/2 window of a controller's streams; 0 for gRPC's dynamic default")
	flags.BoolVar(&f.options.UsesStandardDecoder, "standard-decoder", false, "controllers use clientv3 and its decoder instead of package client, which costs them more CPU")
	flags.BoolVar(&traffic.ControllersUseCompression, "compression", false, "controllers accept compressed responses; those on clientv3 as with the import of client/compression")
	flags.BoolVar(&traffic.UsesStockControllers, "stock-controllers", false, "controllers use clientv3's default options and decoder, and connect to every member")
	flags.Float64Var(&traffic.PackageClientFraction, "package-client-fraction", 0, "fraction of controllers that use package client with compression, whatever the other flags say")
	flags.IntVar(&traffic.ControllersPerProcess, "controllers-per-process", 0, "most controllers in one process; 0 for no limit")
	flags.IntVar(&f.options.LearnerCount, "learners", 0, "learners to start, which serve the controllers")
	flags.Float64Var(&f.options.Cluster.CPULimitCores, "member-cores", 0, "CPU quota of each member; 0 for none")
	flags.Float64Var(&options.SlowFollowerCores, "slow-follower-cores", 0, "CPU quota of one follower after the load; 0 for none")
	flags.Var(sizeFlag[int]{&options.DiskBytesPerSecond}, "disk-rate", "bytes per second that each member may read and write together after the load; 0 for no limit")
	flags.IntVar(&options.DiskOperationsPerSecond, "disk-operations", 0, "limit on each member's reads, and on its writes, per second; 0 for none")
	flags.Var(&options.RoundTrips, "round-trips", peerproxy.TopologyUsage)
	flags.Var(sizeFlag[int]{&options.LinkBytesPerSecond}, "link-rate", "bytes per second of each member's link, for the bound; it limits nothing")
	flags.BoolVar(&f.measuresRoofline, "roofline", false, "also run each storm on the roofline server, for the bound (default: true for named storms on one machine)")
	flags.Var(sizeFlag[int64]{&f.quotaBytes}, "quota", "--quota-backend-bytes of every member")
	flags.DurationVar(&options.FollowerStopDuration, "stopped-follower", 0, "pause a follower for this long after the warm-up; it resumes when the storm begins")
	flags.IntVar(&options.StalledWatcherCount, "stalled-watchers", 0, "further watchers of all keys that read nothing until the storm has ended")
	flags.IntVar(&options.RepeatCount, "repeats", 0, "further storms after the first, under the same writes")
	flags.DurationVar(&options.RepeatPause, "repeat-pause", time.Minute, "time from the end of a storm to the next")
	flags.BoolVar(&options.EndsAfterLists, "lists-only", false, "end the storm after the last list, for a server whose watches never catch up")
	flags.StringVar((*string)(&options.Fault), "fault", string(storm.FaultNone), "fault in the storm: none, kill-leader, pause-follower, partition, or external for one that you cause")
	flags.DurationVar(&options.FaultDelay, "fault-delay", 10*time.Second, "time from the start of the storm to the fault")
	flags.DurationVar(&options.FaultDuration, "fault-duration", 15*time.Second, "time from the fault to its repair")
	flags.BoolVar(&f.options.Cluster.UsesTLS, "tls", false, "use TLS with certificates on every client and peer connection")
	flags.StringSliceVar(&f.options.Endpoints, "endpoints", nil, "use this cluster instead of starting one; the run compacts its history")
	addCertificateFlags(flags, &f.options.Certificate)
	flags.StringSliceVar(&f.options.ControllerEndpoints, "controller-endpoints", nil, "members that serve the controllers, such as read replicas (default: --endpoints)")
	flags.DurationVar(&traffic.ReadProbeInterval, "read-probe-interval", 0, "pause between linearizable reads of the newest write from each member that serves controllers; 0 for none")
	flags.BoolVar(&traffic.UsesKubernetesWrites, "kubernetes-writes", false, "every write is a compare-and-swap that is repeated after a conflict, and a read precedes each object write")
	flags.DurationVar(&traffic.ConsistentReadInterval, "consistent-read-interval", 0, "time between kube-apiserver's consistent reads from each stock watcher and controller; 0 for none")
	flags.StringVar(&f.listenAddress, "listen", "", "HOST:PORT at which \"levee-bench join\" processes connect to run the controllers")
	flags.IntVar(&options.RemoteProcessCount, "client-processes", 1, "processes that must join at --listen to run the controllers")
	flags.IntVar(&options.RemoteWatcherProcessCount, "watcher-processes", 0, "processes that must join there with --role watchers; with 0, this machine runs the watchers")
	flags.IntVar(&options.RemoteHeartbeatProcessCount, "heartbeat-processes", 0, "processes that must join there with --role heartbeats; with 0, this machine sends the heartbeats")
	return f
}

// buildStorms returns the named storms, or without names the one that the flags describe.
func (f *stormFlags) buildStorms(command *cobra.Command, names, serverCommand []string) (storms []storm.StormOptions, err error) {
	if err := storm.ValidateStormNames(names); err != nil {
		return nil, fmt.Errorf("%w, and a server command must follow --", err)
	}
	flags, plain := command.Flags(), f.stormOptions
	if plain.Options, err = f.buildOptions(command, serverCommand); err != nil {
		return nil, err
	}
	if plain.RemoteProcessCount < 1 || flags.Changed("client-processes") && f.listenAddress == "" {
		return nil, fmt.Errorf("--client-processes (%d) must be at least 1, and needs --listen", plain.RemoteProcessCount)
	}
	for name, count := range map[string]int{"watcher-processes": plain.RemoteWatcherProcessCount, "heartbeat-processes": plain.RemoteHeartbeatProcessCount} {
		if count < 0 || count > 0 && f.listenAddress == "" {
			return nil, fmt.Errorf("--%s (%d) must not be negative, and needs --listen", name, count)
		}
	}
	startsCluster := len(plain.Endpoints) == 0
	if startsCluster && plain.Certificate != (localcluster.Certificate{}) || !startsCluster && f.quotaBytes > 0 {
		return nil, errors.New("--cacert, --cert and --key need --endpoints, and --quota excludes it")
	}
	if f.quotaBytes > 0 {
		plain.Cluster.ExtraArguments = append(plain.Cluster.ExtraArguments, fmt.Sprintf("--quota-backend-bytes=%d", f.quotaBytes))
	}
	plain.StalledWatcherCommand = []string{plain.ClientCommand[0], loadProcessCommandName}
	isOnOneMachine := startsCluster && f.listenAddress == ""
	if f.measuresRoofline && !isOnOneMachine {
		return nil, errors.New("--roofline measures this machine, so it excludes --endpoints and --listen")
	}
	if f.measuresRoofline || !flags.Changed("roofline") && len(names) > 0 && isOnOneMachine {
		plain.RooflineCommand = []string{plain.ClientCommand[0], rooflineServerCommandName}
	}
	if storms = []storm.StormOptions{plain}; len(names) > 0 {
		storms = storm.NewStormSet(names, plain, f.scale)
	}
	return storms, f.applyExplicitFlags(flags, storms)
}

// applyExplicitFlags lets each flag on the command line override the definitions of storms.
func (f *stormFlags) applyExplicitFlags(flags *pflag.FlagSet, storms []storm.StormOptions) (err error) {
	explicitValues := map[*pflag.Flag]string{}
	flags.Visit(func(flag *pflag.Flag) {
		// No definition changes a list, and the seeds of several random storms must differ.
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.Name != "seed" {
			explicitValues[flag] = flag.Value.String()
		}
	})
	for index := range storms {
		if flags.Changed("data-set") {
			storms[index].Traffic.SetDataSet(f.dataSet)
		}
		// The flags point into f, so each storm passes through it.
		f.stormOptions, f.options = storms[index], storms[index].Options
		for flag, text := range explicitValues {
			err = errors.Join(err, flag.Value.Set(text))
		}
		storms[index] = f.stormOptions
		storms[index].Options = f.options
	}
	return err
}
