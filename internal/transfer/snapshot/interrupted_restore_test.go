package snapshot_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/transfer/snapshot"
)

var errInterrupted = errors.New("interrupted")

// interruptingFS ends a restore at its last step.
type interruptingFS struct{ vfs.FS }

func (f interruptingFS) Rename(oldPath, newPath string) error {
	if strings.HasPrefix(f.PathBase(newPath), "generation-") {
		return errInterrupted
	}
	return f.FS.Rename(oldPath, newPath)
}

func runInterruptedRestore(t *testing.T, options snapshot.RestoreOptions) {
	options.FS = interruptingFS{options.FS}
	_, err := snapshot.Restore(t.Context(), options)
	require.ErrorIs(t, err, errInterrupted)
}

func TestRestoreThatWroteOnlyTheIdentityCanBeRepeated(t *testing.T) {
	t.Parallel()
	options := newRestoreOptions(t, readTestData(t, "etcd.db"))
	runInterruptedRestore(t, options)
	_, err := snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
	restored, _ := openRestoredStore(t, options.FS)
	require.Len(t, readValues(t, restored.Store), 6)
}

func TestRestoreRefusesTheIdentityOfAStartedMember(t *testing.T) {
	t.Parallel()
	options := newRestoreOptions(t, readTestData(t, "etcd.db"))
	directory, err := datadir.Open(options.FS, options.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.WriteIdentity(protocol.Identity{NodeID: 1}.Encode()), directory.Close()))
	_, err = snapshot.Restore(t.Context(), options)
	require.ErrorIs(t, err, snapshot.ErrDirectoryNotEmpty)
}
