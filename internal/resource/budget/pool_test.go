package budget

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPoolAlternatesBetweenClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		everything, _ := pool.TryReserve(0, 10)
		order := make(chan ClientID, 5)
		for _, client := range []ClientID{1, 1, 1, 2, 2} {
			go func() {
				if reservation, err := pool.Reserve(t.Context(), client, 10); err == nil {
					order <- client
					reservation.Release()
				}
			}()
			synctest.Wait()
		}
		everything.Release()
		require.Equal(t, []ClientID{1, 2, 1, 2, 1}, []ClientID{<-order, <-order, <-order, <-order, <-order})
		synctest.Wait()
		require.Zero(t, pool.GetUsedBytes())
	})
}

func TestSmallReservationDoesNotOvertakeUntilTheLargeOneLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		_, _ = pool.TryReserve(0, 5)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 2)
		go func() { _, err := pool.Reserve(ctx, 1, 10); results <- err }()
		synctest.Wait()
		go func() { _, _ = pool.Reserve(t.Context(), 2, 1) }()
		synctest.Wait()
		_, ok := pool.TryReserve(3, 1)
		require.False(t, ok)
		require.EqualValues(t, 5, pool.GetUsedBytes())
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
		require.Equal(t, PoolStatus{Name: "test", LimitBytes: 10, UsedBytes: 6}, pool.GetStatus())
	})
}

func TestPoolRefusesOversizedAndTimedOutReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 10)
		startTime := time.Now()
		_, err := pool.Reserve(t.Context(), 1, 11)
		require.ErrorIs(t, err, ErrExhausted)
		reservation, _ := pool.TryReserve(0, 10)
		_, err = pool.Reserve(t.Context(), 1, 1)
		require.ErrorIs(t, err, ErrExhausted)
		require.Equal(t, QueueTimeout, time.Since(startTime))
		reservation.Shrink(4)
		require.Equal(t, PoolStatus{Name: "test", LimitBytes: 10, UsedBytes: 4, RefusalCount: 2}, pool.GetStatus())
		reservation.Release()
		reservation.Release()
		require.Zero(t, pool.GetUsedBytes())
	})
}

// fillPool reserves sizeBytes for one new client after another, until the pool refuses.
func fillPool(pool *Pool, sizeBytes int64) (reservations []*Reservation) {
	for {
		reservation, isReserved := pool.TryReserve(ClientID(1000+len(pool.heldBytes)), sizeBytes)
		if !isReserved {
			return reservations
		}
		reservations = append(reservations, reservation)
	}
}

func TestPoolKindsBorrowTheirPartOfTheSharedMemory(t *testing.T) {
	for kind, expectedBytes := range map[PoolKind]int64{Transient: 410, ResidentConnection: 710, Resident: 685, Essential: 810} {
		pool := NewLedger(800, 0).AddPool("test", kind, 10, 0)
		fillPool(pool, 1)
		require.Equal(t, expectedBytes, pool.GetUsedBytes())
		require.Equal(t, expectedBytes, pool.GetLimitBytes())
	}
}

func TestFloorAndEssentialPoolSurviveFloodsAndWithholding(t *testing.T) {
	ledger := NewLedger(800, 0)
	flooded, other, essential := ledger.AddPool("flooded", ResidentConnection, 10, 0), ledger.AddPool("other", Transient, 10, 0), ledger.AddPool("essential", Essential, 0, 0)
	fillPool(flooded, 1)
	ledger.SetWithheldBytes(800)
	require.Len(t, fillPool(other, 1), 10)
	require.Len(t, fillPool(essential, 1), 100)
}

func TestFloodsOfCallsLeaveMemoryForConnections(t *testing.T) {
	const unitBytes = 2 * maxEssentialBytes
	ledger := NewLedger(800*unitBytes, 0)
	require.Len(t, fillPool(ledger.AddPool("essential", Essential, 0, 0), unitBytes), 400)
	require.Len(t, fillPool(ledger.AddPool("reads", Transient, 0, 0), unitBytes), 200)
	require.Len(t, fillPool(ledger.AddPool("writes", Transient, 0, 0), unitBytes), 100)
	require.Len(t, fillPool(ledger.AddPool("connections", ResidentConnection, 0, 0), unitBytes), 75)
}

func TestTakeOverMovesMemoryBetweenClientsOfAFullPool(t *testing.T) {
	pool := NewPool("test", 100)
	first, _ := pool.TryReserve(1, 100)
	second := pool.NewReservation(2)
	require.EqualValues(t, 100, second.TakeOver(first))
	first.Release()
	require.Equal(t, []int64{0, 100, 100}, []int64{pool.GetHeldBytes(1), pool.GetHeldBytes(2), pool.GetUsedBytes()})
	second.Release()
	require.Zero(t, pool.GetUsedBytes())
}

func TestGreedyClientsWaitOnlyForThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("test", 400)
		for range 200 {
			for client := range ClientID(3) {
				go func() { _, _ = pool.ReserveWithoutTimeout(t.Context(), client, 1) }()
				synctest.Wait()
			}
		}
		for client := range ClientID(3) {
			require.EqualValues(t, 100, pool.GetHeldBytes(client))
		}
		require.True(t, pool.HasWaiters())
		require.False(t, pool.IsContended())
		_, isReserved := pool.TryReserve(3, 100)
		require.True(t, isReserved)
	})
}

func TestSmallReservationsPassManyClientsThatHoldLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewLedger(0, 0).AddPool("test", Transient, 1000, 40)
		held := fillPool(pool, 100)
		go func() { _, _ = pool.ReserveWithoutTimeout(t.Context(), 1, 100) }()
		time.Sleep(2 * QueueTimeout)
		require.True(t, pool.IsContended())
		require.Len(t, fillPool(pool, 5), 5)
		held[0].Release()
		require.EqualValues(t, 100, pool.GetHeldBytes(1), "the small reservations do not delay the large one")
		time.Sleep(contentionDuration)
		require.False(t, pool.IsContended())
	})
}

func TestReleaseInOnePoolGrantsWaitersOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger(100, 0)
		first, second := ledger.AddPool("first", Essential, 0, 0), ledger.AddPool("second", Transient, 0, 0)
		everything, _ := first.TryReserve(1, 100)
		time.AfterFunc(time.Second, everything.Release)
		_, err := second.Reserve(t.Context(), 2, 50)
		require.NoError(t, err)
	})
}

// Clients reserve, grow, cancel and release at random, beside a cache that is always full.
func TestRandomReservationsStayInsideTheLedgerAndComplete(t *testing.T) {
	const sharedBytes, overdraftBytes, floorBytes, expressBytes, cacheFloorBytes = 3200, 100, 200, 80, 50
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			ledger := NewLedger(sharedBytes, overdraftBytes)
			pools := []*Pool{ledger.AddPool("a", Transient, floorBytes, expressBytes), ledger.AddPool("b", Transient, floorBytes, expressBytes), ledger.AddPool("c", ResidentConnection, floorBytes, expressBytes)}
			var usedBytes atomic.Int64
			addUsage := func(addedBytes int64) {
				assert.LessOrEqual(t, usedBytes.Add(addedBytes), int64(sharedBytes+overdraftBytes+3*(floorBytes+expressBytes)+cacheFloorBytes), "seed=%d", seed)
			}
			var cachedBytes int64
			ledger.AddCache("cache", cacheFloorBytes, sharedBytes, 1).Attach(func(limitBytes int64) int64 {
				addUsage(limitBytes - cachedBytes)
				cachedBytes = limitBytes
				return limitBytes
			})
			go ledger.ResizeCaches(t.Context())
			var clients sync.WaitGroup
			for index := range uint64(120) {
				clients.Go(func() {
					random := rand.New(rand.NewPCG(seed, index))
					for range 20 {
						sizeBytes, timeout := 1+random.Int64N(floorBytes)>>random.IntN(4), []time.Duration{time.Hour, time.Millisecond}[random.IntN(2)]
						ctx, cancel := context.WithTimeout(t.Context(), timeout)
						reservation, err := pools[random.IntN(3)].ReserveWithoutTimeout(ctx, ClientID(index/3), sizeBytes)
						cancel()
						if err != nil {
							assert.Equal(t, time.Millisecond, timeout, "seed=%d: a reservation starved", seed)
							continue
						}
						if reservation.TryGrow(7) {
							sizeBytes += 7
						}
						addUsage(sizeBytes)
						time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
						addUsage(-sizeBytes)
						reservation.Shrink(sizeBytes / 2)
						reservation.Release()
					}
				})
			}
			clients.Wait()
			require.Zero(t, ledger.GetStatus().BorrowedBytes)
			for _, pool := range pools {
				require.Zero(t, pool.GetUsedBytes())
				require.Empty(t, pool.heldBytes)
				require.Empty(t, pool.queues)
			}
		})
	}
}

func BenchmarkReserveAndRelease(b *testing.B) {
	plan, err := NewPlan(DefaultBytes, 2<<20)
	require.NoError(b, err)
	b.RunParallel(func(iterator *testing.PB) {
		for client := ClientID(rand.Uint64()); iterator.Next(); {
			reservation, _ := plan.Writes.Streams.TryReserve(client, 12<<10)
			reservation.Release()
		}
	})
}
