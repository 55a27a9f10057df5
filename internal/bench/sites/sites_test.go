package sites

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/verifytest"
)

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

func TestNeededTimesOfThreeSites(t *testing.T) {
	var topology peerproxy.Topology
	require.NoError(t, topology.Set("30ms,50ms,70ms"))
	for kind, expected := range map[operationKind][]time.Duration{operationPut: {30, 60, 80, 30, 60}, operationGet: {30, 30, 50, 30, 30}} {
		for memberIndex, milliseconds := range expected {
			require.Equal(t, milliseconds*time.Millisecond, getNeededTime(topology, kind, memberIndex), "kind %d, member %d", kind, memberIndex)
		}
	}
}

func TestNoRequestIsFasterThanItsRoundTrips(t *testing.T) {
	options := Options{
		Servers:  []Server{{Name: "levee", Command: append(verifytest.GetServerCommand(t), "--memory-budget=128MiB")}},
		RowNames: []string{"put-50-clients", "get-5-clients"}, RunCount: 1, RowDuration: 2 * time.Second, ValueSizeBytes: 100, Progress: t.Output(),
	}
	require.NoError(t, options.Topology.Set("10ms,20ms,30ms"))
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	for _, row := range report.rows {
		for memberIndex, latencies := range report.measurements[measurementKey{rowName: row.name}][0].latenciesByMember {
			require.NotEmpty(t, latencies)
			for _, latency := range latencies {
				require.GreaterOrEqual(t, latency, getNeededTime(options.Topology, row.measured.kind, memberIndex), "%s, member %d", row.name, memberIndex)
			}
		}
	}
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Regexp(t, `put-50-clients +p50 ms, member 2 +30 +\d+`, table.String())
}
