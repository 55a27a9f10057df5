package snapshot

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestBackupOfAHungDiskTimesOutAlsoWithoutASlot(t *testing.T) {
	t.Parallel()
	var isHung atomic.Bool
	resumed := make(chan struct{})
	m := openMember(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isHung.Load() && operation.Kind == errorfs.OpLink {
			<-resumed
		}
		return nil
	})))
	m.Put("key", "value")
	isHung.Store(true)
	for range maxConcurrentBackupCount + 1 {
		_, err := m.manager.CreateBackupWithTimeout(t.Context(), 100*time.Millisecond)
		require.ErrorIs(t, err, ErrBackupStalled)
	}

	// The abandoned backups release their slots and their files.
	close(resumed)
	var backups []*Backup
	for range maxConcurrentBackupCount {
		backup, err := m.manager.CreateBackupWithTimeout(t.Context(), time.Minute)
		require.NoError(t, err)
		backups = append(backups, backup)
	}
	for _, backup := range backups {
		require.NoError(t, backup.Close())
	}
	require.Empty(t, m.listTemporaryNames(t))
}
