package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// requireDataSize compares the data size with the state at the compaction revision and the later events.
func requireDataSize(t *testing.T, store *mvcc.Store, model *mvcctest.Model) {
	t.Helper()
	current, compacted := store.GetRevisions()
	events := model.GetEvents(mvcc.KeyRange{}, max(compacted, 1)+1, current)
	for _, live := range model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(max(compacted, 1))) {
		events = append(events, mvcctest.Event{KeyValue: live})
	}
	var expectedBytes int
	for _, event := range events {
		isValueCounted := event.Sequence.Revision > compacted && model.HasSharedValue(event.Sequence)
		if expectedBytes += 32 + len(event.Key); !event.IsDelete && !isValueCounted {
			expectedBytes += len(mvcc.EncodeValue(nil, event.Value))
		}
	}
	actualBytes, err := store.MeasureDataSizeBytes(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, expectedBytes, actualBytes)

	var expected mvcc.DeletionSizes
	for _, live := range model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(current)) {
		if sizeBytes := mvcc.GetDeletionSizeBytes(live.Key, live.Lease); live.Lease == mvcc.NoLease {
			expected.UnleasedBytes += sizeBytes
		} else {
			expected.LeasedBytes += sizeBytes
		}
	}
	for _, event := range model.GetEvents(mvcc.KeyRange{}, compacted, compacted) {
		if event.IsDelete {
			expected.RetainedBytes += mvcc.GetDeletionSizeBytes(event.Key, mvcc.NoLease)
		}
	}
	actual, err := store.MeasureDeletionSizes(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDataSizeIsCountedIfTheIndexLacksIt(t *testing.T) {
	t.Parallel()
	f, w := mvcctest.New(t, mvcctest.Options{}), newWorkload(4)
	for _, compacted := range []mvcc.Revision{0, 40, 150} {
		for range 40 {
			f.ApplyBatch(w.generateBatch()...)
		}
		f.CompactPhysically(compacted)
		requireDataSize(t, f.Store, f.Model)
		mvcc.DeleteDataSizeRow(t, f.Store)
		f.Restart()
		requireDataSize(t, f.Store, f.Model)
	}
}
