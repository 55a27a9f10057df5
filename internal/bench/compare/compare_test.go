package compare

import (
	"context"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/clients/clientstest"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

func TestMain(m *testing.M) { os.Exit(clientstest.RunTests(m)) }

func newTestOptions(t *testing.T, rowNames ...string) Options {
	t.Parallel()
	newCluster := func(memberCount int) localcluster.Options {
		return localcluster.Options{
			Command: verifytest.GetServerCommand(t), MemberCount: memberCount,
			ExtraArguments: []string{"--memory-budget=256MiB", "--enable-pprof", "--witness-directory=" + t.TempDir()},
		}
	}
	return Options{
		Candidate: newCluster(3), Baseline: newCluster(1), RowNames: rowNames, DataSets: []DataSet{{3000, 200}},
		RunCount: 1, Seed: 1, RowDuration: 100 * time.Millisecond, ClientCount: 8, Scale: 0.002, Timeout: verifytest.Timeout,
		ClientCommand: clientstest.GetClientCommand(t), Progress: t.Output(),
	}
}

func TestEveryOperationRowIsMeasuredAndVerified(t *testing.T) {
	report, err := Run(t.Context(), newTestOptions(t, GetOperationRowNames()...))
	require.NoError(t, err)
	t.Log(report.FormatTable())
	require.Empty(t, report.Failures)
	require.Greater(t, report.VerifiedCount, 2*3000)
	require.Len(t, report.Rows, len(GetOperationRowNames()))
	for index, row := range report.Rows {
		require.Equal(t, getOperationRows()[index].hasLimit, row.Limit.PerSecond > 0, row.Name)
		require.Positive(t, row.Ratio, row.Name)
		require.Positive(t, row.Candidate.P99Milliseconds, row.Name)
	}
	_, err = json.Marshal(report)
	require.NoError(t, err)
}

func TestStormRow(t *testing.T) {
	options := newTestOptions(t, "storm-small-pages")
	options.BaselineEndsAfterLists = true
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	for _, failure := range report.Failures {
		// These limits depend on the machine's speed.
		require.Regexp(t, "candidate.*(p99 is|writes failed|leader changes)", failure)
	}
	require.Len(t, report.Rows, 1)
	require.Positive(t, report.Rows[0].Baseline.PerSecond)
}

func TestProfilesAreSaved(t *testing.T) {
	options := newTestOptions(t, "get")
	options.ProfileDirectory = t.TempDir()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, report.Failures)
	files, err := os.ReadDir(options.ProfileDirectory)
	require.NoError(t, err)
	require.Len(t, files, options.Candidate.MemberCount+options.Baseline.MemberCount)
}

func TestWrongAnswerFailsTheRun(t *testing.T) {
	options := newTestOptions(t)
	run := &serverRun{Options: &options, report: &Report{}, side: baselineSide, cluster: options.Baseline}
	deleteUnrecorded := func(ctx context.Context, s *session) (Measurement, error) {
		if _, err := s.connections[0].Delete(ctx, s.keyspace.FormatKey(0)); err != nil {
			return Measurement{}, err
		}
		return s.measureClosedLoop(ctx, 1, s.putObject)
	}
	err := run.measureOperations(t.Context(), options.DataSets[0], []operationRow{newRow("lost key", "requests", deleteUnrecorded)})
	require.ErrorContains(t, err, "wrong answers")
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	_, err := Run(t.Context(), Options{RowNames: []string{"gets"}, DataSets: []DataSet{{1, 1}}})
	for _, expected := range []string{`row "gets"`, "runs (0)", "scale (0)", "objects (1)", "object-size (1)"} {
		require.ErrorContains(t, err, expected)
	}
}

func TestReportHasMediansAndWorstRuns(t *testing.T) {
	report := &Report{}
	for server, rates := range map[side][]float64{candidateSide: {3000, 1500, 4000}, baselineSide: {1000, 500, 1200}} {
		for _, rate := range rates {
			report.addMeasurement("put", "requests", DataSet{4, 20}, server, Measurement{PerSecond: rate, Latency: storm.Latency{P99Milliseconds: 6000 / rate}})
		}
	}
	report.addMeasurement("get", "requests", DataSet{4, 20}, candidateSide, Measurement{PerSecond: 123456})
	report.computeSummaries()
	require.Regexp(t, `put +requests +3,000 \(1,500\) +1,000 \(500\) +3.00 \(1.25\) +- +2.00 \(4.00\) +6.00 \(12.0\)`, report.FormatTable())
	require.Regexp(t, `get +requests +123,000 \(123,000\) +- \(-\) +- \(-\)`, report.FormatTable())
}
