package mvcc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestConcurrentMaintenanceCallsShareIndexFlushes(t *testing.T) {
	const callCount = 500
	for name, call := range map[string]func(*mvcc.Store, context.Context) error{
		"Defragment":         (*mvcc.Store).Defragment,
		"WaitForReclamation": func(store *mvcc.Store, ctx context.Context) error { return store.WaitForReclamation(ctx, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := mvcctest.New(t, mvcctest.Options{})
			f.Put("key", "value")
			f.Compact(1)
			f.Flush()
			resumeFlushes := mvcc.PauseFlushes(f.Store)
			var calls errgroup.Group
			started := make(chan struct{}, callCount)
			for range callCount {
				calls.Go(func() error {
					started <- struct{}{}
					return call(f.Store, t.Context())
				})
			}
			for range callCount {
				<-started
			}
			// Nothing reports that a call has reached its wait. The limit below tolerates late calls.
			time.Sleep(300 * time.Millisecond)
			resumeFlushes()
			require.NoError(t, calls.Wait())
			require.Less(t, mvcc.GetFlushCount(t, f.Store), uint64(callCount/2))
		})
	}
}
