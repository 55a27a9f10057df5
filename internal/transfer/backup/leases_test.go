package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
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

func TestOnlyANewKeyOrAnUnrecordedLeaseNeedsARead(t *testing.T) {
	t.Parallel()
	const recordedID, unrecordedID = 1, 2
	needsRead := func(id mvcc.LeaseID, version int64) bool {
		table := newLeaseTable(segmentRecord{})
		table.setLease(recordedID, recordedLease{})
		table.addKey(changes.Change{Kind: changes.Put, Revision: 20, Version: version, Lease: id})
		return table.getUnreadRevision() != 0
	}
	require.False(t, needsRead(recordedID, 2))
	require.False(t, needsRead(mvcc.NoLease, 1))
	require.True(t, needsRead(recordedID, 1))
	require.True(t, needsRead(unrecordedID, 2))
}
