package storm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPriorityStormVerifiesTheProbesOfEachTenant(t *testing.T) {
	report, err := RunStorm(t.Context(), newSmallStorms(t, "priority")[0])
	requireCorrectRun(t, report, err)
	require.Len(t, report.Storm.Tenants, 3)
	require.GreaterOrEqual(t, report.Verified.ListCount, report.Traffic.ControllerCount+report.Traffic.GetKeyspace().GetPrefixCount()+3)
	require.Contains(t, report.FormatDiagnosis(), "high")
}
