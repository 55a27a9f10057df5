package lease_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

const longTTLSeconds = 3600

func grantLease(t *testing.T, client *clientv3.Client, ttlSeconds int64) clientv3.LeaseID {
	granted, err := client.Grant(t.Context(), ttlSeconds)
	require.NoError(t, err)
	return granted.ID
}

func attachKeys(t *testing.T, client *clientv3.Client, id clientv3.LeaseID, keys []string) {
	for len(keys) != 0 {
		var puts []clientv3.Op
		for ; len(keys) != 0 && len(puts) < 128; keys = keys[1:] {
			puts = append(puts, clientv3.OpPut(keys[0], "value", clientv3.WithLease(id)))
		}
		_, err := client.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
}

func TestExpiryDeletesKeysInOneRevisionAfterRestart(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1)[0]
	client := member.NewClient()
	expiring, lasting := grantLease(t, client, 5), grantLease(t, client, longTTLSeconds)
	attachKeys(t, client, expiring, []string{"c", "a"})
	attachKeys(t, client, lasting, []string{"b"})
	member.Stop()
	member.Start()
	member.WaitUntilReady()

	client = member.NewClient()
	response := <-client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(4), clientv3.WithPrevKV())
	var events []string
	for _, event := range response.Events {
		events = append(events, fmt.Sprintf("%s %s@%d %s", event.Type, event.Kv.Key, event.Kv.ModRevision, event.PrevKv.Value))
	}
	require.Equal(t, []string{"DELETE a@4 value", "DELETE c@4 value"}, events)
	leases, err := client.Leases(t.Context())
	require.NoError(t, err)
	require.Equal(t, []clientv3.LeaseStatus{{ID: lasting}}, leases.Leases)
}

func TestKeepAliveStreamAnswersInOrder(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	const leaseCount, requestCount = 5, 5000
	for id := int64(1); id <= leaseCount; id++ {
		_, err := pb.NewLeaseClient(members[0].NewClient().ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: id * longTTLSeconds})
		require.NoError(t, err)
	}
	// A follower can acknowledge a grant before the leader has applied it, and later requests overtake the renewal of such a lease.
	for _, member := range members {
		_, err := member.NewClient().Get(t.Context(), "key")
		require.NoError(t, err)
	}
	for _, member := range members {
		stream, err := pb.NewLeaseClient(member.NewClient().ActiveConnection()).LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		var sender sync.WaitGroup
		sender.Go(func() {
			for index := range int64(requestCount) {
				assert.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: index % (leaseCount + 1)}))
			}
			assert.NoError(t, stream.CloseSend())
		})
		for index := range int64(requestCount) {
			response, err := stream.Recv()
			require.NoError(t, err)
			id := index % (leaseCount + 1) // Lease 0 does not exist, and has TTL 0.
			require.Equal(t, []int64{id, id * longTTLSeconds}, []int64{response.ID, response.TTL})
		}
		sender.Wait()
	}
}

func TestTimeToLiveListsManyKeysAtOneRevision(t *testing.T) {
	t.Parallel()
	client := membertest.StartCluster(t, 1)[0].NewClient()
	id := grantLease(t, client, longTTLSeconds)
	var expected []string
	for index := range 20_000 {
		expected = append(expected, fmt.Sprintf("key/%06d/%s", index, strings.Repeat("x", 80)))
	}
	attachKeys(t, client, id, expected)
	attachKeys(t, client, grantLease(t, client, longTTLSeconds), []string{"key/000007", "other"})

	// Each revision moves one key from the start of the key space to its end, or back.
	attachKeys(t, client, id, []string{"a"})
	var mover sync.WaitGroup
	stop := make(chan struct{})
	defer mover.Wait()
	defer close(stop)
	mover.Go(func() {
		for from, to := "a", "zz"; ; from, to = to, from {
			select {
			case <-stop:
				return
			default:
				_, err := client.Txn(t.Context()).Then(clientv3.OpDelete(from), clientv3.OpPut(to, "", clientv3.WithLease(id))).Commit()
				assert.NoError(t, err)
			}
		}
	})
	for range 5 {
		response, err := client.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		require.Len(t, response.Keys, len(expected)+1)
		if string(response.Keys[0]) == "a" {
			response.Keys = response.Keys[1:]
		}
		for index, key := range expected {
			require.Equal(t, key, string(response.Keys[index]))
		}
	}
}

func TestTimeToLiveOmitsKeysThatAreAttachedMeanwhile(t *testing.T) {
	t.Parallel()
	client := membertest.StartCluster(t, 1)[0].NewClient()
	id := grantLease(t, client, longTTLSeconds)
	var initial []string
	for index := range 1000 {
		initial = append(initial, fmt.Sprintf("key/%01000d", index))
	}
	attachKeys(t, client, id, initial)
	for round := range 10 {
		// Each revision attaches one key before the others, and one after them.
		var attacher sync.WaitGroup
		attacher.Go(func() {
			for index := range 5 {
				suffix := fmt.Sprint(round, index)
				_, err := client.Txn(t.Context()).Then(clientv3.OpPut("a"+suffix, "", clientv3.WithLease(id)), clientv3.OpPut("z"+suffix, "", clientv3.WithLease(id))).Commit()
				assert.NoError(t, err)
			}
		})
		response, err := client.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys())
		attacher.Wait()
		require.NoError(t, err)
		counts := map[byte]int{}
		for _, key := range response.Keys {
			counts[key[0]]++
		}
		require.Equal(t, []int{len(initial), counts['a']}, []int{counts['k'], counts['z']})
		require.GreaterOrEqual(t, counts['a'], 5*round)
	}
}

func TestGrantsAreRefusedAtMemoryLimit(t *testing.T) {
	t.Parallel()
	client := membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0].NewClient()
	const expectedLimit, workerCount = (128 << 20) / 100 / 64, 64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			var err error
			for err == nil {
				_, err = client.Grant(t.Context(), longTTLSeconds)
			}
			assert.Equal(t, codes.ResourceExhausted, status.Code(err))
			assert.ErrorContains(t, err, "too many leases")
		})
	}
	workers.Wait()
	leases, err := client.Leases(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, len(leases.Leases), expectedLimit)
	require.Greater(t, len(leases.Leases), expectedLimit-workerCount)
	_, err = client.Revoke(t.Context(), leases.Leases[0].ID)
	require.NoError(t, err)
	grantLease(t, client, longTTLSeconds)
}

func TestLockPassesOnWhenSessionExpires(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	holder, err := concurrency.NewSession(members[0].NewClient(), concurrency.WithTTL(5))
	require.NoError(t, err)
	held := concurrency.NewMutex(holder, "lock")
	require.NoError(t, held.Lock(t.Context()))
	client := members[1].NewClient()
	waiter, err := concurrency.NewSession(client, concurrency.WithTTL(longTTLSeconds))
	require.NoError(t, err)
	require.ErrorIs(t, concurrency.NewMutex(waiter, "lock").TryLock(t.Context()), concurrency.ErrLocked)

	renewalTime := time.Now()
	_, err = client.KeepAliveOnce(t.Context(), holder.Lease())
	require.NoError(t, err)
	holder.Orphan()
	require.NoError(t, concurrency.NewMutex(waiter, "lock").Lock(t.Context()))
	require.GreaterOrEqual(t, time.Since(renewalTime), 5*time.Second)
	response := <-client.Watch(t.Context(), held.Key(), clientv3.WithRev(held.Header().Revision+1))
	require.Equal(t, mvccpb.Event_DELETE, response.Events[0].Type)
}

func TestLeasesAreRebuiltFromSnapshot(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3, "--log-segment-size=256KiB", "--log-retention-limit=1", "--value-copy-delay=50ms")
	client, lagging := members[0].NewClient(), members[2]
	revoked := grantLease(t, client, longTTLSeconds)
	lagging.WaitUntilReady()
	lagging.Stop()
	members[0].WaitUntilReady()
	_, err := client.Revoke(t.Context(), revoked)
	require.NoError(t, err)
	granted := grantLease(t, client, longTTLSeconds)
	attachKeys(t, client, granted, []string{"key"})

	// Write until the log that both running members keep is only a part of what was written.
	value := make([]byte, 256<<10)
	for writtenBytes := 0; writtenBytes < 4*len(value) || max(readMetric(t, members[0], "levee_log_size_bytes"), readMetric(t, members[1], "levee_log_size_bytes")) > float64(writtenBytes/2); {
		require.Less(t, writtenBytes, 256<<20, "the log is not trimmed")
		_, _ = rand.Read(value) // It never fails.
		put, err := client.Put(t.Context(), "filler", string(value))
		require.NoError(t, err)
		_, err = client.Compact(t.Context(), put.Header.Revision, clientv3.WithCompactPhysical())
		require.NoError(t, err)
		writtenBytes += len(value)
		time.Sleep(50 * time.Millisecond)
	}
	lagging.Start()
	lagging.WaitUntilReady()
	require.Positive(t, readMetric(t, lagging, "levee_snapshot_received_bytes_total"))

	client = lagging.NewClient()
	leases, err := client.Leases(t.Context())
	require.NoError(t, err)
	require.Equal(t, []clientv3.LeaseStatus{{ID: granted}}, leases.Leases)
	_, err = client.Revoke(t.Context(), granted)
	require.NoError(t, err)
	remaining, err := client.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Zero(t, remaining.Count)
}

func readMetric(t *testing.T, member *membertest.Member, name string) (value float64) {
	response, err := http.Get(member.ClientURL + "/metrics")
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	_, sample, _ := strings.Cut(string(body), "\n"+name+" ")
	_, err = fmt.Sscan(sample, &value)
	require.NoError(t, err, name)
	return value
}
