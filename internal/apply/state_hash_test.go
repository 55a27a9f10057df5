package apply

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/lease"
)

// Members of different releases compare their hashes, so another result needs a new cluster format version.
func TestStateHashIsStable(t *testing.T) {
	m := newTestMember(t)
	grant := m.grantLease(1)
	m.runTxn(newTxn(newPut("a", "1"), newLeasedPut("b", 1)))
	m.runTxn(newTxn(newPut("a", "2")))
	_, _, err := m.RemoveLeases(t.Context(), 1, []lease.Grant{grant})
	require.NoError(t, err)
	_, err = m.Compact(t.Context(), 3, false)
	require.NoError(t, err)
	require.Equal(t, "647da5e0feb3b581", m.store.GetStateHash().String())
}

func TestStateHashDistinguishesChanges(t *testing.T) {
	changesByHash := map[string]string{}
	for name, change := range map[string]func(*testMember){
		"none":           func(*testMember) {},
		"put":            func(m *testMember) { m.runTxn(newTxn(newPut("b", "1"))) },
		"other value":    func(m *testMember) { m.runTxn(newTxn(newPut("b", "2"))) },
		"other key":      func(m *testMember) { m.runTxn(newTxn(newPut("c", "1"))) },
		"empty value":    func(m *testMember) { m.runTxn(newTxn(newPut("b", ""))) },
		"attached lease": func(m *testMember) { m.runTxn(newTxn(newLeasedPut("b", 1))) },
		"deletion":       func(m *testMember) { m.runTxn(newTxn(newDelete("a", ""))) },
		"grant":          func(m *testMember) { m.grantLease(2) },
		"compaction": func(m *testMember) {
			_, err := m.Compact(t.Context(), 2, false)
			require.NoError(t, err)
		},
	} {
		m := newTestMember(t)
		m.grantLease(1)
		m.runTxn(newTxn(newPut("a", "1")))
		change(m)
		hash := m.store.GetStateHash().String()
		require.NotContains(t, changesByHash, hash, name)
		changesByHash[hash] = name
	}
}
