package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLimitAllowsEveryValueThatCanBeSent(t *testing.T) {
	for totalBytes := int64(MinimumBytes); totalBytes <= 16<<30; totalBytes += totalBytes / 4 {
		plan, err := NewPlan(totalBytes, 2<<20)
		require.NoError(t, err)
		for _, pool := range []*Pool{plan.ListSend, plan.WatchSend} {
			require.NoError(t, DataLimit(totalBytes).CheckReadSize(int(pool.GetLimitBytes())), "totalBytes=%d", totalBytes)
		}
		require.ErrorIs(t, DataLimit(totalBytes).CheckReadSize(int(totalBytes/6)), ErrDataTooLarge)
	}
}
