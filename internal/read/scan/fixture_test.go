package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// errJustifiedCompaction marks a compacted error for a revision that may have been compacted.
var errJustifiedCompaction = errors.New("the store's compaction revision explains the error")

// A fixture is a Scanner on a real store, and a model of that store's whole history.
type fixture struct {
	*mvcctest.Fixture
	hasFastPaths bool
	scanner      *Scanner
	responsePool *budget.Pool
	streamCount  atomic.Uint64
	// beforeReadValues, if set, runs before each ReadValues and can fail it.
	beforeReadValues func() error
}

type hookedStore struct {
	Store
	fixture *fixture
}

func (s hookedStore) ReadValues(versions []mvcc.Version, consume func(int, []byte)) error {
	return s.ReadValuesInto(versions, nil, consume)
}

func (s hookedStore) ReadValuesInto(versions []mvcc.Version, getBuffer func(int) []byte, consume func(int, []byte)) error {
	if s.fixture.beforeReadValues != nil {
		if err := s.fixture.beforeReadValues(); err != nil {
			return err
		}
	}
	return s.Store.ReadValuesInto(versions, getBuffer, consume)
}

// busyScheduler has no worker for bulk work.
type busyScheduler struct{ Scheduler }

func (busyScheduler) GetWorkerCount() int { return 0 }

func (p busyScheduler) RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error {
	if class == admission.PointRead || class == admission.ShortRangeRead {
		return p.Scheduler.RunStep(ctx, class, admission.NoClient, step)
	}
	<-ctx.Done()
	return ctx.Err()
}

// fixtureOptions has a default for each zero field.
type fixtureOptions struct {
	HasFastPaths                                      bool
	CacheSizeBytes, ResponsePoolBytes, StatePoolBytes int64
	SortPoolBytes                                     int64
	ChunkSizeBytes, BlockSizeBytes, MaxListCount      int
	Scheduler                                         Scheduler
	HasSpareMemory                                    func() bool
}

func newFixture(t *testing.T, options fixtureOptions) *fixture {
	f := &fixture{Fixture: mvcctest.New(t, mvcctest.Options{}), hasFastPaths: options.HasFastPaths, responsePool: budget.NewPool("responses", cmp.Or(options.ResponsePoolBytes, 8<<20))}
	cacheBytes := cmp.Or(options.CacheSizeBytes, 16<<20)
	f.scanner = New(Options{
		Store: hookedStore{f.Store, f}, Cache: budget.NewFixedCache(cacheBytes), Scheduler: cmp.Or[Scheduler](options.Scheduler, admission.NewScheduler(2)),
		StatePool: budget.NewPool("state", cmp.Or(options.StatePoolBytes, 8<<20)), SortPool: budget.NewPool("sort", cmp.Or(options.SortPoolBytes, cacheBytes/16)),
		ChunkSizeBytes: options.ChunkSizeBytes, BlockSizeBytes: options.BlockSizeBytes, MaxListCount: options.MaxListCount, HasSpareMemory: options.HasSpareMemory,
	})
	t.Cleanup(func() {
		f.scanner.Close()
		require.Zero(t, testutil.ToFloat64(f.scanner.metrics.admittedLists))
		for _, pool := range []*budget.Pool{f.responsePool, f.scanner.statePool, f.scanner.sortPool} {
			require.Zero(t, pool.GetUsedBytes(), "pool %s", pool.GetStatus().Name)
		}
		require.LessOrEqual(t, f.scanner.counts.usedBytes, f.scanner.counts.limitBytes)
		require.Empty(t, f.scanner.counts.builds)
		require.Empty(t, f.scanner.pages.semaphores)
		requireIdleCache(t, f.scanner.cache)
	})
	return f
}

// requireIdleCache checks that the cache is the only owner of its blocks, and is charged for exactly those.
func requireIdleCache(t *testing.T, idle *cache) {
	require.Empty(t, idle.cursors)
	require.Empty(t, idle.throttledCounts)
	require.Zero(t, idle.queuedLoadCount)
	require.Zero(t, idle.runningLoadCount)
	require.Empty(t, idle.loadQueues)
	require.Empty(t, idle.runningSlots)
	var usedBytes, largestBytes int64
	for index, cached := range idle.slots {
		require.Nil(t, cached.load)
		require.EqualValues(t, 1, cached.block.referenceCount.Load())
		for _, page := range cached.block.pages {
			require.EqualValues(t, 1, page.referenceCount.Load())
		}
		require.True(t, index == 0 || !mvcc.IsBeforeEnd(cached.keyRange.Start, idle.slots[index-1].keyRange.End), "slot %d overlaps its predecessor", index)
		usedBytes += cached.block.getMemoryBytes()
		largestBytes = max(largestBytes, cached.block.getMemoryBytes())
	}
	require.Equal(t, usedBytes, idle.usedBytes)
	// Blocks that are being loaded, one for each of at most four workers, cannot be evicted.
	require.LessOrEqual(t, usedBytes, max(idle.limitBytes, 4*largestBytes))
}

func parseKey(key []byte) int {
	index, _ := strconv.Atoi(string(key[len("key/"):]))
	return index
}

// generateValue returns a value with a mean size of half of maxSizeBytes. Every other value is incompressible.
func generateValue(random *rand.Rand, maxSizeBytes int) []byte {
	value := make([]byte, random.IntN(maxSizeBytes+1))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(value[:pickOne(random, len(value), len(value)/4)])
	return value
}

// putKeys writes the keys with indexes in [start, end) in one revision.
func (f *fixture) putKeys(random *rand.Rand, start, end, maxValueSizeBytes int) mvcc.Revision {
	var operations []mvcctest.Operation
	for index := start; index < end; index++ {
		operation := mvcctest.NewPut(formatKey(index), generateValue(random, maxValueSizeBytes))
		operation.Lease = mvcc.LeaseID(random.IntN(2))
		operations = append(operations, operation)
	}
	return f.Apply(operations...)
}

func (f *fixture) deleteKeys(start, end int) mvcc.Revision {
	return f.Apply(mvcctest.NewDeleteRange(makeRange(start, end)))
}

func (f *fixture) getExpectedPairs(keyRange mvcc.KeyRange, revision mvcc.Revision) (pairs []*mvccpb.KeyValue) {
	for _, pair := range f.Model.GetRange(keyRange, mvcc.AtRevision(revision)) {
		pairs = append(pairs, &mvccpb.KeyValue{
			Key: pair.Key, Value: pair.Value, Version: pair.VersionNumber, Lease: int64(pair.Lease),
			CreateRevision: int64(pair.CreateRevision), ModRevision: int64(pair.Sequence.Revision),
		})
	}
	return pairs
}

// readAndVerify runs one request, and compares what the client receives with the model.
func (f *fixture) readAndVerify(stream *fakeStream, request *pb.RangeRequest, isStreamed bool) (*pb.RangeResponse, error) {
	send := f.scanner.SendRange
	if isStreamed {
		send = f.scanner.SendRangeStream
	}
	startRevision, _ := f.Store.GetRevisions()
	var headerRevision mvcc.Revision
	sendErr := send(stream, request, func(revision mvcc.Revision) *pb.ResponseHeader {
		headerRevision = revision
		return &pb.ResponseHeader{ClusterId: 1 << 63, MemberId: 2, RaftTerm: 3, Revision: int64(revision)}
	})
	messages, err := stream.receiveMessages()
	if sendErr != nil && stream.ctx.Err() != nil {
		return nil, sendErr
	}
	var actual *pb.RangeResponse
	if err == nil {
		actual, err = mergeMessages(messages, isStreamed, sendErr == nil)
	}
	if err != nil {
		return nil, fmt.Errorf("request %v, isStreamed %t: %w", request, isStreamed, err)
	}
	readRevision := cmp.Or(mvcc.Revision(max(request.Revision, 0)), headerRevision)
	if sendErr != nil && len(messages) == 0 {
		return actual, f.classifyError(sendErr, mvcc.Revision(request.Revision))
	}
	expected := evaluateRange(f.getExpectedPairs(mvcc.NewKeyRange(request.Key, request.RangeEnd), readRevision), request)
	expected.Header = &pb.ResponseHeader{ClusterId: 1 << 63, MemberId: 2, RaftTerm: 3, Revision: int64(max(headerRevision, startRevision))}
	if sendErr != nil {
		// What precedes an error is a prefix of the result.
		actual = &pb.RangeResponse{Kvs: actual.Kvs}
		expected = &pb.RangeResponse{Kvs: expected.Kvs[:min(len(actual.Kvs), len(expected.Kvs))]}
	}
	if !proto.Equal(expected, actual) {
		return nil, fmt.Errorf("request %v, isStreamed %t, revision %d: response is %s, expected %s", request, isStreamed, readRevision, describeResponse(actual), describeResponse(expected))
	}
	return actual, f.classifyError(sendErr, readRevision)
}

func (f *fixture) classifyError(err error, readRevision mvcc.Revision) error {
	if _, compactedRevision := f.Store.GetRevisions(); errors.Is(err, mvcc.ErrCompacted) && readRevision > 0 && readRevision < compactedRevision {
		return errors.Join(err, errJustifiedCompaction)
	}
	return err
}

// mergeMessages also checks the rules that kube-apiserver has for chunks.
func mergeMessages(messages [][]byte, isStreamed, isComplete bool) (*pb.RangeResponse, error) {
	merged := &pb.RangeResponse{}
	if isComplete && len(messages) == 0 || !isStreamed && len(messages) > 1 {
		return nil, fmt.Errorf("received %d messages", len(messages))
	}
	for index, message := range messages {
		if !isStreamed {
			return merged, proto.Unmarshal(message, merged)
		}
		var decoded pb.RangeStreamResponse
		if err := proto.Unmarshal(message, &decoded); err != nil {
			return nil, err
		}
		chunk, isLast := decoded.RangeResponse, isComplete && index == len(messages)-1
		if chunk == nil || len(chunk.Kvs) == 0 && (index > 0 || !isLast) || !isLast && (chunk.Header != nil || chunk.More || chunk.Count != 0) {
			return nil, fmt.Errorf("chunk %d of %d is invalid: %s", index, len(messages), describeResponse(chunk))
		}
		proto.Merge(merged, chunk)
	}
	return merged, nil
}

func describeResponse(response *pb.RangeResponse) string {
	describePair := func(pair *mvccpb.KeyValue) string { return fmt.Sprintf(" %q@%d", pair.Key, pair.ModRevision) }
	description := fmt.Sprintf("header {%v}, count %d, more %t, %d keys", response.GetHeader(), response.GetCount(), response.GetMore(), len(response.GetKvs()))
	if pairs := response.GetKvs(); len(pairs) > 0 {
		description += describePair(pairs[0]) + describePair(pairs[len(pairs)-1])
	}
	return description
}
