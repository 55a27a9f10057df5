package protocol

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

func (m *machine) restartWithMaxFormat(maxFormat version.Format) {
	m.kill()
	m.maxFormat = maxFormat
	m.start()
}

func TestFormatIsRaisedOnlyWhenEveryMemberSupportsIt(t *testing.T) {
	for seed := range uint64(scenarioSeedCount) {
		_, err := simulate(*firstSeed+seed, 3, ruleNone, func(s *simulation) {
			m := s.machines
			hasFormat := func(format version.Format) bool {
				return slices.ContainsFunc(m, func(m *machine) bool { return m.getCore() != nil && m.getCore().cluster.GetFormat() == format })
			}
			requireNoUpgrade := func(situation string) {
				s.runWithRequests(10*electionTime, m[0], m[1])
				s.check(!hasFormat(version.MaxFormat), "the format was raised although %s", situation)
			}
			applyToAll(func(m *machine) { m.maxFormat = version.MinPeerFormat }, m...)
			s.startWithLeader(m[0])
			m[0].restartWithMaxFormat(version.MaxFormat)
			m[2].restartWithMaxFormat(version.MaxFormat)
			s.moveLeadership(m[0])
			requireNoUpgrade("one voter is old")

			m[2].kill()
			s.runFor(2 * electionTime)
			m[1].restartWithMaxFormat(version.MaxFormat)
			requireNoUpgrade("one voter is stopped")
			m[2].restartWithMaxFormat(version.MinPeerFormat)
			requireNoUpgrade("one voter was downgraded")

			learner := membership.Member{PeerURLs: []string{"http://learner:2380"}, IsLearner: true}
			s.check(m[0].changeMembership(membership.Change{Kind: membership.ChangeAdd, Member: learner}) == nil, "the learner was refused")
			m[2].restartWithMaxFormat(version.MaxFormat)
			requireNoUpgrade("one learner has never started")

			learner, _ = m[0].getCore().cluster.GetMemberByPeerURL(learner.PeerURLs)
			s.check(m[0].changeMembership(membership.Change{Kind: membership.ChangeRemove, Member: learner}) == nil, "the removal was refused")
			s.waitUntil("every member has the new format", func() bool { return !hasFormat(version.MinPeerFormat) })
			s.healAndVerify()
		})
		require.NoError(t, err)
	}
}

func TestMemberServesOnlyFromMinPeerFormat(t *testing.T) {
	runScenario(t, 3, func(s *simulation, m []*machine) {
		core := m[1].getCore()
		s.waitUntil("the member serves", core.IsServing)
		core.cluster.Format, core.known.Format = version.Format4, version.Format4
		status := core.GetStatus()
		s.check(!status.IsServing && strings.Contains(status.WaitingReason, "upgrade the members"), "the status is %+v", status)
		core.cluster.Format, core.known.Format = version.MaxFormat, version.MaxFormat
	})
}

// An older release stores a state that it has adopted without the fields that it does not know.
func TestAppliedStateCompletesAnAdoptedOne(t *testing.T) {
	_, err := simulate(*firstSeed, 3, ruleNone, func(s *simulation) {
		m := s.machines
		applyToAll(func(m *machine) { m.maxFormat = version.MaxFormat }, m...)
		s.startWithLeader(m[0])
		adopted := m[0].getCore().known
		adopted.Format = 0
		m[2].replaceDirectory(directoryImage{identity: Identity{NodeID: m[2].id, Known: adopted}.Encode()})
		s.healAndVerify()
		identity, err := ReadIdentity(m[2])
		s.check(err == nil && identity.Known.GetFormat() == version.MaxFormat, "the stored identity is %+v: %v", identity, err)
		s.check(m[2].getCore().known.GetFormat() == version.MaxFormat, "the member reports format version %d", m[2].getCore().known.GetFormat())
	})
	require.NoError(t, err)
}
