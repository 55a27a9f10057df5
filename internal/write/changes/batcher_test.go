package changes

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// smallestMessageLimitBytes is what a member accepts with the lowest --max-request-bytes.
const smallestMessageLimitBytes = 512 << 10

// newCheckedBatcher returns a Batcher that requires valid batches below smallestMessageLimitBytes, and appends the key of each event to keys.
func newCheckedBatcher(t *testing.T, keys *[]string) *Batcher {
	var (
		status Status
		staged []KeyList
	)
	return &Batcher{SendBatch: func(_ context.Context, batch Batch) (err error) {
		require.Less(t, len(Request{Batch: batch}.AppendTo(nil)), smallestMessageLimitBytes)
		status, err = status.Advance(batch)
		require.NoError(t, err)
		return batch.Visit(func(change Change, _ int) error {
			switch change.Kind {
			case StageKeys:
				staged = append(staged, append(KeyList(nil), change.Key...))
			case DeleteStagedKeys:
				for key := range staged[0].GetKeys() {
					*keys = append(*keys, string(key))
				}
				staged = staged[1:]
			default:
				*keys = append(*keys, string(change.Key))
			}
			return nil
		})
	}}
}

func TestBatchesOfSmallRevisionsFitTheSmallestRequestLimit(t *testing.T) {
	t.Parallel()
	var keys []string
	batcher := newCheckedBatcher(t, &keys)
	for revision := range int64(3000) {
		require.NoError(t, batcher.AddEvent(t.Context(), &mvccpb.KeyValue{Key: []byte("key"), Value: make([]byte, 1000), ModRevision: 2 + revision}, false))
	}
	require.NoError(t, batcher.EndRevision(t.Context()))
	require.NoError(t, batcher.Flush(t.Context()))
	require.Len(t, keys, 3000)
}

func TestDeletionsBetweenPutsAreStagedInOrder(t *testing.T) {
	t.Parallel()
	var expectedKeys, actualKeys []string
	batcher := newCheckedBatcher(t, &actualKeys)
	for index := range 64 * 1400 {
		expectedKeys = append(expectedKeys, fmt.Sprint(index))
		require.NoError(t, batcher.AddEvent(t.Context(), &mvccpb.KeyValue{Key: []byte(expectedKeys[index]), ModRevision: 1 << 50}, index%1400 != 0))
	}
	require.NoError(t, batcher.EndRevision(t.Context()))
	require.NoError(t, batcher.Flush(t.Context()))
	require.Equal(t, expectedKeys, actualKeys)
}
