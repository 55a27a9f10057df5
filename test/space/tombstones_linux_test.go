package space

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/expectedfailure"
)

func (c client) hasKeyCount(ctx context.Context, expected int) bool {
	response, err := c.Get(ctx, "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	return err == nil && response.Count == int64(expected)
}

// startMemberWithASmallerDisk writes keys whose tombstones fit on a majority, and exceed the free space of the member of reader.
func startMemberWithASmallerDisk(t *testing.T) (_ *workload, reader client) {
	const smallDiskBytes, largeDiskBytes, keyCount = 64 << 20, 512 << 20, 5000
	w := startCluster(t, 3, smallDiskBytes).startWorkload(workloadShape{keySizeBytes: 4000}, rand.New(rand.NewPCG(1, 0)))
	smallMember := w.getFollower(1)
	for _, member := range w.GetMembers() {
		if member != smallMember {
			w.resizeDisk(member, largeDiskBytes)
			w.writer = w.openClient(member)
		}
	}
	for len(w.valueSeeds) < keyCount {
		require.NoError(t, w.writeBatch())
	}
	reader = w.openClient(smallMember)
	w.waitUntil("the member has applied the Puts", func() bool { return reader.hasKeyCount(w.newContext(), len(w.valueSeeds)) })
	return w, reader
}

// The deletion is refused, or it fills the smaller disk if that member's last report precedes the Puts.
func TestDeletionOfAllKeysSucceedsBesideASmallerDisk(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "delete fewer keys at a time|the member with the smaller disk serves no linearizable read", func(t *testing.T) {
		const readTimeout = 5 * time.Second
		w, reader := startMemberWithASmallerDisk(t)
		require.NoError(t, w.deleteKeys(0, len(w.valueSeeds)))
		require.NoError(t, w.commitOperations(clientv3.OpPut("probe", "value")))
		w.writer.compactPhysically()
		w.writer.disarmAlarms()

		ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
		defer cancel()
		w.waitUntil("the member has applied the deletion", func() bool {
			require.NoError(t, ctx.Err(), "the member with the smaller disk serves no linearizable read")
			return reader.hasKeyCount(ctx, 0)
		})
	})
}

func TestMemberWithASmallerDiskReturnsAfterTheRecovery(t *testing.T) {
	w, reader := startMemberWithASmallerDisk(t)
	// The limit derives from the member's periodic report. A deletion in the branch that is not taken is admitted in the same way.
	w.waitUntil("the deletion of all keys is refused", func() bool {
		_, err := w.writer.Txn(w.newContext()).Else(clientv3.OpDelete("/key/", clientv3.WithPrefix())).Commit()
		return err != nil && strings.Contains(err.Error(), "delete fewer keys at a time")
	})
	const stepCount = 10
	for step := range stepCount {
		require.NoError(t, w.deleteKeys(step*len(w.valueSeeds)/stepCount, (step+1)*len(w.valueSeeds)/stepCount))
		require.NoError(t, w.commitOperations(clientv3.OpPut("probe", "value")))
		w.writer.compactPhysically()
	}
	w.writer.disarmAlarms()
	w.waitUntil("the member has applied the deletion", func() bool { return reader.hasKeyCount(w.newContext(), 0) })
}
