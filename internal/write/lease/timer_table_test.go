package lease

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestTimerTableMatchesMap(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 1)), newTimerTable(), map[mvcc.LeaseID]int64{}
	for step := range 30_000 {
		id, deadline := mvcc.LeaseID(random.IntN(min(1+step/2, 5*slotsPerPage))), random.Int64N(100_000)
		found := table.findTimer(id)
		expectedDeadline, exists := expected[id]
		require.Equal(t, exists, found != nil && found.deadlineMilliseconds == expectedDeadline, "step %d", step)
		switch expected[id] = deadline; {
		case !exists:
			table.addTimer(timer{Record: Record{Grant: Grant{ID: id}}, deadlineMilliseconds: deadline})
		case random.IntN(2) == 0:
			found.deadlineMilliseconds = deadline
			table.recordDeadline(found)
		default:
			table.removeTimer(id)
			delete(expected, id)
		}
		if step%100 == 0 && len(expected) > 0 {
			require.Equal(t, slices.Min(slices.Collect(maps.Values(expected))), table.findOverdueTimer(math.MaxInt64).deadlineMilliseconds)
		}
		if step == 10_000 {
			table.updateTimers(func(updated *timer) {
				updated.deadlineMilliseconds = random.Int64N(100_000)
				expected[updated.ID] = updated.deadlineMilliseconds
			})
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(slices.Values(table.listIDs())))
	require.Greater(t, len(table.pages), 2)
	for _, deadline := range slices.Sorted(maps.Values(expected)) {
		require.Nil(t, table.findOverdueTimer(deadline))
		earliest := table.findOverdueTimer(deadline + 1)
		require.Equal(t, deadline, expected[earliest.ID])
		table.removeTimer(earliest.ID)
	}
	require.Nil(t, table.findTimer(0))
	require.Len(t, table.pages, 1)
}

func BenchmarkTwoMillionTimers(b *testing.B) {
	const leaseCount = 2_000_000
	random, timers := rand.New(rand.NewPCG(1, 1)), NewTimers(time.Second)
	for id := range mvcc.LeaseID(leaseCount) {
		timers.Add(Record{Grant: Grant{ID: id}, TTLSeconds: 10 + random.Int64N(3600)})
	}
	b.Run("renew", func(b *testing.B) {
		for b.Loop() {
			queries := []query{{kind: queryRenew, id: mvcc.LeaseID(random.IntN(leaseCount))}}
			require.NoError(b, timers.answerQueries(0, queries, make([]answer, 1), func(mvcc.LeaseID) bool { return true }))
		}
	})
	b.Run("start-term", func(b *testing.B) {
		for b.Loop() {
			timers.StartTerm(0)
		}
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			timers.listIDs()
		}
	})
}
