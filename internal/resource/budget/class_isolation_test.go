package budget

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFloodsOfAllOtherPoolsLeaveEachClassWorking(t *testing.T) {
	const callBytes = 32 << 10
	plan, err := NewPlan(MinimumBytes, 2<<20)
	require.NoError(t, err)
	for _, class := range []RequestPools{plan.Reads, plan.Writes, plan.Watches, plan.Control, plan.Renewals, plan.Health, plan.Logins} {
		needed := []*Pool{class.Streams, class.Messages, class.Responses}
		var held []*Reservation
		for _, pool := range plan.GetPools() {
			for isFull := slices.Contains(needed, pool); !isFull; {
				reservation, isReserved := pool.TryReserve(ClientID(len(held)+1), 4<<10)
				held, isFull = append(held, reservation), !isReserved
			}
		}
		for _, pool := range slices.DeleteFunc(needed, func(pool *Pool) bool { return pool == nil }) {
			reservation, isReserved := pool.TryReserve(0, callBytes)
			require.True(t, isReserved, pool.name)
			held = append(held, reservation)
		}
		for _, reservation := range held {
			reservation.Release()
		}
	}
}
