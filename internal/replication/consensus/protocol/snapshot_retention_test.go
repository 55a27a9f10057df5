package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEndlessSnapshotKeepsOnlyALimitedLog(t *testing.T) {
	sc := scenario{"a learner's snapshot never ends", 3, ruleNone, func(s *simulation, m []*machine) {
		s.check(m[0].changeMembership(newAddChange(0, true)) == nil, "adding a learner failed")
		learner := s.machines[3]
		s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
		s.truncateLogAfterKilling(learner)
		leader := m[0].getCore()
		leader.Retention.MinimumBytes, m[0].process.stalledSnapshotReceivers = 4*entriesPerSegment*entrySizeBytes, []NodeID{learner.id}
		learner.start()
		s.waitUntil("the snapshot has started", func() bool { return leader.getPeer(learner.id).isSendingSnapshot })
		snapshotIndex := m[0].GetLastIndex()
		m[0].commitWrites(20*entriesPerSegment, 10)
		s.waitUntil("the log is truncated", func() bool { return m[0].GetFirstIndex() > snapshotIndex+1 })
		s.check(leader.getPeer(learner.id).isSendingSnapshot, "the snapshot has ended")
		m[0].kill()
	}}
	require.NoError(t, sc.simulate(*firstSeed, ruleNone))
}
