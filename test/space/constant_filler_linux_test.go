package space

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Applying tombstones that no flush can store would stop all reads, so the expiry must wait instead.
func TestExpiryWaitsWhileAnotherProgramTakesAllReleasedSpace(t *testing.T) {
	w, member, stopRenewals := startMemberWithRenewedLease(t)
	fillUntilLogged := func(message string) {
		w.waitUntil("the member logs "+message, func() bool {
			w.fillDisk(member)
			return strings.Contains(member.ReadLogTail(), message)
		})
	}
	fillUntilLogged("accepts no entries")
	if _, err := w.writer.KeepAliveOnce(w.newContext(), w.lease); err != nil {
		t.Skip("the lease expired before the disk was full:", err)
	}
	stopRenewals()
	fillUntilLogged("delete fewer keys at a time")
	w.requireData()
	lease, err := w.writer.TimeToLive(w.newContext(), w.lease)
	require.NoError(t, err)
	require.LessOrEqual(t, lease.TTL, int64(0))

	w.deleteFiller(member)
	w.waitUntil("the keys of the lease are deleted", func() bool { return w.writer.hasKeyCount(w.newContext(), 0) })
}
