package snapshot

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSnapshotTakesTheSpaceOfTheDeletionReserve(t *testing.T) {
	t.Parallel()
	sender, receiver := openMember(t, vfs.NewMem()), openMember(t, fullDiskFS{vfs.NewMem()})
	sender.writeHistory(40)
	receiver.manager.options.GetReleasableBytes = func() int64 { return 1 << 30 }
	_, err := receiver.manager.Receive(t.Context(), bytes.NewReader(sender.encodeSnapshot(t)))
	require.NoError(t, err)
}
