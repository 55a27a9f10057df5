package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const largeValueBytes = 1 << 20

// loadFirstLargeEvent returns the size of the cache after a load of the first of two events that each exceed it.
func loadFirstLargeEvent(t *testing.T, limit budget.DataLimit) (cacheBytes int64, err error) {
	f := mvcctest.New(t, mvcctest.Options{})
	for revision := range mvcc.Revision(2) {
		f.Apply(mvcctest.NewPut(formatKey(revision), make([]byte, largeValueBytes)))
	}
	reader := NewReader(Options{Store: limitedStore{f.Store, limit}, Cache: budget.NewFixedCache(256 << 10), Scheduler: admission.NewScheduler(2)}, firstRevision+2)
	done := make(chan struct{})
	load := &Load{
		Query:  Query{Keys: &mvcc.KeyRange{}, From: mvcc.Sequence{Revision: firstRevision}, Last: mvcc.AtRevision(firstRevision + 1)},
		Cohort: reader.JoinCohort(Dense, 2), OnDone: func() { close(done) },
	}
	reader.StartLoad(load)
	<-done
	load.Release()
	// The only worker serves this load after the read-ahead of the first.
	repeated := &Load{Query: load.Query, Cohort: load.Cohort, OnDone: func() { close(done) }}
	done = make(chan struct{})
	reader.StartLoad(repeated)
	<-done
	repeated.Release()
	reader.Close()
	return reader.cache.sizeBytes, load.Err
}

type limitedStore struct {
	Store
	limit budget.DataLimit
}

func (s limitedStore) CheckValueSize(version *mvcc.Version) error {
	return s.limit.CheckReadSize(version.ValueSizeBytes)
}

func TestEventsAboveTheCacheSizeAreLoadedOneAtATime(t *testing.T) {
	t.Parallel()
	cacheBytes, err := loadFirstLargeEvent(t, 0)
	require.NoError(t, err)
	require.Greater(t, cacheBytes, int64(largeValueBytes))
	require.Less(t, cacheBytes, int64(2*largeValueBytes))
}

func TestEventAboveTheDataLimitGetsNoPages(t *testing.T) {
	t.Parallel()
	cacheBytes, err := loadFirstLargeEvent(t, largeValueBytes)
	require.ErrorIs(t, err, budget.ErrDataTooLarge)
	require.Less(t, cacheBytes, int64(largeValueBytes))
}
