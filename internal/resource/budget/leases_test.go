package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaseTimersAndConnectionsShareMemory(t *testing.T) {
	const stepBytes = 1 << 20
	plan, err := NewPlan(DefaultBytes, 2<<20)
	require.NoError(t, err)
	fillConnections := func() (reservations []*Reservation) {
		for {
			reservation := plan.Connections.NewReservation(ClientID(len(reservations) + 1))
			if !reservation.TryGrow(stepBytes) {
				return reservations
			}
			reservations = append(reservations, reservation)
		}
	}
	maxBytes := GetMaxLeaseBytes(DefaultBytes)
	withoutLeases := fillConnections()
	require.NoError(t, plan.AdmitLeaseTimers(plan.LeaseBytes))
	require.ErrorIs(t, plan.AdmitLeaseTimers(plan.LeaseBytes+stepBytes), ErrExhausted)
	for _, reservation := range withoutLeases {
		reservation.Release()
	}

	require.NoError(t, plan.AdmitLeaseTimers(maxBytes))
	plan.ExcessLeases.Attach(func(int64) int64 { return maxBytes - plan.LeaseBytes })
	require.InDelta(t, maxBytes-plan.LeaseBytes, (len(withoutLeases)-len(fillConnections()))*stepBytes, stepBytes)
	require.NoError(t, plan.AdmitLeaseTimers(maxBytes))
}
