package scan

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const simulatedRetention = 2 * time.Second

// compactingMember keeps simulatedRetention of history, and grants sends to its clients in turns.
type compactingMember struct {
	*simulatedMember
	sendTurn *fairqueue.Semaphore
}

func (m compactingMember) GetRevisions() (current, compacted mvcc.Revision) {
	current, _ = m.simulatedMember.GetRevisions()
	return current, current - mvcc.Revision(simulatedRetention.Seconds()*revisionsPerSecond)
}

func (compactingMember) TrySend(admission.Class, int) bool { return false }

func (m compactingMember) WaitToSend(ctx context.Context, _ admission.Class, client budget.ClientID, _ int) error {
	if err := m.sendTurn.Acquire(ctx, fairqueue.Request{Client: client, Cost: 1}); err != nil {
		return err
	}
	defer m.sendTurn.Release(1)
	m.waitForCPU()
	return nil
}

// startShortLists makes clientCount clients list 2 MiB after each pause, until stopLists, which returns the number of lists.
func (s *simulation) startShortLists(t *testing.T, firstClientID, clientCount int, pause time.Duration) (stopLists func() int64) {
	const keyCount = 2 << 20 / bytesPerKey
	var clients sync.WaitGroup
	var listCount atomic.Int64
	for index := range clientCount {
		clients.Go(func() {
			client, random := &simulatedClient{id: budget.ClientID(firstClientID + index), cpu: s.clientCPU}, rand.New(rand.NewPCG(1, uint64(index)))
			for ; !s.hasEnded.Load(); time.Sleep(pause) {
				first := random.IntN(s.members[0].keyCount - keyCount)
				if _, err := s.listRange(client, 0, first, first+keyCount, false); !errors.Is(err, mvcc.ErrCompacted) {
					assert.NoError(t, err)
					listCount.Add(1)
				}
			}
		})
	}
	return func() int64 {
		s.hasEnded.Store(true)
		clients.Wait()
		return listCount.Load()
	}
}

func TestListsThatTogetherExceedTheRetentionFinish(t *testing.T) {
	t.Parallel()
	// One list needs a fifth of the retention. Even with shared loads, all need about three times the retention.
	const listCount, listBytes, maxAttemptCount = 48, 40 << 20, 100
	for _, testCase := range []struct {
		isPaginated      bool
		shortClientCount int
	}{{false, 0}, {true, 0}, {false, 2}} {
		isPaginated := testCase.isPaginated
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, simulatedStorm{coreCount: 0.3, adaptMember: func(member *simulatedMember) simulatedDependencies {
					return compactingMember{member, fairqueue.NewSemaphore(1)}
				}})
				var lists sync.WaitGroup
				var finishedCount, failureCount atomic.Int64
				for index := range listCount {
					lists.Go(func() {
						client := &simulatedClient{id: budget.ClientID(index), cpu: s.clientCPU}
						first := index % simulatedPrefixCount * s.prefixKeyCount
						for range maxAttemptCount {
							time.Sleep(time.Duration(index) * time.Millisecond)
							_, err := s.listRange(client, 0, first, first+listBytes/bytesPerKey, isPaginated)
							if !errors.Is(err, mvcc.ErrCompacted) {
								assert.NoError(t, err)
								finishedCount.Add(1)
								return
							}
							failureCount.Add(1)
						}
					})
				}
				stopShortLists := s.startShortLists(t, listCount, testCase.shortClientCount, 100*time.Millisecond)
				lists.Wait()
				stopShortLists()
				t.Logf("%d of %d lists finished, after %d failures", finishedCount.Load(), listCount, failureCount.Load())
				require.GreaterOrEqual(t, failureCount.Load(), int64(listCount/2), "the lists do not exceed the retention")
				require.EqualValues(t, listCount, finishedCount.Load())
			})
		})
	}
}

func TestListsAreRankedOnlyAfterRecentFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ranking listRanking
		for range 2 {
			for range minCompactedListCount {
				require.False(t, ranking.isActive())
				ranking.recordCompactedList()
			}
			require.True(t, ranking.isActive())
			time.Sleep(rankingTimeout + time.Second)
		}
	})
}

func TestRankedListsDoNotYieldToShortLists(t *testing.T) {
	t.Parallel()
	const longListCount, longListBytes, shortClientCount = 8, 40 << 20, 40
	// The result is the time until the last long list has ended, and the rate of the short ones until then.
	measureLists := func(isRanked bool) (duration time.Duration, shortListsPerSecond float64) {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, simulatedStorm{coreCount: 1, cacheBytes: 100e6})
			for isRanked && !s.members[0].scanner.ranking.isActive() {
				s.members[0].scanner.ranking.recordCompactedList()
			}
			var longLists sync.WaitGroup
			stopShortLists, startTime := s.startShortLists(t, longListCount, shortClientCount, 0), time.Now()
			for index := range longListCount {
				longLists.Go(func() {
					first := index * s.members[0].keyCount / longListCount
					_, err := s.listRange(&simulatedClient{id: budget.ClientID(index), cpu: s.clientCPU}, 0, first, first+longListBytes/bytesPerKey, false)
					assert.NoError(t, err)
				})
			}
			longLists.Wait()
			duration = time.Since(startTime)
			shortListsPerSecond = float64(stopShortLists()) / duration.Seconds()
		})
		t.Logf("isRanked=%t: long lists took %v, beside %.0f short lists a second", isRanked, duration, shortListsPerSecond)
		return duration, shortListsPerSecond
	}
	unrankedDuration, unrankedRate := measureLists(false)
	rankedDuration, rankedRate := measureLists(true)
	require.Less(t, rankedDuration, 3*unrankedDuration)
	require.Greater(t, rankedRate, unrankedRate/2, "short lists yield to ranked ones")
}

func TestOnlyPagesOfServedListsStartTheRanking(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, simulatedStorm{adaptMember: func(member *simulatedMember) simulatedDependencies {
			return compactingMember{member, fairqueue.NewSemaphore(1)}
		}})
		scanner, client := s.members[0].scanner, &simulatedClient{cpu: s.clientCPU, memberCPU: s.members[0].cpu}
		requestPages := func(revision int64) (errs []error) {
			for index := range minCompactedListCount {
				request := &pb.RangeRequest{Key: encodeKey(0), RangeEnd: encodeKey(s.prefixKeyCount + index), Limit: 20, Revision: revision}
				errs = append(errs, scanner.SendRange(client, request, func(mvcc.Revision) *pb.ResponseHeader { return &pb.ResponseHeader{} }))
			}
			return errs
		}
		require.NoError(t, errors.Join(requestPages(2)...))
		time.Sleep(2 * simulatedRetention)
		for _, revision := range []int64{1, 2} {
			require.False(t, scanner.ranking.isActive())
			for _, err := range requestPages(revision) {
				require.ErrorIs(t, err, mvcc.ErrCompacted)
			}
		}
		require.True(t, scanner.ranking.isActive())
	})
}
