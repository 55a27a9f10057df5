package space

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/expectedfailure"
)

func (c client) hasKeyCount(ctx context.Context, expected int) bool {
	response, err := c.Get(ctx, "/key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	return err == nil && response.Count == int64(expected)
}

// The case passes if the lease expires before the member has measured the full disk.
func TestLeaseExpiresOnADiskThatAnotherProgramFilled(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the expired lease keeps its keys", func(t *testing.T) {
		const ttlSeconds, keyCount = 4, 512
		w := startCluster(t, 1, 128<<20).startWorkload(workloadShape{keySizeBytes: 4000, leasedKeyInterval: 1}, rand.New(rand.NewPCG(1, 0)))
		member := w.getLeader()
		lease, err := w.writer.Grant(w.newContext(), ttlSeconds)
		require.NoError(t, err)
		w.lease = lease.ID
		renewalContext, stopRenewals := context.WithCancel(t.Context())
		defer stopRenewals()
		_, err = w.writer.KeepAlive(renewalContext, lease.ID)
		for err == nil && len(w.valueSeeds) < keyCount {
			err = w.writeBatch()
		}
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Skip("the lease expired before its keys were written")
		}
		require.NoError(t, err)
		w.fillDiskAndReserve(member, 6<<20)
		stopRenewals()

		w.waitUntil("the keys of the lease are deleted", func() bool {
			require.False(t, strings.Contains(member.ReadLogTail(), "delete fewer keys at a time"), "the expired lease keeps its keys")
			return w.writer.hasKeyCount(w.newContext(), 0)
		})
	})
}

// Deletions are admitted for a majority, so their tombstones can exceed the free space of the third member.
func TestMemberWithASmallerDiskReturnsAfterTheRecovery(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the member with the smaller disk serves no linearizable read", func(t *testing.T) {
		const smallDiskBytes, largeDiskBytes, keyCount, readTimeout = 64 << 20, 512 << 20, 5000, 5 * time.Second
		w := startCluster(t, 3, smallDiskBytes).startWorkload(workloadShape{keySizeBytes: 4000}, rand.New(rand.NewPCG(1, 0)))
		smallMember := w.getFollower(1)
		for _, member := range w.GetMembers() {
			if member != smallMember {
				require.NoError(t, syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", largeDiskBytes)))
				w.writer = w.openClient(member)
			}
		}
		for len(w.valueSeeds) < keyCount {
			require.NoError(t, w.writeBatch())
		}
		reader := w.openClient(smallMember)
		w.waitUntil("the member has applied the Puts", func() bool { return reader.hasKeyCount(w.newContext(), len(w.valueSeeds)) })

		require.NoError(t, w.deleteKeys(0, len(w.valueSeeds)))
		require.NoError(t, w.commitOperations(clientv3.OpPut("probe", "value")))
		w.writer.compactPhysically()
		w.writer.disarmAlarms()

		ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
		defer cancel()
		w.waitUntil("the member has applied the deletion", func() bool {
			require.NoError(t, ctx.Err(), "the member with the smaller disk serves no linearizable read, with %d free bytes", w.getFreeBytes(smallMember))
			return reader.hasKeyCount(ctx, 0)
		})
	})
}
