package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/storm"
)

func parseScenarioFlags(t *testing.T, arguments ...string) storm.Options {
	command := &cobra.Command{}
	flags := addScenarioFlags(command)
	require.NoError(t, command.ParseFlags(arguments))
	options, err := flags.buildOptions(command, command.Flags().Args())
	require.NoError(t, err)
	return options
}

func TestScaleAppliesOnlyToDefaults(t *testing.T) {
	options := parseScenarioFlags(t, "--scale", "0.07", "--watchers", "9", "--memory-limit", "1gib", "--", "etcd", "--log-level=warn")
	traffic := options.Traffic
	require.Equal(t, []int{140_000, 1050, 9, 21}, []int{traffic.ObjectCount, traffic.WritesPerSecond, traffic.WatcherCount, traffic.ControllerCount})
	require.Equal(t, int64(1<<30), options.Cluster.MemoryLimitBytes)
	require.Equal(t, []string{"etcd", "--log-level=warn"}, options.Cluster.Command)
}

func TestSeedIsNewUnlessGiven(t *testing.T) {
	require.NotEqual(t, parseScenarioFlags(t, "--", "etcd").Traffic.Seed, parseScenarioFlags(t, "--", "etcd").Traffic.Seed)
	require.Zero(t, parseScenarioFlags(t, "--seed", "0", "--", "etcd").Traffic.Seed)
}

func TestScenariosRefuseInvalidFlagsBeforeStartingAnything(t *testing.T) {
	usedDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(usedDirectory, "file"), nil, 0o600))
	for expected, arguments := range map[string][]string{
		"scale (0)":                      {"storm", "--scale", "0"},
		"unhandled size name":            {"storm", "--memory-limit", "2 parsecs"},
		"must follow --":                 {"storm", "etcd"},
		"--endpoints needs a URL":        {"storm", "--endpoints", ","},
		"is not empty":                   {"storm", "--data-directory", usedDirectory, "--", "false"},
		"heartbeat-fraction (2)":         {"storm", "--heartbeat-fraction", "2", "--", "false"},
		`fault ("flood") must be one of`: {"storm", "--fault", "flood", "--", "false"},
		`data-set ("nodes")`:             {"storm", "--data-set", "nodes", "--", "false"},
		"needs stock-watchers":           {"storm", "--watcher-lease-ttl", "10s", "--", "false"},
		"cloud-disk: disk-rate":          {"storm", "plain", "cloud-disk", "--memory-limit", "0", "--", "false"},
		"at least 3 members":             {"catch-up", "--members", "2", "--", "false"},
		`needs scenario "join"`:          {"catch-up", "--interrupt", "kill-sender", "--", "false"},
	} {
		root := newRootCommand()
		root.SetArgs(arguments)
		root.SetErr(io.Discard)
		require.ErrorContains(t, root.ExecuteContext(t.Context()), expected)
	}
}
