package overload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The other tests ignore this condition. It fails only while the CPUs are saturated.
func TestHealthChecksAnswerUnderAllLoads(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "a health check failed", func(t *testing.T) {
		cases := slices.DeleteFunc(GetCases(0.02, budgetBytes), func(c Case) bool { return c.Name != "all-loads" })
		report, err := RunCases(t.Context(), newTestOptions(t, cases...))
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(report.GetFailedConditions()), "health checks answer", "a health check failed")
	})
}
