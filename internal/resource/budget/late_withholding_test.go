package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A collection can take seconds on saturated cores. See journal/bugs/memory-above-its-plan.md.
func TestLedgerLendsNothingAboveThePlanDuringACollection(t *testing.T) {
	t.Parallel()
	plan, err := NewPlan(MinimumBytes, 2<<20)
	require.NoError(t, err)
	usage := memoryUsage{anonymousBytes: plan.TotalBytes * 84 / 100, runtimeBytes: plan.TotalBytes * 70 / 100, liveBytes: plan.TotalBytes / 2, collectionCount: 1}
	plan.SetWithheldBytes(plan.computePressure(pressureState{collectionCount: 1}, usage, plan.GetStatus()).withheldBytes)
	borrowableBytes := plan.WriteBuffers.GetAvailableBytes()
	require.LessOrEqual(t, usage.anonymousBytes+borrowableBytes, plan.TotalBytes*85/100, "the pools may still borrow more than is left")
}
