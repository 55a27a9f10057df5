package protocol

import (
	"slices"
	"testing"
)

func TestLeaderLeavesAPathThatLosesOnlyPacketsAboveAJumboFrame(t *testing.T) {
	const pathLimitBytes, maxPacketBytes = 20_000, 60_000
	configure := func(m *machine) {
		m.simulation.limits, m.simulation.encoder.MaxPacketBytes = NewLimits(1<<20), maxPacketBytes
	}
	runWithDefaultTimeouts(t, 3, configure, func(s *simulation, m []*machine) {
		s.routeIf(routeDrop, func(from, _ *machine, message Message) bool {
			return from == m[0] && message != nil && slices.ContainsFunc(s.encoder.Encode(message), func(piece Piece) bool { return len(piece.Data) > pathLimitBytes })
		})
		m[1].propose(2 * pathLimitBytes)
		s.check(s.runUntil(resumeTimeout, func() bool { return m[1].isLeader() || m[2].isLeader() }), "the member whose entries are lost still leads")
		m[1].commitWrites(1, 2*pathLimitBytes)
	})
}
