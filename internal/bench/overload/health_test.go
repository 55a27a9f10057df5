package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/tools/localcluster"
)

// The other tests ignore this condition. It fails only while the members lack CPU time, which a quota ensures.
func TestHealthChecksAnswerUnderAllLoads(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "a health check failed", func(t *testing.T) {
		cases := slices.DeleteFunc(GetCases(0.02, budgetBytes), func(c Case) bool { return c.Name != "all-loads" })
		options := newTestOptions(t, cases...)
		options.Duration = 15 * time.Second
		options.Cluster.CPULimitCores = 0.2
		if cluster, err := localcluster.New(options.Cluster); err != nil {
			t.Logf("running without a CPU quota: %v", err)
			options.Cluster.CPULimitCores = 0
		} else {
			require.NoError(t, cluster.Close())
		}
		report, err := RunCases(t.Context(), options)
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(report.GetFailedConditions()), "health checks answer", "a health check failed")
	})
}
