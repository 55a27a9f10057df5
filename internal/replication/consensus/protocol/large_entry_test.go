package protocol

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestLargeEntryIsSentAgainAfterItsSnapshotFails(t *testing.T) {
	requireScenario(t, 3, func(s *simulation, machines []*machine) {
		leader, follower := machines[0], machines[2]
		s.limits.UnwrittenBytes, s.limits.LeaderQueueBytes = largeEntryBytes, 2*largeEntryBytes
		for _, m := range machines {
			m.getCore().Limits = s.limits
		}
		s.router = func(_, to *machine, message Message) route {
			sent, isRaft := message.(raftMessage)
			if isRaft && to == follower && slices.ContainsFunc(sent.Entries, func(entry *raftpb.Entry) bool { return len(entry.Data) > largeEntryBytes }) {
				return routeDrop
			}
			return routeDeliver
		}
		leader.process.stalledSnapshotReceivers = []NodeID{follower.id}
		follower.kill()
		proposal := &Proposal{Data: make([]byte, largeEntryBytes+1), Signal: make(chan struct{})}
		s.check(leader.getCore().Propose(proposal) == nil, "the large proposal was refused")
		s.waitUntil("the large entry is committed", func() bool { return proposal.Result != nil })
		// These displace the entry from the log's cache.
		leader.commitWrites(40, 10)
		follower.start()
		s.waitUntil("a snapshot replaces the entry", func() bool { return leader.getCore().getPeer(follower.id).isSendingSnapshot })
		s.runFor(electionTime)
		s.router = deliverAll
		leader.getCore().FinishSnapshot(follower.id, false)
		lastIndex := leader.GetLastIndex()
		s.waitUntil("the follower has the log", func() bool { return follower.GetLastIndex() >= lastIndex })
		leader.process.stalledSnapshotReceivers = nil
	})
}
