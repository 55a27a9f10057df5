package snapshot

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/storage/raftlog"
)

func TestInstallationWaitsForPinnedReads(t *testing.T) {
	t.Parallel()
	sender, receiver := openMember(t, vfs.NewMem()), openMember(t, vfs.NewMem())
	sender.writeHistory(50)
	revision := receiver.Put("pinned", "value")
	expected := readKeyValues(t, receiver.Store, revision)
	pin, err := receiver.Store.AcquirePin(revision)
	require.NoError(t, err)

	encoded, result := sender.encodeSnapshot(t), make(chan error, 1)
	go func() {
		staged, err := receiver.manager.Receive(t.Context(), bytes.NewReader(encoded))
		if err == nil {
			endDrain := receiver.manager.DrainReads(t.Context())
			err = staged.Install(raftlog.State{Term: 1})
			endDrain()
		}
		result <- err
	}()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Eventually(t, func() bool {
		pin.Renew()
		return len(result) > 0 || receiver.Store.WaitWhileDraining(canceled) != nil
	}, time.Minute, time.Millisecond)
	require.False(t, waittest.PollCondition(func() bool { return len(result) > 0 }, 300*time.Millisecond, time.Millisecond))
	require.Equal(t, expected, readKeyValues(t, receiver.Store, revision))

	pin.Release()
	require.NoError(t, <-result)
	require.NoError(t, receiver.Store.WaitWhileDraining(canceled))
}
