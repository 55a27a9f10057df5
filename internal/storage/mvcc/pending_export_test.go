package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// DeferSmallDeletions returns options with which a deletion becomes pending after two keys, and is expanded two keys at a time.
// Every run of deleted keys then becomes an empty range.
func DeferSmallDeletions(options Options) Options {
	options.immediateDeletionBytes = 2 * deletedKeyOverheadBytes
	return options
}

// DisableExpansion returns options without the background expansion of pending deletions.
func DisableExpansion(options Options) Options {
	options.isExpansionManual = true
	return options
}

// CountPendingDeletions returns the number of deletions that are not fully expanded.
func CountPendingDeletions(s *Store) int { return len(s.engine.Load().deletions.getPending()) }

// ExpandChunk expands one chunk of the oldest pending deletion, if there is one.
func ExpandChunk(t *testing.T, s *Store) {
	e := s.engine.Load()
	if pending := e.deletions.getPending(); len(pending) > 0 {
		require.NoError(t, e.expander.expandChunk(t.Context(), pending[0], e.newStepRunner(t.Context())))
	}
}

// ClearEmptyRanges makes the next walks examine all deleted keys, as after a restart.
func ClearEmptyRanges(s *Store) {
	set := &s.engine.Load().emptyRanges
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.list.Store(nil)
}
