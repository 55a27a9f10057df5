package space

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func (c client) hasKeyCount(ctx context.Context, expected int) bool {
	response, err := c.Get(ctx, "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	return err == nil && response.Count == int64(expected)
}

// waitForKeyCount repeats a linearizable read, which a member that is behind does not answer.
func (c *cluster) waitForKeyCount(reader client, expected int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the member has %d keys", expected), func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		return reader.hasKeyCount(ctx, expected)
	})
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

func TestDeletionOfAllKeysSucceedsBesideASmallerDisk(t *testing.T) {
	w, reader := startMemberWithASmallerDisk(t)
	require.NoError(t, w.deleteKeys(0, len(w.valueSeeds)))
	require.NoError(t, w.commitOperations(clientv3.OpPut("probe", "value")))
	w.writer.compactPhysically()
	w.writer.disarmAlarms()
	w.waitForKeyCount(reader, 0)
}

func TestMemberWithASmallerDiskReturnsAfterTheRecovery(t *testing.T) {
	w, reader := startMemberWithASmallerDisk(t)
	const stepCount = 10
	for step := range stepCount {
		require.NoError(t, w.deleteKeys(step*len(w.valueSeeds)/stepCount, (step+1)*len(w.valueSeeds)/stepCount))
		require.NoError(t, w.commitOperations(clientv3.OpPut("probe", "value")))
		w.writer.compactPhysically()
	}
	w.writer.disarmAlarms()
	w.waitForKeyCount(reader, 0)
}
