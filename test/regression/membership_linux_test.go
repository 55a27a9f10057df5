package regression

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Neither the damaged member's flags nor its old disk name a member that still exists.
func TestDamagedFounderRejoinsAfterOthersWereReplaced(t *testing.T) {
	t.Parallel()
	forEachDiskDamage(t, func(t *testing.T, damage diskDamage) {
		s := startScenario(t, 3)
		founders := s.GetMembers()
		s.saveDisks(founders[0])
		for _, replaced := range founders[1:] {
			added, err := s.AddMember(s.newContext(), true)
			require.NoError(t, err)
			require.NoError(t, s.PromoteMember(s.newContext(), added))
			require.NoError(t, s.RemoveMember(s.newContext(), replaced))
		}
		revision := s.putKey(founders[0], "key")
		require.NoError(t, s.KillMembers(founders[0]))
		s.damageDisk(founders[0], damage)
		require.NoError(t, s.StartMembers(founders[0]))
		s.requireKeyEverywhere(revision)
	})
}
