package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
)

func TestOutageDuringAListingDelaysNoLaterOne(t *testing.T) {
	t.Parallel()
	const outageTime = 30 * time.Second
	require.Less(t, getListingDelay(outageTime, outageTime, 1000), maxPollInterval)
	require.Equal(t, listingTimeDivisor*time.Second, getListingDelay(outageTime, time.Second, 1_000_000))
}

func TestReadOfALeaseCoversOnlyEarlierKeys(t *testing.T) {
	t.Parallel()
	table := newLeaseTable(segmentRecord{})
	for _, revision := range []mvcc.Revision{5, 9} {
		table.addKey(changes.Change{Kind: changes.Put, Revision: revision, Lease: 1, Version: 1})
	}
	require.EqualValues(t, 5, table.getUnreadRevision())
	table.markRead(1, 7)
	require.EqualValues(t, 8, table.getUnreadRevision())
	table.markRead(1, 9)
	require.Zero(t, table.getUnreadRevision())
}

func TestOnlyAnUpdateOfALeasesLastPutNeedsNoRead(t *testing.T) {
	t.Parallel()
	last := changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: 5, CreateRevision: 2, Version: 3, Lease: 1}
	needsRead := func(key string, createRevision mvcc.Revision, version int64) bool {
		table := newLeaseTable(segmentRecord{})
		table.setLease(last.Lease, recordedLease{})
		table.addKey(last)
		table.markRead(last.Lease, last.Revision)
		table.addKey(changes.Change{Kind: changes.Put, Key: []byte(key), Revision: 20, CreateRevision: createRevision, Version: version, Lease: last.Lease})
		return table.getUnreadRevision() != 0
	}
	require.False(t, needsRead("key", 2, 4))
	require.True(t, needsRead("other", 2, 4))
	require.True(t, needsRead("key", 2, 5), "the key had another lease in between")
	require.True(t, needsRead("key", 10, 4), "the key was deleted in between")
}
