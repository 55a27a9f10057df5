package limits_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
)

const (
	testPrefix = "/ci/"
	// pairBytes is the size of each key with its value.
	pairBytes = 1000
)

func getError(_ any, err error) error { return err }

func formatKey(index int) string { return fmt.Sprintf("%s%04d", testPrefix, index) }

func putPair(ctx context.Context, client *clientv3.Client, index int) error {
	return getError(client.Put(ctx, formatKey(index), strings.Repeat("v", pairBytes-len(formatKey(index)))))
}

// setLimits gives the tenant ci room for pairCount pairs and one lease.
func setLimits(t *testing.T, client *clientv3.Client, pairCount int64) {
	change, err := tenant.EncodeChange(tenant.Change{Name: "ci", Prefix: new([]byte(testPrefix)), QuotaBytes: new(pairCount * pairBytes), MaxLeaseCount: new(uint32(1))})
	require.NoError(t, err)
	require.NoError(t, client.ActiveConnection().Invoke(t.Context(), tenant.ChangeMethodName, wrapperspb.String(string(change)), new(wrapperspb.StringValue)))
}

func countPairs(t *testing.T, client *clientv3.Client, options ...clientv3.OpOption) int64 {
	response, err := client.Get(t.Context(), testPrefix, append(options, clientv3.WithPrefix(), clientv3.WithCountOnly())...)
	require.NoError(t, err)
	return response.Count
}

func TestOverwritesInProgressCauseNoRefusal(t *testing.T) {
	t.Parallel()
	const writerCount = 16
	client := membertest.StartCluster(t, 1)[0].NewClient()
	setLimits(t, client, writerCount+1)
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range writerCount {
		writers.Go(func() {
			for !isStopped.Load() && assert.NoError(t, putPair(t.Context(), client, index)) {
				continue
			}
		})
	}
	for range 20 {
		assert.NoError(t, putPair(t.Context(), client, writerCount))
		assert.NoError(t, getError(client.Delete(t.Context(), formatKey(writerCount))))
	}
	isStopped.Store(true)
	writers.Wait()
}

func TestOverwriteAfterADeletionStaysWithinTheQuota(t *testing.T) {
	t.Parallel()
	const pairCount = 4
	var clients []*clientv3.Client
	for _, member := range membertest.StartCluster(t, 3) {
		clients = append(clients, member.NewClient())
	}
	client := clients[0]
	setLimits(t, client, pairCount)
	var writers sync.WaitGroup
	for seed := range uint64(32) {
		client := clients[seed%3]
		writers.Go(func() {
			for random, remainingCount := rand.New(rand.NewPCG(seed, 0)), 40; remainingCount > 0; remainingCount-- {
				if index := random.IntN(2 * pairCount); random.IntN(4) == 0 {
					assert.NoError(t, getError(client.Delete(t.Context(), formatKey(index))))
				} else {
					_ = putPair(t.Context(), client, index) // Many are refused.
				}
			}
		})
	}
	writers.Wait()
	response, err := client.Get(t.Context(), testPrefix)
	require.NoError(t, err)
	require.Greater(t, response.Header.Revision, int64(pairCount))
	for revision := range response.Header.Revision {
		require.LessOrEqual(t, countPairs(t, client, clientv3.WithRev(revision+1)), int64(pairCount), "revision %d", revision+1)
	}
}

func TestPutsThatTimeOutKeepTheirReservationsUntilTheyAreResolved(t *testing.T) {
	t.Parallel()
	const pairCount = 2
	_, gate := membertest.StartClusterWithLogGate(t)
	client := gate.Member.NewClient()
	setLimits(t, client, pairCount)
	require.NoError(t, putPair(t.Context(), client, 0))
	gate.BlockWrites()
	for index := 1; index <= 6; index++ {
		// A measurement follows each timeout.
		ctx, cancel := context.WithTimeout(t.Context(), 120*time.Millisecond)
		require.Error(t, putPair(ctx, client, index))
		cancel()
	}
	gate.ResumeWrites()
	require.NoError(t, getError(client.Put(t.Context(), "/other", "")))
	require.LessOrEqual(t, countPairs(t, client), int64(pairCount))

	require.NoError(t, getError(client.Delete(t.Context(), testPrefix, clientv3.WithPrefix())))
	for index := range pairCount {
		require.NoError(t, putPair(t.Context(), client, index))
	}
}

func TestLaggingMemberRespectsTheLimitsOfANewTenant(t *testing.T) {
	t.Parallel()
	const pairCount, callCount = 2, 10
	members, gate := membertest.StartClusterWithLogGate(t, "--bcrypt-cost=4")
	client := members[0].NewClient()
	for _, user := range []string{"root", "ci"} {
		require.NoError(t, getError(client.UserAdd(t.Context(), user, "password")))
		require.NoError(t, getError(client.UserGrantRole(t.Context(), user, "root")))
	}
	require.NoError(t, getError(client.AuthEnable(t.Context())))
	connectTenant := func(member *membertest.Member) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Username: "ci", Password: "password", Logger: zap.NewNop()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	current, lagging := connectTenant(members[0]), connectTenant(gate.Member)
	gate.BlockWrites()
	setLimits(t, current, pairCount)
	var callers sync.WaitGroup
	for index := range callCount {
		callers.Go(func() { _ = putPair(t.Context(), lagging, index) })
		callers.Go(func() { _, _ = lagging.Grant(t.Context(), 3600) })
	}
	// A grant that the other members have applied shows that the calls have arrived.
	countLeases := func() int {
		response, err := current.Leases(t.Context())
		require.NoError(t, err)
		return len(response.Leases)
	}
	for endTime := time.Now().Add(2 * time.Second); countLeases() == 0 && time.Now().Before(endTime); {
		time.Sleep(10 * time.Millisecond)
	}
	gate.ResumeWrites()
	callers.Wait()
	assert.Equal(t, 1, countLeases())
	assert.EqualValues(t, pairCount, countPairs(t, current))
}

func TestWritesThroughSeveralMembersStayWithinTheQuota(t *testing.T) {
	t.Parallel()
	members, gate := membertest.StartClusterWithLogGate(t)
	current, lagging := members[0].NewClient(), gate.Member.NewClient()
	setLimits(t, current, 2)
	require.NoError(t, putPair(t.Context(), lagging, 0))
	gate.BlockWrites()
	require.NoError(t, putPair(t.Context(), current, 1))
	previous, err := current.Status(t.Context(), members[0].ClientURL)
	require.NoError(t, err)
	var writer sync.WaitGroup
	writer.Go(func() { assert.ErrorContains(t, putPair(t.Context(), lagging, 2), "--quota is 2000") })
	assert.Eventually(t, func() bool {
		status, err := current.Status(t.Context(), members[0].ClientURL)
		return err == nil && status.RaftIndex > previous.RaftIndex
	}, time.Minute, time.Millisecond, "the Put must be committed while its member lags")
	gate.ResumeWrites()
	writer.Wait()
	require.EqualValues(t, 2, countPairs(t, current), "two members have granted the same space")
}

func TestAllMembersOverwriteAFullPrefix(t *testing.T) {
	t.Parallel()
	const pairCount = 6
	members := membertest.StartCluster(t, 3)
	setLimits(t, members[0].NewClient(), pairCount)
	var writers sync.WaitGroup
	for index := range pairCount {
		client := members[index%len(members)].NewClient()
		writers.Go(func() {
			for range 20 {
				assert.NoError(t, putPair(t.Context(), client, index))
			}
		})
	}
	writers.Wait()
}

func TestOverwritesOfAFullPrefixDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	const pairCount = 3
	members, gate := membertest.StartClusterWithLogGate(t)
	current, lagging := members[0].NewClient(), gate.Member.NewClient()
	setLimits(t, current, pairCount)
	for index := range pairCount {
		require.NoError(t, putPair(t.Context(), lagging, index))
	}
	before, err := current.Get(t.Context(), testPrefix)
	require.NoError(t, err)
	gate.BlockWrites()
	var writers sync.WaitGroup
	defer writers.Wait()
	defer gate.ResumeWrites()
	// The other members commit the Puts, and none of the calls returns.
	for index := range pairCount {
		writers.Go(func() { _ = putPair(t.Context(), lagging, index) })
	}
	require.Eventually(t, func() bool {
		after, err := current.Get(t.Context(), testPrefix)
		return err == nil && after.Header.Revision == before.Header.Revision+pairCount
	}, 30*time.Second, 10*time.Millisecond)
}

func TestPutThatKeepsItsValueAddsNothingToThePrefix(t *testing.T) {
	t.Parallel()
	client := membertest.StartCluster(t, 1)[0].NewClient()
	setLimits(t, client, 1)
	require.NoError(t, putPair(t.Context(), client, 0))
	largePut, keepingPut := clientv3.OpPut("/other", strings.Repeat("v", 3*pairBytes)), clientv3.OpPut(formatKey(0), "", clientv3.WithIgnoreValue())
	require.NoError(t, getError(client.Txn(t.Context()).Then(largePut, keepingPut).Commit()))
}
