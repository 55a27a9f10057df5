package grpcproxy

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

const silentWatchMessage = "the watch got neither an event nor an error"

// requirePutEventOrError writes "key", and requires that responses then delivers something or ends.
func requirePutEventOrError(t *testing.T, member *membertest.Member, responses clientv3.WatchChan) {
	_, err := member.NewClient().Put(t.Context(), "key", "")
	require.NoError(t, err)
	select {
	case <-responses:
	case <-time.After(3 * time.Second):
		require.FailNow(t, silentWatchMessage)
	}
}

// startMemberProcess runs a member without the race detector, under which gigabytes of writes take too long.
func startMemberProcess(t *testing.T) *membertest.Member {
	member := membertest.New(t, "m0")
	process := exec.CommandContext(t.Context(), membertest.BuildBinary(t), append([]string{"serve"}, member.Arguments...)...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	member.WaitUntilReady()
	return member
}

// The member evicts the stream that all watches of the proxy's clients share, and the proxy drops that status.
func TestOversizedRevisionDoesNotSilenceAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, silentWatchMessage, func(t *testing.T) {
		// The proxy adds prev_kv, so the revision of the deletion holds all values. They compress to a few MiB on disk.
		const valueSizeBytes = 1 << 20
		const valueCount = math.MaxInt32/valueSizeBytes + 1
		members := []*membertest.Member{startMemberProcess(t)}
		writer, value := members[0].NewClient(), string(make([]byte, valueSizeBytes))
		puts, ctx := errgroup.WithContext(t.Context())
		puts.SetLimit(8)
		for index := range valueCount {
			puts.Go(func() error {
				_, err := writer.Put(ctx, fmt.Sprint("large/", index), value)
				return err
			})
		}
		require.NoError(t, puts.Wait())
		_, client := startRecognizedProxy(t, members)
		client.Watch(t.Context(), "large/", clientv3.WithPrefix())
		responses := client.Watch(t.Context(), "key")

		_, err := writer.Delete(t.Context(), "large/", clientv3.WithPrefix())
		require.NoError(t, err)
		waitForMetric(t, members, `levee_watch_evictions_total{reason="oversized_revision"}`, 1)
		requirePutEventOrError(t, members[0], responses)
	})
}

// createWatchesUntilRefusal creates watches of "key" with a range end of 1 MiB until member refuses one.
// It cancels the others, and returns a channel with the first response of the refused one.
func createWatchesUntilRefusal(t *testing.T, member *membertest.Member, client *clientv3.Client) clientv3.WatchChan {
	for index, deadline := 0, time.Now().Add(2*testTimeout); ; index++ {
		ctx, cancel := context.WithCancel(t.Context())
		created, firstResponse := make(chan struct{}), make(chan clientv3.WatchResponse, 1)
		t.Cleanup(cancel)
		go func() {
			// The range ends differ, because the proxy merges watches of the same range. Watch returns once it is created.
			responses := client.Watch(ctx, "key", clientv3.WithRange(fmt.Sprint(strings.Repeat("z", 1<<20), index)), clientv3.WithRev(1))
			close(created)
			firstResponse <- <-responses
		}()
		for isCreated := false; !isCreated; {
			select {
			case <-created:
				isCreated = true
				defer cancel()
			case <-time.After(200 * time.Millisecond):
				if getMetric(t, member, `levee_pool_refusals_total{pool="watchers"}`) > 0 {
					return firstResponse
				}
			}
			require.True(t, time.Now().Before(deadline), "the member has refused none of %d watches", index+1)
		}
	}
}

// The member refuses the watch after its queue timeout of 30 s, with a response that the proxy drops.
func TestRefusedWatchWithLargeKeysIsNotSilentBehindAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, silentWatchMessage, func(t *testing.T) {
		members := membertest.StartCluster(t, 1, "--memory-budget=128MiB")
		_, client := startRecognizedProxy(t, members)
		requirePutEventOrError(t, members[0], createWatchesUntilRefusal(t, members[0], client))
	})
}
