package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/backup/objectstore"
)

func TestResumedCommandKeepsTheHeadOfItsSuccessor(t *testing.T) {
	t.Parallel()
	store, err := objectstore.Open(t.TempDir(), "")
	require.NoError(t, err)
	// Each head of this writer is due at once.
	writer := &headWriter{recorder: &recorder{RecordOptions: RecordOptions{Store: store, Interval: -time.Second}}}
	for range 2 {
		require.NoError(t, writer.replaceHead(t.Context(), head{LastIndex: 4}))
	}
	successorHead := head{LastIndex: 5}
	require.NoError(t, writeHead(t.Context(), store, successorHead))
	require.ErrorIs(t, writer.replaceHead(t.Context(), head{LastIndex: 4}), ErrOtherWriter)
	stored, err := readHead(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, successorHead, stored)
}
