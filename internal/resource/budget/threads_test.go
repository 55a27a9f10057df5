package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadCountFollowsTheCoresAndTheBudget(t *testing.T) {
	for _, test := range []struct {
		budgetMebibytes int64
		coreCount       float64
		expectedCount   int
	}{{2048, 0.5, 2}, {2048, 1, 2}, {2048, 2.5, 3}, {128, 64, 4}, {2048, 64, 8}, {8192, 64, 32}} {
		require.Equal(t, test.expectedCount, computeThreadCount(test.budgetMebibytes*mebibyte, test.coreCount), "%+v", test)
	}
}
