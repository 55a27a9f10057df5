package space

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
)

func (c *deletionCluster) checkDeletion(t *testing.T, sizes mvcc.DeletionSizes) error {
	release, err := c.limits[0].AdmitDeletion(t.Context(), true, func() (mvcc.DeletionSizes, error) { return sizes, nil })
	if err == nil {
		release()
	}
	return err
}

func TestOnlyALargeDeletionMustFitOnAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&deletionCluster{format: version.Format3, liveBytes: 100 << 20, leasedBytes: 50 << 20}).startMembers(t, 300, 300, 5)
		require.ErrorIs(t, c.checkDeletion(t, mvcc.DeletionSizes{UnleasedBytes: 30 << 20}), mvcc.ErrDeletionTooLarge)
		require.NoError(t, c.checkDeletion(t, mvcc.DeletionSizes{UnleasedBytes: 10 << 20}))
		require.NoError(t, c.checkDeletion(t, mvcc.DeletionSizes{LeasedBytes: 50 << 20}))
	})
}

func TestRangeIsMeasuredOnlyIfAMinorityCanLimitIt(t *testing.T) {
	// At -60, the third member accepts no entries.
	for capacityMebibytes, expected := range map[int]error{200: nil, 0: context.Canceled, -60: nil} {
		synctest.Test(t, func(t *testing.T) {
			c := (&deletionCluster{format: version.Format3, liveBytes: 100 << 20}).startMembers(t, 200, 200, capacityMebibytes)
			_, err := c.limits[1].AdmitDeletion(t.Context(), true, func() (mvcc.DeletionSizes, error) { return mvcc.DeletionSizes{}, context.Canceled })
			require.Equal(t, expected, err, "capacityMebibytes=%d", capacityMebibytes)
		})
	}
}

func TestOtherDeletionsLeaveTheSpaceOfLeasedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&deletionCluster{format: version.Format3, liveBytes: 1 << 30, leasedBytes: 150 << 20}).startMembers(t, 200)
		require.ErrorIs(t, c.checkDeletion(t, mvcc.DeletionSizes{UnleasedBytes: 51 << 20}), mvcc.ErrDeletionTooLarge)
		require.NoError(t, c.checkDeletion(t, mvcc.DeletionSizes{LeasedBytes: 150 << 20, UnleasedBytes: 50 << 20}))
	})
}
