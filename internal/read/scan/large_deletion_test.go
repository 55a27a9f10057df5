package scan

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

type eventCountingStore struct {
	Store
	eventCount *atomic.Int64
}

func (s eventCountingStore) VisitEvents(from mvcc.Sequence, through mvcc.Revision, visit func(*mvcc.Event) bool) error {
	return s.Store.VisitEvents(from, through, func(event *mvcc.Event) bool {
		s.eventCount.Add(1)
		return visit(event)
	})
}

func TestCountDoesNotReadAllEventsOfALargeDeletion(t *testing.T) {
	t.Parallel()
	const keyCount, deletedCount = 2 * maxUncachedKeyCount, 16 * maxUncachedKeyCount
	deletion := mvcctest.NewDeleteRange(mvcc.NewKeyRange([]byte("deleted/"), []byte("deleted0")))
	for name, testCase := range map[string]struct {
		operations    []mvcctest.Operation
		maxEventCount int64
	}{
		"known range":        {[]mvcctest.Operation{deletion}, 10},
		"with another write": {[]mvcctest.Operation{deletion, mvcctest.NewDelete(formatKey(0))}, 3 * keyCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, eventCount := newFixture(t, fixtureOptions{}), new(atomic.Int64)
			f.scanner.store = eventCountingStore{f.scanner.store, eventCount}
			f.UpgradeFormat()
			puts := make([]mvcctest.Operation, deletedCount)
			for index := range puts {
				puts[index] = mvcctest.NewPut(fmt.Appendf(nil, "deleted/%d", index), nil)
			}
			f.Apply(puts...)
			f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, keyCount, 4)
			requireCount := func() {
				request := newListRequest()
				request.Key, request.CountOnly = formatKey(0), true
				_, err := f.readAndVerify(f.newStream(), request, false)
				require.NoError(t, err)
			}
			requireCount()
			f.ApplyBatch(testCase.operations, []mvcctest.Operation{mvcctest.NewDelete(formatKey(1000))})
			requireCount()
			require.LessOrEqual(t, eventCount.Load(), testCase.maxEventCount)
		})
	}
}
