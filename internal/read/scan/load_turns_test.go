package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/fairqueue"
)

func TestWeightsApplyAroundTheLoadsOfAnotherPriority(t *testing.T) {
	t.Parallel()
	light, heavy := fairqueue.Tenant{Weight: 1}, fairqueue.Tenant{Weight: 32}
	turns, turnCounts := newLoadTurns(), map[fairqueue.Tenant]int{}
	for range 33 {
		// An exchange of the first and the last candidate would not delay the second.
		candidates := loadCandidates{
			{tenant: light, deadline: 1, isDue: true}, {tenant: fairqueue.Tenant{Priority: light.Priority + 1}, deadline: 2, isDue: true}, {tenant: heavy, deadline: 3, isDue: true},
		}
		turnCounts[turns.takeTurn(candidates, candidates.findEarliest()).tenant]++
	}
	require.Greater(t, turnCounts[heavy], turnCounts[light], "the tenant with weight 1 has had most turns")
}
