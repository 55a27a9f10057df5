package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/lease"
)

// Members of different releases compare their hashes, so another result needs a new cluster format version.
func TestStateHashIsStable(t *testing.T) {
	m := applytest.NewMember(t)
	grant := m.RequireGrant(1)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "1"), applytest.NewLeasedPut("b", 1)))
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "2")))
	_, _, err := m.RemoveLeases(t.Context(), 1, []lease.Grant{grant})
	require.NoError(t, err)
	_, err = m.Compact(t.Context(), 3, false)
	require.NoError(t, err)
	require.Equal(t, "647da5e0feb3b581", m.Store.GetStateHash().String())
}

func TestStateHashDistinguishesChanges(t *testing.T) {
	changesByHash := map[string]string{}
	for name, change := range map[string]func(*applytest.Member){
		"none":           func(*applytest.Member) {},
		"put":            func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewPut("b", "1"))) },
		"other value":    func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewPut("b", "2"))) },
		"other key":      func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewPut("c", "1"))) },
		"empty value":    func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewPut("b", ""))) },
		"attached lease": func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewLeasedPut("b", 1))) },
		"deletion":       func(m *applytest.Member) { m.RunTxn(applytest.NewTxn(applytest.NewDelete("a", ""))) },
		"grant":          func(m *applytest.Member) { m.RequireGrant(2) },
		"compaction": func(m *applytest.Member) {
			_, err := m.Compact(t.Context(), 2, false)
			require.NoError(t, err)
		},
	} {
		m := applytest.NewMember(t)
		m.RequireGrant(1)
		m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "1")))
		change(m)
		hash := m.Store.GetStateHash().String()
		require.NotContains(t, changesByHash, hash, name)
		changesByHash[hash] = name
	}
}
