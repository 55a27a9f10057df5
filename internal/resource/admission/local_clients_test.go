package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

// The bound is that of TestBottleneckStaysBusyWithAShortQueue. The result depends on the order of goroutines.
func TestLocalClientsOnFewCoresKeepAShortQueue(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the p95 CPU delay exceeds its bound", func(t *testing.T) {
		result := simulateScenario(t, scenario{coreCount: 4, foregroundCores: 2, hasLocalClients: true, durationFactor: 4})
		require.Less(t, result.delay[CPU], 4.0, "the p95 CPU delay exceeds its bound")
	})
}
