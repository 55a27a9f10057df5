package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetentionAllowance(t *testing.T) {
	const gib = 1 << 30
	for name, test := range map[string]struct {
		limitBytes, snapshotBytes, freeBytes, retainedBytes int64
		followsSnapshot                                     bool
		expectedBytes                                       int64
	}{
		"four snapshots":                    {32 * gib, 3 * gib, 100 * gib, 0, false, 12 * gib},
		"floor for a small store":           {32 * gib, 1 << 20, 100 * gib, 0, false, gib},
		"operator's limit":                  {gib / 4, 3 * gib, 100 * gib, 0, false, gib / 4},
		"snapshot receiver passes it":       {gib / 4, 3 * gib, 100 * gib, 0, true, 12 * gib},
		"half of the free and retained log": {32 * gib, 3 * gib, 3 * gib, 5 * gib, true, 4 * gib},
	} {
		usage := DiskUsage{SnapshotSizeBytes: test.snapshotBytes, FreeBytes: test.freeBytes}
		actualBytes, _ := NewRetentionPolicy(test.limitBytes).getAllowance(usage, test.retainedBytes, test.followsSnapshot)
		require.Equal(t, test.expectedBytes, actualBytes, name)
	}
}

func TestLogIsKeptUntilTheStoreHasAClusterState(t *testing.T) {
	_, err := simulate(1, 2, ruleNone, func(s *simulation) {
		s.retention = RetentionPolicy{LimitBytes: 1}
		// Each failed founding adds an empty entry to the log of the voter that keeps its directory.
		for range 3 * entriesPerSegment {
			s.startAll()
			s.waitUntil("a founder leads", func() bool { return s.findLeader() != nil })
			leader := s.findLeader()
			s.routeIf(routeDrop, func(_, _ *machine, message Message) bool {
				raft, isRaft := message.(raftMessage)
				return hasKind(message, kindFollowerStatus) || isRaft && slices.ContainsFunc(raft.Entries, isChangeEntry)
			})
			s.runFor(3 * electionTime / 4)
			leader.flushedStore = leader.store
			applyToAll((*machine).cutPower, s.machines...)
		}
		s.startAll()
		s.runFor(2 * electionTime)
		s.check(s.machines[0].store.applied.Index > entriesPerSegment && s.cluster.Index == 0, "the founding has succeeded, or no segment is full")
		s.machines[1].wipeDirectory()
		s.healAndVerify()
	})
	require.NoError(t, err)
}
