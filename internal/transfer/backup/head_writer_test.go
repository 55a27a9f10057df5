package backup_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/backup"
)

func TestSecondCommandLeavesAnArchiveDuringASlowUpload(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	store, resumed := f.options.Store, make(chan struct{})
	var isBlocking, hasBlocked atomic.Bool
	f.options.Interval, f.options.Store = 2*time.Second, faultyStore{Store: store, fault: func(name string) error {
		if strings.HasPrefix(name, "changes") && isBlocking.Load() {
			hasBlocked.Store(true)
			<-resumed
		}
		return nil
	}}
	f.startRecordingWithoutWaiting()
	resumeUploads := sync.OnceFunc(func() { close(resumed) })
	defer resumeUploads()
	isBlocking.Store(true)
	revision := f.putKey("key", "value")
	f.waitUntil(hasBlocked.Load)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	second := f.options
	second.WorkDirectory, second.Store = t.TempDir(), faultyStore{Store: store, fault: func(string) error {
		cancel()
		return context.Canceled
	}}
	require.ErrorIs(t, backup.Record(ctx, second), backup.ErrOtherWriter)
	resumeUploads()
	f.waitUntil(func() bool { return f.getMetric("levee_backup_revision") >= float64(revision) })
	require.Equal(t, revision, f.extractRevision(backup.Point{}))
}

// A second command with the same IDs waits for a minute at most.
func TestCommandWithALongIntervalAnnouncesItselfAtOnceAndWithinEachMinute(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	startTime := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	var command sync.WaitGroup
	defer command.Wait()
	defer cancel()
	f.options.Interval, f.options.WorkDirectory = time.Hour, t.TempDir()
	command.Go(func() { _ = backup.Record(ctx, f.options) }) // After a failure, the head stays old.
	f.waitUntil(func() bool {
		writeTime, dueTime, err := backup.ReadHeadTimes(ctx, f.options.Store)
		require.NoError(t, err)
		require.LessOrEqual(t, dueTime.Sub(writeTime), time.Minute)
		return writeTime.After(startTime)
	})
}
