package scan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestListsThatTogetherExceedTheRetentionFinish(t *testing.T) {
	t.Parallel()
	// One list needs a fifth of the retention. Even with shared loads, all need about three times the retention.
	const listCount, listBytes, maxAttemptCount = 48, 40 << 20, 100
	for _, isPaginated := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaginated=", isPaginated), func(t *testing.T) {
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
				lists.Wait()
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
