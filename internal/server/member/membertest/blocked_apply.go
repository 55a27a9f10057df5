package membertest

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// StartClusterWithApplyGate is StartCluster. blockApply returns once every member is inside a
// command that lasts until resumeApply, as a large deletion would. It may be called once.
func StartClusterWithApplyGate(t testing.TB, memberCount int, arguments ...string) (members []*Member, blockApply func() (resumeApply func())) {
	var isBlocking atomic.Bool
	hasBlocked, resumed := make([]atomic.Bool, memberCount), make(chan struct{})
	for index := range memberCount {
		m := New(t, fmt.Sprintf("m%d", index))
		m.LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isBlocking.Load() {
				hasBlocked[index].Store(true)
				<-resumed
			}
			return nil
		}))
		members = append(members, m)
	}
	StartMembers(members, append([]string{"--memory-budget=128MiB", "--value-copy-delay=1h"}, arguments...)...)

	// The command compares a value that later ones have evicted from the log's cache, so it reads the log's file.
	const key = "apply-gate"
	client, value := members[0].NewClient(), make([]byte, 1<<20)
	for _, key := range []string{key, key + "/1", key + "/2", key + "/3"} {
		_, _ = rand.Read(value) // It never fails.
		_, err := client.Put(t.Context(), key, string(value))
		require.NoError(t, err)
	}
	return members, func() func() {
		for _, m := range members {
			m.WaitUntilReady()
		}
		isBlocking.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		var command sync.WaitGroup
		hasValue := clientv3.Compare(clientv3.Value(key), ">", "")
		command.Go(func() {
			_, _ = client.Txn(ctx).If(hasValue).Then(clientv3.OpPut(key, "", clientv3.WithIgnoreValue())).Commit()
		})
		resumeApply := sync.OnceFunc(func() {
			close(resumed)
			cancel()
			command.Wait()
		})
		t.Cleanup(resumeApply)
		for index := range members {
			require.Eventually(t, hasBlocked[index].Load, readyTimeout, time.Millisecond, "member %d does not read its log", index)
		}
		return resumeApply
	}
}
