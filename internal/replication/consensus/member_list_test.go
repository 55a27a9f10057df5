package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The Core releases a linearizable read under the mutex, and the member list is published only before the unlock.
func TestGetMembersWaitsForThePublicationOfAChange(t *testing.T) {
	n, members := new(Node), make(chan []Member, 1)
	n.view.Store(&view{})
	n.mutex.Lock()
	go func() { members <- n.GetMembers() }()
	requireNever(t, func() bool { return len(members) > 0 }, 100*time.Millisecond, time.Millisecond)
	changed := new(view)
	changed.known.Members = []Member{{ID: 1}}
	n.view.Store(changed)
	n.mutex.Unlock()
	require.Len(t, <-members, 1)
}
