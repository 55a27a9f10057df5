package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/compare"
)

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compare [flags] -- BASELINE_COMMAND... [-- CANDIDATE_COMMAND...]",
		Short: "Measure the same operations on two servers alternately",
		Long: `Compare starts a cluster of each server in turn, loads a data set and measures each
row with the same client code. It prints the median and the worst run of each server,
and their ratio. The exit status is non-zero after a failed request or a wrong answer.

The candidate is the levee binary beside this one or on PATH, unless its command
follows a second "--". The storms run only if --rows names them. "storm-set" stands for
those from plain to random:
  ` + strings.Join(compare.GetStormRowNames(), "\n  "),
		Example: `  levee-bench compare -- env GOGC=400 etcd --quota-backend-bytes=17179869184
  levee-bench compare --rows storm-set --scale 0.1 -- env GOGC=400 etcd
  levee-bench compare --rows put,txn --data-sets 100000x1kB -- old/levee serve -- new/levee serve`,
	}
	var options compare.Options
	var dataSets []string
	var printsJSON bool
	options.Candidate.MemoryLimitBytes, options.Baseline.MemoryLimitBytes = 2*humanize.GiByte, 20*humanize.GiByte
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&options.RowNames, "rows", compare.GetOperationRowNames(), "rows to measure")
	flags.StringSliceVar(&dataSets, "data-sets", []string{"20000x256B", "500000x3kB"}, "object count and mean size of each data set; storms use --scale instead")
	flags.IntVar(&options.RunCount, "runs", 3, "runs of each server")
	flags.DurationVar(&options.RowDuration, "duration", 5*time.Second, "duration of each row")
	flags.DurationVar(&options.WarmUp, "warm-up", 20*time.Second, "duration of the unmeasured reads after each load")
	flags.IntVar(&options.ClientCount, "clients", 512, "concurrent requests in the throughput rows")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies the watchers, controllers, leases and scratch keys, the history for catch-up and the storms")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the first run's data (default: random)")
	flags.BoolVar(&printsJSON, "json", false, "print the report as JSON")
	flags.IntVar(&options.Candidate.MemberCount, "members", 5, "members of each cluster")
	flags.Var(sizeFlag[int64]{&options.Candidate.MemoryLimitBytes}, "memory-limit", "limit of each candidate member's cgroup; 0 for no cgroups")
	flags.Var(sizeFlag[int64]{&options.Baseline.MemoryLimitBytes}, "baseline-memory-limit", "limit of each baseline member's cgroup; 0 for no cgroups")
	flags.BoolVar(&options.BaselineEndsAfterLists, "baseline-lists-only", true, "end the baseline's storms after the last list, because etcd's watches never catch up")
	measuresRoofline := flags.Bool("roofline", true, "also run each storm on the roofline server, for its bound")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Minute, "limit on each load, row and storm")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "directory for the members' CPU profiles of each row except the restart and the storms")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.DataSets, err = parseDataSets(dataSets); err != nil {
			return err
		}
		options.Baseline.Command = arguments
		if index := slices.Index(arguments, "--"); index >= 0 {
			options.Baseline.Command, options.Candidate.Command = arguments[:index], arguments[index+1:]
		}
		if command.ArgsLenAtDash() != 0 || len(options.Baseline.Command) == 0 {
			return errors.New("the baseline's command must follow --, as in: levee-bench compare -- etcd")
		}
		if err := setDefaultServerCommand(&options.Candidate); err != nil {
			return err
		}
		options.Baseline.MemberCount = options.Candidate.MemberCount
		if options.ProfileDirectory != "" {
			options.Candidate.ExtraArguments, options.Baseline.ExtraArguments = []string{"--enable-pprof"}, []string{"--enable-pprof"}
		}
		if !flags.Changed("seed") {
			options.Seed = rand.Uint64()
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.ClientCommand, options.Progress = []string{executable, clientProcessCommandName}, command.ErrOrStderr()
		if *measuresRoofline {
			options.RooflineCommand = []string{executable, rooflineServerCommandName}
		}
		// This process sends the requests, and its garbage collector competes with the members for cores.
		debug.SetGCPercent(400)
		report, err := compare.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return (&scenarioFlags{printsJSON: printsJSON}).printResult(command, report, report.IsValid)
	}
	return command
}

func parseDataSets(texts []string) ([]compare.DataSet, error) {
	dataSets := make([]compare.DataSet, len(texts))
	for i, text := range texts {
		countText, sizeText, _ := strings.Cut(strings.TrimSpace(text), "x")
		var countErr error
		dataSets[i].ObjectCount, countErr = strconv.Atoi(countText)
		if sizeErr := (sizeFlag[int]{&dataSets[i].MeanObjectSizeBytes}).Set(sizeText); countErr != nil || sizeErr != nil {
			return nil, fmt.Errorf("data set %q must be COUNTxSIZE, such as 500000x3kB", text)
		}
	}
	return dataSets, nil
}
