package snapshot

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortRowsMergesAnyNumberOfRuns(t *testing.T) {
	t.Parallel()
	getRow := func(index int) (key, value []byte) {
		return binary.BigEndian.AppendUint32(nil, uint32(index)), bytes.Repeat([]byte{byte(index)}, index%700)
	}
	for _, rowCount := range []int{0, 1, 2000} {
		consumedCount := 0
		produce := func(addRow rowFunc) error {
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(rowCount) {
				require.NoError(t, addRow(getRow(index)))
			}
			return nil
		}
		require.NoError(t, sortRows(t.Context(), filepath.Join(t.TempDir(), "sort"), 64<<10, produce, func(key, value []byte) error {
			expectedKey, expectedValue := getRow(consumedCount)
			require.Equal(t, expectedKey, key)
			require.Equal(t, string(expectedValue), string(value))
			consumedCount++
			return nil
		}))
		require.Equal(t, rowCount, consumedCount)
	}
}
