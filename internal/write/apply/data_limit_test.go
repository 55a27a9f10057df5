package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/lease"
)

func TestLeasesAboveTheDataLimitAreNeitherAppliedNorLoaded(t *testing.T) {
	const maxCount = 100
	const limit = budget.DataLimit(5 * maxCount * lease.TimerSizeBytes)
	m := applytest.NewMember(t)
	m.Timers.CheckSize = limit.CheckLeaseTimers
	for id := range mvcc.LeaseID(maxCount) {
		m.RequireGrant(id + 1)
	}
	require.NoError(t, m.Applier.Reload())

	smaller := lease.NewTimers(0)
	smaller.CheckSize = (limit / 2).CheckLeaseTimers
	require.ErrorIs(t, smaller.Load(m.Store, 1), budget.ErrDataTooLarge)
	require.Equal(t, maxCount/2, smaller.GetCount())

	_, err := m.GrantLease(t.Context(), maxCount+1, 60)
	require.ErrorIs(t, err, budget.ErrDataTooLarge)
	require.Equal(t, maxCount, m.Timers.GetCount())
}
