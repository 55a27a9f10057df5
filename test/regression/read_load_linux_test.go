package regression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/verify/verifytest"
)

// startCallLoops repeats call on callerCount goroutines of clientCount clients. The returned
// function waits until one call has succeeded, and then ends them.
func (f *fixture) startCallLoops(clientCount, callerCount int, call func(context.Context, *clientv3.Client, *rand.Rand) error) (stopCalls func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var callers sync.WaitGroup
	var successCount, errorCount atomic.Int64
	var lastError atomic.Value
	for clientIndex := range clientCount {
		client := f.newClient(f.address)
		for index := range callerCount / clientCount {
			callers.Go(func() {
				for random := rand.New(rand.NewPCG(uint64(clientIndex), uint64(index))); ctx.Err() == nil; {
					if err := call(ctx, client, random); err == nil {
						successCount.Add(1)
					} else if ctx.Err() == nil {
						errorCount.Add(1)
						lastError.Store(err.Error())
						time.Sleep(200 * time.Millisecond)
					}
				}
			})
		}
	}
	return func() {
		assert.Eventually(f.t, func() bool { return successCount.Load() > 0 || f.t.Failed() }, verifytest.Timeout, 10*time.Millisecond, "no call succeeded")
		cancel()
		callers.Wait()
		f.t.Logf("%d calls succeeded, %d failed, last error: %v", successCount.Load(), errorCount.Load(), lastError.Load())
	}
}

// Each caller requests the key with the lowest value, with Range or with a read-only Txn.
func TestRangesSortedByValueStayWithinBudget(t *testing.T) {
	f := startMember(t, chooseSize(128, 2048))
	f.putKeys("/k/"+strings.Repeat("x", 91), 20_000, 8, 100)
	operation := clientv3.OpGet("/k/", clientv3.WithPrefix(), clientv3.WithLimit(1), clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend))
	defer f.startCallLoops(chooseSize(20, 50), chooseSize(1000, 5000), func(ctx context.Context, client *clientv3.Client, random *rand.Rand) (err error) {
		if random.IntN(3) == 0 {
			_, err = client.Do(ctx, operation)
		} else {
			_, err = client.Txn(ctx).Then(operation).Commit()
		}
		return err
	})()
	f.requireWithinBudget(chooseSize(5*time.Second, 45*time.Second))
}

// Each open iterator pins index blocks, and those are large if the keys are.
func TestLimitedRangesOverLongKeysStayWithinBudget(t *testing.T) {
	f, keyCount := startMember(t, chooseSize(128, 2048)), chooseSize(10_000, 150_000)
	prefix := "/k/" + strings.Repeat("x", 8109)
	f.putKeys(prefix, keyCount, 8, 100)
	formatLongKey := func(index int) string { return fmt.Sprintf("%s%06d", prefix, index) }
	defer f.startCallLoops(20, chooseSize(400, 1200), func(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
		first := random.IntN(keyCount - 100)
		response, err := client.Get(ctx, formatLongKey(first), clientv3.WithRange("/k0"), clientv3.WithLimit(100))
		if err == nil && assert.Equal(t, 100, len(response.Kvs)) {
			assert.EqualValues(t, keyCount-first, response.Count)
			assert.True(t, formatLongKey(first+99) == string(response.Kvs[99].Key), "last key of the page at %d", first)
		}
		return err
	})()
	f.requireWithinBudget(chooseSize(5*time.Second, 30*time.Second))
}

// The key after the limit of each range has 8,000 bytes. Most Txns have 128 ranges, and one nests 10,648.
func TestTxnsWithLimitedRangesStayWithinBudget(t *testing.T) {
	f := startMember(t, 128)
	_, err := f.newClient(f.address).Txn(t.Context()).Then(clientv3.OpPut("/k/a", newRandomValue(3000)), clientv3.OpPut("/k/b"+strings.Repeat("x", 8000), "")).Commit()
	require.NoError(t, err)
	read := clientv3.OpGet("/k/", clientv3.WithPrefix(), clientv3.WithLimit(1))
	nested := read
	for range 3 {
		nested = clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{nested}, 22), nil)
	}
	defer f.startCallLoops(1, 1, func(ctx context.Context, client *clientv3.Client, _ *rand.Rand) error {
		_, err := client.Do(ctx, nested)
		return err
	})()
	defer f.startCallLoops(20, 400, func(ctx context.Context, client *clientv3.Client, _ *rand.Rand) error {
		_, err := client.Txn(ctx).Then(slices.Repeat([]clientv3.Op{read}, 128)...).Commit()
		return err
	})()
	f.requireWithinBudget(chooseSize(5*time.Second, 30*time.Second))
}

// One client stops reading while its Txns, each with a large Put and a Range, are being answered.
func TestUnreadTxnResponsesDoNotBlockOtherLargePuts(t *testing.T) {
	const txnCount = 16
	f := startMember(t, chooseSize(512, 2048))
	f.putKeys("/k/", 300, 3000, 100)
	healthy, connection := f.newClient(f.address), f.newConnection(f.address, grpc.WithStaticStreamWindowSize(64<<10))
	for index := range txnCount {
		go func() {
			stream, err := connection.NewStream(t.Context(), &pb.KV_ServiceDesc.Streams[0], pb.KV_Txn_FullMethodName)
			if err == nil {
				_ = stream.SendMsg(&pb.TxnRequest{Success: []*pb.RequestOp{
					{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "/large/", index), Value: make([]byte, mebibyte)}}},
					{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0")}}},
				}})
			}
		}()
	}
	time.Sleep(2 * time.Second)
	for range 3 {
		startTime := time.Now()
		_, err := healthy.Put(t.Context(), "/other", newRandomValue(mebibyte))
		t.Logf("Put of 1 MiB: %s, error %v", time.Since(startTime), err)
		require.NoError(t, err)
	}
}

func TestPausedClientsDoNotDelayOtherPointReads(t *testing.T) {
	if !*isFullSize {
		t.Parallel()
	}
	for name, load := range map[string]struct{ clientCount, getsPerClient, valueBytes int }{
		"one client":   {1, 100, 200_000},
		"many clients": {chooseSize(100, 300), 1, 1_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			// No stall frees memory, so a call that waits for a paused client never ends.
			f := startMember(t, chooseSize(256, 2048), "--list-stall-timeout=10m")
			f.putKeys("/large/", 1, load.valueBytes, 1)
			f.putKeys("/small/", 1, 3000, 1)
			link := f.startProxy(rate.Inf)
			clients := []*clientv3.Client{f.newClient(f.address)}
			for range load.clientCount {
				clients = append(clients, f.newClient(link.address))
			}
			for _, client := range clients {
				_, err := client.Get(t.Context(), "connect")
				require.NoError(t, err)
			}
			link.isPaused.Store(true)
			for _, paused := range slices.Repeat(clients[1:], load.getsPerClient) {
				go func() { _, _ = paused.Get(t.Context(), "/large/000000") }()
			}
			time.Sleep(300 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), chooseSize(20*time.Second, 250*time.Millisecond))
			defer cancel()
			var calls sync.WaitGroup
			for name, operation := range map[string]clientv3.Op{
				"Get":              clientv3.OpGet("/small/000000"),
				"Put with prev_kv": clientv3.OpPut("/small/000000", newRandomValue(3000), clientv3.WithPrevKV()),
			} {
				calls.Go(func() {
					startTime := time.Now()
					_, err := clients[0].Do(ctx, operation)
					t.Logf("%s: %s", name, time.Since(startTime))
					assert.NoError(t, err, name)
				})
			}
			calls.Wait()
		})
	}
}

// One client reads continuously, on a link that needs many seconds for the responses in flight.
func TestContinuouslyReadingClientIsNotDisconnected(t *testing.T) {
	if !*isFullSize {
		t.Parallel()
	}
	for name, load := range map[string]struct {
		callCount, keyCount, valueBytes int
		bytesPerSecond                  rate.Limit
	}{
		"large values": {chooseSize(70, 100), 1, 250_000, 2_500_000},
		"pages":        {chooseSize(60, 200), 50, 3000, 1_250_000},
	} {
		t.Run(name, func(t *testing.T) {
			f := startMember(t, chooseSize(128, 2048))
			f.putKeys("/k/", 2*load.keyCount, load.valueBytes, 2)
			link := f.startProxy(load.bytesPerSecond)
			client := f.newClient(link.address)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var calls errgroup.Group
			startTime := time.Now()
			for range load.callCount {
				calls.Go(func() error {
					_, err := client.Get(ctx, "/k/", clientv3.WithPrefix(), clientv3.WithLimit(int64(load.keyCount)))
					return err
				})
			}
			assert.NoError(t, calls.Wait())
			t.Logf("%d calls took %s, %d MB received", load.callCount, time.Since(startTime), link.forwardedBytes.Load()/1e6)
			assert.EqualValues(t, 1, link.connectionCount.Load(), "connection count")
		})
	}
}
