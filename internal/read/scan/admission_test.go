package scan

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAdmissionOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := &listSemaphore{freeSlotCount: 1, metrics: newMetrics(nil)}
		require.NoError(t, slots.acquireSlot(t.Context(), priorityNewList, nil))
		results := make(chan string, 4)
		enqueue := func(ctx context.Context, name string, priority priority) {
			go func() {
				if err := slots.acquireSlot(ctx, priority, nil); err != nil {
					name += ": " + err.Error()
				}
				results <- name
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		enqueue(ctx, "cancelled", priorityFixedRevision)
		enqueue(t.Context(), "first new list", priorityNewList)
		enqueue(t.Context(), "second new list", priorityNewList)
		enqueue(t.Context(), "fixed revision", priorityFixedRevision)
		cancel()
		require.Equal(t, "cancelled: context canceled", <-results)
		for _, expected := range []string{"fixed revision", "first new list", "second new list"} {
			synctest.Wait()
			require.Empty(t, results)
			slots.releaseSlot()
			require.Equal(t, expected, <-results)
		}
		slots.releaseSlot()
		require.Equal(t, 1, slots.freeSlotCount)
	})
}
