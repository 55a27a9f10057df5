package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tools/expectedfailure"
)

const largeLease, largeLeaseKeyCount = 1, 1000

// newLargeLeaseFixture returns a store without background expansion. About half of its keys become pending in a deletion.
func newLargeLeaseFixture(t *testing.T) (_ *mvcctest.Fixture, puts []mvcctest.Operation) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.DisableExpansion(mvcc.Options{})})
	f.UpgradeFormat()
	for number := range largeLeaseKeyCount {
		puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "%0896d", number), Lease: largeLease})
	}
	f.Apply(puts...)
	return f, puts
}

func TestPutWithAReusedLeaseIDLeavesItsRevokePending(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the Put has written all tombstones of the revoke", func(t *testing.T) {
		f, _ := newLargeLeaseFixture(t)
		f.Apply(mvcctest.Operation{Kind: mvcctest.KindDeleteLeaseKeys, Lease: largeLease})
		require.Equal(t, 1, mvcc.CountPendingDeletions(f.Store))
		f.Apply(mvcctest.Operation{Key: []byte("other"), Lease: largeLease})
		require.Equal(t, 1, mvcc.CountPendingDeletions(f.Store), "the Put has written all tombstones of the revoke")
	})
}

func TestWalkExaminesNoKeyThatWasDeletedBeforeACheckpoint(t *testing.T) {
	t.Parallel()
	f, puts := newLargeLeaseFixture(t)
	var deletions []mvcctest.Operation
	for _, put := range puts[1:] {
		deletions = append(deletions, mvcctest.NewDelete(put.Key))
	}
	f.Apply(deletions...)
	f.Flush()
	require.Equal(t, 1, mvcc.CountExaminedKeys(t, f.Store, mvcc.KeyRange{}))
}
