package regression

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

const modelKeyCount = 6000

func formatModelKey(index int) []byte { return fmt.Appendf(nil, "/k/%06d", index) }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func areKeyValuesEqual(a, b *mvccpb.KeyValue, ignoresValue bool) bool {
	return bytes.Equal(a.GetKey(), b.GetKey()) && a.GetModRevision() == b.GetModRevision() && a.GetCreateRevision() == b.GetCreateRevision() &&
		a.GetVersion() == b.GetVersion() && (ignoresValue || bytes.Equal(a.GetValue(), b.GetValue()))
}

// historyModel is the history that the only writer has produced. A version with Version 0 is a deletion.
type historyModel struct {
	t *testing.T
	// mutex protects the fields below.
	mutex    sync.RWMutex
	versions [modelKeyCount][]*mvccpb.KeyValue
	events   []*mvccpb.Event
	revision int64
	// outcomeCounts tells which cases the run has reached.
	outcomeCounts map[string]int
}

func (m *historyModel) countOutcome(name string, delta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.outcomeCounts[name] += delta
}

func (m *historyModel) getRevision() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.revision
}

func (m *historyModel) getVersionLocked(index int, revision int64) *mvccpb.KeyValue {
	versions := m.versions[index]
	if count := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision }); count > 0 && versions[count-1].Version > 0 {
		return versions[count-1]
	}
	return nil
}

func (m *historyModel) addEventLocked(index int, value []byte, eventType mvccpb.Event_EventType) {
	previous := m.getVersionLocked(index, m.revision)
	event := &mvccpb.Event{Type: eventType, Kv: &mvccpb.KeyValue{Key: formatModelKey(index), ModRevision: m.revision}, PrevKv: previous}
	if eventType == mvccpb.Event_PUT {
		event.Kv.Value, event.Kv.Version, event.Kv.CreateRevision = value, previous.GetVersion()+1, cmp.Or(previous.GetCreateRevision(), m.revision)
	} else if previous == nil {
		return
	}
	m.versions[index], m.events = append(m.versions[index], event.Kv), append(m.events, event)
}

// addRandomRevision returns the Txn that produces the next revision. Its values are parts of source.
func (m *historyModel) addRandomRevision(random *rand.Rand, source []byte) (request *pb.TxnRequest, revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.revision++
	first := random.IntN(modelKeyCount)
	end := min(first+random.IntN(8), modelKeyCount)
	if random.IntN(300) == 0 {
		end = min(first+1500, modelKeyCount)
	}
	operations := []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: formatModelKey(first), RangeEnd: formatModelKey(end)}}}}
	for index := first; index < end; index++ {
		m.addEventLocked(index, nil, mvccpb.Event_DELETE)
	}
	for isUsed, putCount := map[int]bool{}, 1+random.IntN(40); len(isUsed) < putCount; {
		if index := random.IntN(modelKeyCount); !isUsed[index] && (index < first || index >= end) {
			isUsed[index] = true
			value := source[random.IntN(len(source)-mebibyte):][:random.IntN(4000)]
			if len(isUsed) == 1 && random.IntN(60) == 0 {
				value = value[:random.IntN(600_000)]
			}
			m.addEventLocked(index, value, mvccpb.Event_PUT)
			operations = append(operations, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatModelKey(index), Value: value}}})
		}
	}
	return &pb.TxnRequest{Success: operations}, m.revision
}

// writeAndCompact runs until ctx ends or a write fails.
func (m *historyModel) writeAndCompact(ctx context.Context, client pb.KVClient) {
	random, source := rand.New(rand.NewPCG(1, 0)), []byte(newRandomValue(4*mebibyte))
	var compactions sync.WaitGroup
	defer compactions.Wait()
	for ; ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
		request, revision := m.addRandomRevision(random, source)
		if response, err := client.Txn(m.t.Context(), request); err != nil || response.Header.Revision != revision {
			m.t.Errorf("write of revision %d: %v", revision, err)
			return
		}
		if revision%200 == 0 {
			compaction := &pb.CompactionRequest{Revision: revision - random.Int64N(min(revision, 400)), Physical: true}
			compactions.Go(func() { _, _ = client.Compact(ctx, compaction) })
		}
	}
}

// The clients read from a follower that is paused until it needs snapshots, beside compactions.
func TestConcurrentListsAndWatchesMatchModel(t *testing.T) {
	f := startCluster(t, localcluster.Options{MemberCount: 3, MemoryLimitBytes: 8 << 30, ExtraArguments: []string{
		"--log-segment-size=1MiB", "--log-retention-limit=1MiB", "--value-copy-delay=100ms", "--watch-stall-timeout=1s", "--watch-progress-notify-interval=200ms",
	}}, 128)
	members := f.cluster.GetMembers()
	leaderIndex := slices.IndexFunc(members, func(member *localcluster.Member) bool {
		response, err := f.newClient(member.ClientURL).Status(t.Context(), member.ClientURL)
		return err == nil && response.Leader == response.Header.MemberId
	})
	require.GreaterOrEqual(t, leaderIndex, 0)
	f.Member = members[(leaderIndex+1)%3]
	writer := pb.NewKVClient(f.newConnection(strings.TrimPrefix(members[leaderIndex].ClientURL, "http://")))
	ctx, cancel := context.WithTimeout(t.Context(), chooseSize(14*time.Second, 2*time.Minute))
	m := &historyModel{t: t, revision: 1, outcomeCounts: map[string]int{}}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() {
		defer cancel()
		m.writeAndCompact(ctx, writer)
	})
	for connectionIndex := range uint64(8) {
		connection := f.newConnection(strings.TrimPrefix(f.ClientURL, "http://"), grpc.WithStaticStreamWindowSize(64<<10))
		for index, check := range slices.Repeat([]func(context.Context, *rand.Rand, *grpc.ClientConn){m.checkRandomRange, m.checkRandomStream}, 2) {
			goroutines.Go(func() {
				for random := rand.New(rand.NewPCG(2+connectionIndex, uint64(index))); ctx.Err() == nil; {
					check(ctx, random, connection)
				}
			})
		}
	}
	for wait.SleepFor(ctx, chooseSize(5*time.Second, 15*time.Second)) == nil {
		require.NoError(t, f.Pause())
		_ = wait.SleepFor(ctx, chooseSize(4*time.Second, 6*time.Second))
		require.NoError(t, f.Resume())
	}
	goroutines.Wait()
	require.NoError(t, f.GetExitError())
	t.Log(m.outcomeCounts, "snapshots installed:", f.getMetric("levee_snapshots_installed_total"))
	require.Positive(t, m.outcomeCounts["ranges checked"])
	require.Positive(t, m.outcomeCounts["watch events"])
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, pool := range strings.Fields("read_streams read_messages write_streams write_messages watch_streams watch_request_streams watch_request_messages watchers list_send watch_send range_sort") {
			assert.Zero(t, f.getMetric("levee_pool_used_bytes", pool), pool)
		}
		assert.Zero(t, f.getMetric("levee_list_admitted"))
	}, verifytest.Timeout, 100*time.Millisecond)
}
