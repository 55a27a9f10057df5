package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

const clientProcessCommandName = "client-process"

// newClientProcessCommand returns the command with which a scenario starts its clients.
func newClientProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    clientProcessCommandName,
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return clients.Serve(command.Context(), os.Stdin, os.Stdout)
		},
	}
}

// sizeFlag parses a number of bytes, such as 3000, 3kB or 2GiB.
type sizeFlag[T int | int64] struct{ sizeBytes *T }

func (f sizeFlag[T]) Type() string { return "size" }

// String returns text that Set parses to the same size.
func (f sizeFlag[T]) String() string {
	sizeBytes := uint64(*f.sizeBytes)
	for _, text := range []string{humanize.Bytes(sizeBytes), humanize.IBytes(sizeBytes)} {
		if parsedBytes, _ := humanize.ParseBytes(text); parsedBytes == sizeBytes {
			return text
		}
	}
	return fmt.Sprint(sizeBytes)
}

func (f sizeFlag[T]) Set(text string) error {
	sizeBytes, err := humanize.ParseBytes(text)
	if err == nil && sizeBytes > math.MaxInt {
		err = fmt.Errorf("%d bytes is too large", sizeBytes)
	}
	*f.sizeBytes = T(sizeBytes)
	return err
}

// addCertificateFlags adds etcdctl's TLS flags.
func addCertificateFlags(flags *pflag.FlagSet, certificate *localcluster.Certificate) {
	flags.StringVar(&certificate.AuthorityPath, "cacert", "", "authority of the certificates of https endpoints")
	flags.StringVar(&certificate.CertificatePath, "cert", "", "client certificate for https endpoints")
	flags.StringVar(&certificate.KeyPath, "key", "", "key of that certificate")
}

// scenarioFlags holds the flags that the storm and catch-up commands share.
type scenarioFlags struct {
	options    storm.Options
	scale      float64
	printsJSON bool
}

func addScenarioFlags(command *cobra.Command) *scenarioFlags {
	f := &scenarioFlags{}
	options, traffic := &f.options, &f.options.Traffic
	*traffic = workload.NewDefaultTraffic(0)
	options.Cluster.MemoryLimitBytes = 2 * humanize.GiByte
	flags := command.Flags()
	flags.SortFlags = false
	flags.Float64Var(&f.scale, "scale", 1, "multiplies the default objects, write rate, watchers and controllers; 0.05 suits a laptop")
	flags.Uint64Var(&traffic.Seed, "seed", 0, "seed of the data and the traffic (default: random)")
	flags.BoolVar(&f.printsJSON, "json", false, "print the report as JSON")

	flags.IntVar(&options.Cluster.MemberCount, "members", 5, "members to start")
	flags.Var(sizeFlag[int64]{&options.Cluster.MemoryLimitBytes}, "memory-limit", "limit of each member's cgroup; 0 for no cgroups")
	flags.StringVar(&options.Cluster.DataDirectory, "data-directory", "", "new or empty directory that keeps the members' data and logs (default: a temporary one in $TMPDIR or /var/tmp)")
	flags.StringArrayVar(&options.Cluster.ExtraArguments, "server-flag", nil, "flag for every member, such as --server-flag=--enable-pprof; repeatable")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Minute, "limit on the storm or the catch-up")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 2*time.Minute, "limit on each wait for the watches, the final lists and the outcomes of failed writes")

	flags.IntVar(&traffic.ObjectCount, "objects", traffic.ObjectCount, "objects under all prefixes")
	flags.IntVar(&traffic.ObjectPrefixCount, "prefixes", traffic.ObjectPrefixCount, "prefixes that share the objects equally")
	flags.Var(sizeFlag[int]{&traffic.MeanObjectSizeBytes}, "object-size", "mean size of an object")
	flags.Float64Var(&traffic.ObjectSizeSkew, "object-size-skew", traffic.ObjectSizeSkew, "sigma of the log-normal object sizes; 0 for equal sizes")
	flags.Var(sizeFlag[int]{&traffic.HeartbeatSizeBytes}, "heartbeat-size", "mean size of a heartbeat")
	flags.Float64Var(&traffic.CompressionRatio, "compression-ratio", traffic.CompressionRatio, "how well objects compress, from 1 to 6")
	flags.IntVar(&traffic.WritesPerSecond, "write-rate", traffic.WritesPerSecond, "offered writes per second")
	flags.IntVar(&traffic.WriteClientCount, "write-clients", traffic.WriteClientCount, "clients that share the writes, each connected to every member")
	flags.Float64Var(&traffic.HeartbeatFraction, "heartbeat-fraction", traffic.HeartbeatFraction, "fraction of writes that are heartbeats")
	flags.Float64Var(&traffic.CompareFraction, "compare-fraction", traffic.CompareFraction, "fraction of object writes that are compare-and-swap")
	flags.Float64Var(&traffic.ChurnFraction, "churn-fraction", traffic.ChurnFraction, "fraction of object writes that delete or recreate an object")
	flags.Float64Var(&traffic.ZipfExponent, "zipf-exponent", traffic.ZipfExponent, "skew of the updates over the objects: above 1, or 0 for uniform keys")
	flags.IntVar(&traffic.WatcherCount, "watchers", traffic.WatcherCount, "long-lived watchers")
	flags.IntVar(&traffic.PrefixWatcherCount, "prefix-watchers", traffic.PrefixWatcherCount, "how many of the watchers follow a whole prefix with prev_kv")
	flags.IntVar(&traffic.WatchersPerStream, "watchers-per-stream", traffic.WatchersPerStream, "watchers that share a connection and a stream")
	flags.DurationVar(&traffic.WarmUp, "warm-up", traffic.WarmUp, "time under writes before the storm or the fault")
	flags.DurationVar(&traffic.Retention, "retention", traffic.Retention, "history that compaction keeps")
	flags.DurationVar(&traffic.CompactionInterval, "compaction-interval", traffic.CompactionInterval, "time between compactions; 0 for none")
	return f
}

// buildOptions takes the server command, which may be empty, from serverCommand.
func (f *scenarioFlags) buildOptions(command *cobra.Command, serverCommand []string) (storm.Options, error) {
	options, flags := f.options, command.Flags()
	if !(f.scale > 0 && f.scale <= 100) {
		return options, fmt.Errorf("scale (%g) must be above 0 and at most 100", f.scale)
	}
	traffic := &options.Traffic
	for name, count := range map[string]*int{
		"objects": &traffic.ObjectCount, "write-rate": &traffic.WritesPerSecond, "watchers": &traffic.WatcherCount, "controllers": &traffic.ControllerCount,
	} {
		if !flags.Changed(name) {
			*count = workload.ScaleCount(*count, f.scale)
		}
	}
	if !flags.Changed("seed") {
		traffic.Seed = rand.Uint64()
	}
	executable, err := os.Executable()
	if err != nil {
		return options, err
	}
	options.ClientCommand = []string{executable, clientProcessCommandName}
	options.Progress = command.ErrOrStderr()

	if len(serverCommand) > 0 && command.ArgsLenAtDash() != flags.NArg()-len(serverCommand) {
		return options, fmt.Errorf("unexpected argument %q: a server command must follow --", serverCommand[0])
	}
	options.Endpoints, options.ControllerEndpoints = splitLists(options.Endpoints), splitLists(options.ControllerEndpoints)
	if flags.Changed("endpoints") {
		if len(options.Endpoints) == 0 || len(serverCommand) > 0 || slices.ContainsFunc([]string{"members", "learners", "memory-limit", "data-directory", "server-flag", "tls"}, flags.Changed) {
			return options, errors.New("--endpoints needs a URL, and excludes a server command, --members, --learners, --memory-limit, --data-directory, --server-flag and --tls")
		}
		return options, nil
	}
	if entries, _ := os.ReadDir(options.Cluster.DataDirectory); len(entries) > 0 {
		return options, fmt.Errorf("data-directory %q is not empty", options.Cluster.DataDirectory)
	}
	options.Cluster.Command = serverCommand
	err = setDefaultServerCommand(&options.Cluster)
	return options, err
}

// splitLists drops the spaces and the empty elements of comma-separated lists.
func splitLists(lists []string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(character rune) bool { return character == ',' || character == ' ' })
}

// setDefaultServerCommand gives options Levee's command, unless it has one.
func setDefaultServerCommand(options *localcluster.Options) (err error) {
	if len(options.Command) == 0 {
		// The limit is also the default budget inside the cgroup, but there may be no cgroup.
		options.MemoryLimitFlag = "--memory-budget"
		options.Command, err = findLeveeCommand()
	}
	return err
}

var errInvalidRun = errors.New("the run is invalid")

// printReport returns errInvalidRun for an invalid report, and runErr if that is not nil.
func (f *scenarioFlags) printReport(command *cobra.Command, report *storm.Report, runErr error) error {
	if report == nil {
		return runErr
	}
	return errors.Join(runErr, f.printResult(command, report, report.IsValid))
}

// printResult returns errInvalidRun unless isValid.
func (f *scenarioFlags) printResult(command *cobra.Command, report interface{ FormatTable() string }, isValid bool) (err error) {
	if f.printsJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), "\n", report.FormatTable())
	}
	if !isValid {
		err = errors.Join(err, errInvalidRun)
	}
	return err
}
