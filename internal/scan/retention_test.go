package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/mvcc"
)

type walkCountingStore struct {
	Store
	walkCount int
}

func (s *walkCountingStore) VisitVersionsInStep(keyRange mvcc.KeyRange, at mvcc.Sequence, maxKeyCount int, visit func(*mvcc.Version) bool) (int, []byte, error) {
	s.walkCount++
	return s.Store.VisitVersionsInStep(keyRange, at, maxKeyCount, visit)
}

func TestSmallListWalksOnceWhileBatchIsFree(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, 500, 20)
	countWalks := func() int {
		store := &walkCountingStore{Store: f.Store}
		f.scanner.store = store
		_, err := f.readAndVerify(newFakeStream(), newListRequest(), false)
		require.NoError(t, err)
		return store.walkCount
	}
	require.Equal(t, 1, countWalks())
	for range cap(f.scanner.spareBatches) {
		borrower := f.scanner.NewResponse(newFakeStream(), nil)
		borrower.borrowBatch()
		defer borrower.returnBatch()
	}
	require.Equal(t, 2, countWalks())
}
