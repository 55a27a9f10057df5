package main

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
)

func parseStormFlags(t *testing.T, arguments ...string) []storm.StormOptions {
	command := &cobra.Command{}
	flags := addStormFlags(command)
	require.NoError(t, command.ParseFlags(append(arguments, "--", "etcd")))
	names, serverCommand := splitStormArguments(command, command.Flags().Args())
	storms, err := flags.buildStorms(command, names, serverCommand)
	require.NoError(t, err)
	return storms
}

func TestFlagsOverrideEachNamedStorm(t *testing.T) {
	storms := parseStormFlags(t, "production,namespaces", "random", "random",
		"--scale=0.5", "--seed=7", "--tls=false", "--data-set=pods", "--slow-controller-rate=12345678", "--server-flag=--a", "--quota=1GB")
	for _, options := range storms {
		require.False(t, options.Cluster.UsesTLS)
		require.Equal(t, workload.DataSetPods, options.Traffic.DataSet)
		require.Equal(t, 12345678, options.Traffic.SlowControllerBytesPerSecond)
		require.Equal(t, []string{"--a", "--quota-backend-bytes=1000000000"}, options.Cluster.ExtraArguments)
		require.NotEmpty(t, options.RooflineCommand)
	}
	production := storms[0].Traffic
	require.Equal(t, 15*time.Second, production.ArrivalSpread)
	require.InEpsilon(t, 3e9, production.ObjectCount*production.MeanObjectSizeBytes, 0.001)
	require.Equal(t, 1500, storms[1].Traffic.ControllerCount)
	require.Equal(t, []uint64{7, 8}, []uint64{storms[2].Traffic.Seed, storms[3].Traffic.Seed})
}

func TestStormWithoutANameIsPlainWithoutARoofline(t *testing.T) {
	storms := parseStormFlags(t, "--seed=7")
	require.Len(t, storms, 1)
	require.Equal(t, workload.NewDefaultTraffic(7), storms[0].Traffic)
	require.Empty(t, storms[0].RooflineCommand)
	require.Len(t, parseStormFlags(t, "all"), len(storm.GetStormNames()))
}
