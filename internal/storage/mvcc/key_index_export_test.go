package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// UseSmallSteps returns options whose recent tables fill within one write, and whose conversion takes many steps.
func UseSmallSteps(options Options) Options {
	options.maxRecentTableBytes, options.conversionStepBytes = 4<<10, 300
	return options
}

// CompleteConversion converts all key rows of a store that has no pending deletion.
func CompleteConversion(t testing.TB, s *Store) {
	require.NoError(t, s.engine.Load().convertKeyRows(t.Context()))
	require.True(t, IsConverted(s))
}

// IsConverted reports whether no key has key rows.
func IsConverted(s *Store) bool { return s.engine.Load().layout.Load().isComplete() }

// CountRecentRevisions returns the number of revisions after the last checkpoint.
func CountRecentRevisions(s *Store) Revision {
	e := s.engine.Load()
	return e.published.Load().revision - e.keys.GetCheckpointedSequence().Revision
}
