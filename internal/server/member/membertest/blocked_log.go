package membertest

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// LogGate blocks the writes of one follower's log. That member then applies nothing new, but still forwards its clients' writes.
type LogGate struct {
	Member    *Member
	isBlocked atomic.Bool
}

// StartClusterWithLogGate is StartCluster with three members, of which the last has the gate.
func StartClusterWithLogGate(t testing.TB, arguments ...string) ([]*Member, *LogGate) {
	members := []*Member{New(t, "a"), New(t, "b"), New(t, "c")}
	gate := &LogGate{Member: members[2]}
	gate.Member.LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && gate.isBlocked.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	t.Cleanup(gate.ResumeWrites)
	StartMembers(members, arguments...)
	firstStatus, err := members[0].NewClient().Status(t.Context(), members[0].ClientURL)
	require.NoError(t, err)
	client := gate.Member.NewClient()
	require.Eventually(t, func() bool {
		_, _ = client.MoveLeader(t.Context(), firstStatus.Header.MemberId) // It fails unless that member leads.
		status, err := client.Status(t.Context(), gate.Member.ClientURL)
		return err == nil && status.Leader != 0 && status.Leader != status.Header.MemberId
	}, readyTimeout, 10*time.Millisecond)
	return members, gate
}

// BlockWrites first waits until the member has applied all earlier writes.
func (g *LogGate) BlockWrites() {
	g.Member.WaitUntilReady()
	g.isBlocked.Store(true)
}

// ResumeWrites undoes BlockWrites.
func (g *LogGate) ResumeWrites() { g.isBlocked.Store(false) }
