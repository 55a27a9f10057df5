package scan

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const listKeyCount = 400

func newListRequest() *pb.RangeRequest {
	return &pb.RangeRequest{Key: formatKey(0), RangeEnd: []byte("key0")}
}

// newListFixture stores about 100 blocks, so a whole list needs admission.
func newListFixture(t *testing.T, options fixtureOptions) (*fixture, *rand.Rand) {
	options.ChunkSizeBytes, options.BlockSizeBytes = 2<<10, 2<<10
	f, random := newFixture(t, options), rand.New(rand.NewPCG(1, 0))
	f.putKeys(random, 0, listKeyCount, 1000)
	return f, random
}

// startRead returns a function that waits for the verified result.
func (f *fixture) startRead(stream *fakeStream, request *pb.RangeRequest, isStreamed bool) func() (*pb.RangeResponse, error) {
	var response *pb.RangeResponse
	result := make(chan error)
	go func() {
		var err error
		response, err = f.readAndVerify(stream, request, isStreamed)
		result <- err
	}()
	return func() (*pb.RangeResponse, error) {
		err := <-result
		return response, err
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func TestRevisionErrors(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	currentRevision := f.putKeys(random, 0, 1, 10)
	f.Compact(currentRevision)
	for revision, expected := range map[mvcc.Revision]error{currentRevision - 1: mvcc.ErrCompacted, currentRevision: nil, currentRevision + 1: mvcc.ErrFutureRevision} {
		for _, isStreamed := range []bool{false, true} {
			_, err := f.readAndVerify(f.newStream(), &pb.RangeRequest{Key: formatKey(0), Revision: int64(revision)}, isStreamed)
			require.ErrorIs(t, err, expected, "revision=%d", revision)
		}
	}
}

// readAndVerify also checks that the padded unary message has its announced length and parses.
func TestCompactionInMidResponse(t *testing.T) {
	for _, isStreamed := range []bool{false, true} {
		for _, isKeysOnly := range []bool{false, true} {
			f, random := newListFixture(t, fixtureOptions{})
			stream, request := f.newStream(), newListRequest()
			request.KeysOnly = isKeysOnly
			stream.afterWrite = func(writeCount int) {
				if writeCount == 3 {
					f.Compact(f.putKeys(random, 0, 1, 10))
				}
			}
			partial, err := f.readAndVerify(stream, request, isStreamed)
			require.ErrorIs(t, err, mvcc.ErrCompacted)
			require.NotEmpty(t, partial.Kvs)
			require.Less(t, len(partial.Kvs), listKeyCount)
		}
	}
}

func TestCurrentReadRestartsAfterEarlyCompaction(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	var isCompacted atomic.Bool
	var compactedRevision mvcc.Revision
	f.beforeReadValues = func() error {
		if !isCompacted.Swap(true) {
			compactedRevision = f.putKeys(random, 0, 1, 10)
			f.Compact(compactedRevision)
		}
		return nil
	}
	response, err := f.readAndVerify(f.newStream(), newListRequest(), true)
	require.NoError(t, err)
	require.EqualValues(t, compactedRevision, response.Header.Revision)
}

func TestReadErrorReachesClientAndIsNotCached(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{})
	var readCount atomic.Int64
	var isRepaired atomic.Bool
	f.beforeReadValues = func() error {
		if readCount.Add(1) > 20 && !isRepaired.Load() {
			return mvcc.ErrCorrupt
		}
		return nil
	}
	_, err := f.readAndVerify(f.newStream(), newListRequest(), false)
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
	f.scanner.cache.loads.Wait()
	isRepaired.Store(true)
	_, err = f.readAndVerify(f.newStream(), newListRequest(), false)
	require.NoError(t, err)
}

func TestListsAtDifferentRevisionsShareValues(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	_, err := f.readAndVerify(f.newStream(), newListRequest(), true)
	require.NoError(t, err)
	firstReadBytes := testutil.ToFloat64(f.scanner.metrics.readBytes)
	for range 5 {
		index := random.IntN(listKeyCount)
		f.putKeys(random, index, index+1, 1000)
		_, err := f.readAndVerify(f.newStream(), newListRequest(), true)
		require.NoError(t, err)
	}
	require.Less(t, testutil.ToFloat64(f.scanner.metrics.readBytes), 1.1*firstReadBytes)
}

func TestCountTablesAreDerivedInBothDirections(t *testing.T) {
	const keyCount = 3 * maxUncachedKeyCount
	f, random := newFixture(t, fixtureOptions{CacheSizeBytes: 1 << 20}), rand.New(rand.NewPCG(1, 0))
	revisions := []mvcc.Revision{f.putKeys(random, 0, keyCount, 4)}
	for range 10 {
		index := random.IntN(keyCount)
		revisions = append(revisions, f.deleteKeys(index, index+100), f.putKeys(random, index+50, index+120, 4))
	}
	for order, index := range random.Perm(len(revisions)) {
		request := newListRequest()
		request.Key, request.CountOnly, request.Revision = formatKey(order*53), true, int64(revisions[index])
		_, err := f.readAndVerify(f.newStream(), request, false)
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.countTablesBuilt))
	require.EqualValues(t, len(revisions)-1, testutil.ToFloat64(f.scanner.metrics.countTablesDerived))
}

func TestCountTableServesEveryRangeThatItCovers(t *testing.T) {
	const keyCount = 8 * maxUncachedKeyCount
	f, random := newFixture(t, fixtureOptions{CacheSizeBytes: 8 << 20}), rand.New(rand.NewPCG(1, 0))
	f.putKeys(random, 0, keyCount, 4)
	request := newListRequest()
	request.CountOnly = true
	for round := range 300 {
		_, err := f.readAndVerify(f.newStream(), request, false)
		require.NoError(t, err)
		if index := random.IntN(keyCount); round%10 == 0 {
			f.deleteKeys(index, index+20)
		}
		// Every other range starts and ends at a boundary of the table.
		start, end := random.IntN(keyCount), random.IntN(keyCount)
		if round%2 == 0 {
			start, end = start-start%minBoundarySpacing, end-end%minBoundarySpacing
		}
		request.Key, request.RangeEnd = formatKey(min(start, end)), formatKey(max(start, end))
	}
	require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.countTablesBuilt))
}

func TestCountTableIsExtendedToOverlappingRanges(t *testing.T) {
	const keyCount = 8 * maxUncachedKeyCount
	// The smaller cache merges the intervals of an extended table.
	for _, cacheSizeBytes := range []int64{2 << 20, 16 << 20} {
		f, random := newFixture(t, fixtureOptions{CacheSizeBytes: cacheSizeBytes}), rand.New(rand.NewPCG(1, 0))
		f.putKeys(random, 0, keyCount, 4)
		request := &pb.RangeRequest{CountOnly: true}
		start, end := 3*keyCount/8, 5*keyCount/8
		for round := range 60 {
			request.Key, request.RangeEnd = formatKey(start+random.IntN(200)), formatKey(end-random.IntN(200))
			if round >= 55 {
				request.Key, request.RangeEnd = pickOne(random, request.Key, []byte{0}), []byte{0}
			}
			_, err := f.readAndVerify(f.newStream(), request, false)
			require.NoError(t, err)
			index := random.IntN(keyCount)
			f.deleteKeys(index, index+20)
			f.putKeys(random, index+10, index+15, 4)
			start, end = max(start-random.IntN(100), 0), end+random.IntN(100)
		}
		require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.countTablesBuilt))
		for _, table := range f.scanner.counts.tables {
			require.Same(t, f.scanner.counts.tables[0].partition, table.partition)
		}
	}
}

func TestCountTableIsBuiltOnlyWithSlot(t *testing.T) {
	f := newFixture(t, fixtureOptions{CacheSizeBytes: 1 << 20})
	f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, 2*maxUncachedKeyCount, 4)
	request := newListRequest()
	request.CountOnly = true
	slots := f.scanner.counts.buildSlots.semaphore
	require.NoError(t, slots.Acquire(t.Context(), fairqueue.Request{Cost: maxBuildCount}))
	waitForResult := f.startRead(f.newStream(), request, false)
	waitForUsage(t, slots, maxBuildCount, 1)
	require.Zero(t, testutil.ToFloat64(f.scanner.metrics.countTablesBuilt))
	slots.Release(maxBuildCount)
	_, err := waitForResult()
	require.NoError(t, err)
	waitForUsage(t, slots, 0, 0)
}

func TestWalkOverDeletedKeysIsBulkWork(t *testing.T) {
	newDeletedKeysFixture := func() *fixture {
		f := newFixture(t, fixtureOptions{CacheSizeBytes: 1 << 20, Scheduler: busyScheduler{admission.NewScheduler(1)}})
		f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, shortReadRowCount+1, 4)
		// The store skips deleted keys that one large deletion or an earlier read has examined.
		for first := 0; first <= shortReadRowCount; first += 500 {
			f.deleteKeys(first, first+500)
		}
		return f
	}
	f, request := newDeletedKeysFixture(), newListRequest()
	stream := f.newStream()
	ctx, cancel := context.WithTimeout(stream.ctx, 200*time.Millisecond)
	defer cancel()
	stream.ctx = ctx
	require.ErrorIs(t, f.scanner.SendRange(stream, request, func(mvcc.Revision) *pb.ResponseHeader { return &pb.ResponseHeader{} }), context.DeadlineExceeded)

	f, request.Key = newDeletedKeysFixture(), formatKey(1)
	_, err := f.readAndVerify(f.newStream(), request, false)
	require.NoError(t, err)
}

func TestRevisionIsChosenAfterAdmission(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{MaxListCount: 1})
	releaseSlot := occupySlot(t, f.scanner.longLists)
	waitForResult := f.startRead(f.newStream(), newListRequest(), true)
	waitUntil(t, func() bool { return testutil.ToFloat64(f.scanner.metrics.queuedLists) == 1 })
	currentRevision := f.putKeys(random, 0, 1, 10)
	f.Compact(currentRevision)
	releaseSlot()
	response, err := waitForResult()
	require.NoError(t, err)
	require.EqualValues(t, currentRevision, response.Header.Revision)
}

func TestSmallReadsDoNotWaitForLists(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{MaxListCount: 1, Scheduler: busyScheduler{admission.NewScheduler(1)}})
	releaseSlot := occupySlot(t, f.scanner.longLists)
	defer releaseSlot()
	for _, request := range []*pb.RangeRequest{
		{Key: formatKey(7)},
		{Key: formatKey(7), RangeEnd: formatKey(9), SortTarget: pb.RangeRequest_MOD},
		{Key: formatKey(7), RangeEnd: []byte("key0"), Limit: 1},
		{Key: formatKey(7), RangeEnd: []byte("key0"), CountOnly: true},
	} {
		_, err := f.readAndVerify(f.newStream(), request, false)
		require.NoError(t, err)
	}
}

func TestBlockedListGivesUpSlotAndCache(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{MaxListCount: 1, CacheSizeBytes: 64 << 10})
	blockedStream := f.newBlockedStream()
	waitForResult := f.startRead(blockedStream, newListRequest(), true)
	<-blockedStream.blocked

	// This list evicts the blocks of the blocked one, and recycles their pages.
	f.putKeys(random, 0, listKeyCount, 1000)
	_, err := f.readAndVerify(f.newStream(), newListRequest(), true)
	require.NoError(t, err)
	_, isListing := f.scanner.GetOldestListedRevision()
	require.False(t, isListing)
	require.Positive(t, f.responsePool.GetUsedBytes())
	require.LessOrEqual(t, f.responsePool.GetUsedBytes(), int64(f.scanner.chunkSizeBytes))

	blockedStream.resumeReading()
	_, err = waitForResult()
	require.NoError(t, err)
}

// The fixture's cleanup checks that every slot, cursor, page and reservation is released.
func TestCancelledClientsReleaseEverything(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{MaxListCount: 3, CacheSizeBytes: 64 << 10, ResponsePoolBytes: 8 << 10})
	var waitFunctions []func() (*pb.RangeResponse, error)
	for range 40 {
		stream, request, lastWriteCount := f.newStream(), newListRequest(), random.IntN(20)
		request.SortTarget = pickOne(random, pb.RangeRequest_KEY, pb.RangeRequest_MOD)
		stream.afterWrite = func(writeCount int) {
			if writeCount >= lastWriteCount {
				stream.cancel()
			}
		}
		waitFunctions = append(waitFunctions, f.startRead(stream, request, random.IntN(2) == 0))
		if lastWriteCount < 5 {
			time.AfterFunc(time.Duration(random.IntN(2000))*time.Microsecond, stream.cancel)
		}
	}
	for _, waitForResult := range waitFunctions {
		_, err := waitForResult()
		require.ErrorIs(t, err, context.Canceled)
	}
}

// Each version of the key exceeds a block, so no block can serve several of these lists.
func TestHotKeyWithLargeValues(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{CacheSizeBytes: 256 << 10})
	var requests []*pb.RangeRequest
	for range 8 {
		request := newListRequest()
		request.Revision = int64(f.putKeys(random, 200, 201, 40<<10))
		requests = append(requests, request)
	}
	var waitFunctions []func() (*pb.RangeResponse, error)
	for _, request := range requests {
		waitFunctions = append(waitFunctions, f.startRead(f.newStream(), request, true))
	}
	for _, waitForResult := range waitFunctions {
		_, err := waitForResult()
		require.NoError(t, err)
	}
}

func TestOversizedMessageIsRefused(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	point := mvcc.AtRevision(f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, 8, 1<<20))
	stream := f.newStream()
	response := f.scanner.NewResponse(stream, nil)
	defer response.Close()
	var err error
	for index := 0; index < 10_000 && err == nil; index++ {
		err = response.AppendRange(newListRequest(), point)
	}
	require.ErrorIs(t, err, ErrResponseTooLarge)
	require.Greater(t, response.insertedBytes, int64(maxMessageSizeBytes-8<<20))
	require.Empty(t, stream.messages)
}

// buildTxnResponse nests a Range and a DeleteRange result in a TxnResponse.
func buildTxnResponse(t *testing.T, response *Response, point mvcc.Sequence) {
	start := response.BeginField()
	require.NoError(t, response.AppendRange(newListRequest(), point))
	response.EndField(1, start)
	response.EndField(3, start)
	start = response.BeginField()
	require.NoError(t, response.AppendKeyValues(3, makeRange(0, 100), point))
	response.AppendInteger(2, 100)
	response.EndField(3, start)
	response.EndField(3, start)
}

func receiveTxnResponse(t *testing.T, stream *fakeStream) *pb.TxnResponse {
	messages, err := stream.receiveMessages()
	require.NoError(t, err)
	require.Len(t, messages, 1)
	var decoded pb.TxnResponse
	require.NoError(t, proto.Unmarshal(messages[0], &decoded))
	require.Len(t, decoded.Responses, 2)
	return &decoded
}

func TestPinnedResponseOutlastsCompaction(t *testing.T) {
	f, random := newListFixture(t, fixtureOptions{})
	revision, _ := f.Store.GetRevisions()
	pin, err := f.Store.AcquirePin(revision)
	require.NoError(t, err)
	defer pin.Release()
	f.Compact(f.deleteKeys(0, 100))
	f.putKeys(random, 0, listKeyCount, 10)

	stream := f.newStream()
	response := f.scanner.NewResponse(stream, pin.Renew)
	defer response.Close()
	buildTxnResponse(t, response, mvcc.AtRevision(revision))
	require.NoError(t, response.Send())
	decoded, expected := receiveTxnResponse(t, stream), f.getExpectedPairs(makeRange(0, listKeyCount), revision)
	for _, pairs := range [][2][]*mvccpb.KeyValue{
		{expected, decoded.Responses[0].GetResponseRange().Kvs},
		{expected[:100], decoded.Responses[1].GetResponseDeleteRange().PrevKvs},
	} {
		require.True(t, proto.Equal(&pb.RangeResponse{Kvs: pairs[0]}, &pb.RangeResponse{Kvs: pairs[1]}))
	}
}

func TestNestedMessageIsPaddedAfterReadError(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{})
	revision, _ := f.Store.GetRevisions()
	injectedErr := errors.New("injected read error")
	var readCount atomic.Int64
	f.beforeReadValues = func() error {
		if readCount.Add(1) > 20 {
			return injectedErr
		}
		return nil
	}
	stream := f.newStream()
	response := f.scanner.NewResponse(stream, func() {})
	defer response.Close()
	buildTxnResponse(t, response, mvcc.AtRevision(revision))
	require.ErrorIs(t, response.Send(), injectedErr)
	decoded := receiveTxnResponse(t, stream)
	require.EqualValues(t, 100, decoded.Responses[1].GetResponseDeleteRange().Deleted)
	require.Empty(t, decoded.Responses[1].GetResponseDeleteRange().PrevKvs)
}

// Sorts that wait for sort memory must not hold the slots or pieces that the running sorts need.
func TestManySortsDoNotDeadlock(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{
		MaxListCount: 4, CacheSizeBytes: 512 << 10, ResponsePoolBytes: 4 << 10,
	})
	var waitFunctions []func() (*pb.RangeResponse, error)
	for index := range 12 {
		request := newListRequest()
		request.SortTarget, request.KeysOnly = pb.RangeRequest_MOD, index%2 == 0
		waitFunctions = append(waitFunctions, f.startRead(f.newStream(), request, true))
	}
	for _, waitForResult := range waitFunctions {
		_, err := waitForResult()
		require.NoError(t, err)
	}
}

func TestListContinuesAcrossSnapshotInstallation(t *testing.T) {
	f, _ := newListFixture(t, fixtureOptions{})
	source, random := newListFixture(t, fixtureOptions{})
	source.putKeys(random, 0, listKeyCount, 10)
	source.Flush()
	stream := f.newStream()
	stream.afterWrite = func(writeCount int) {
		if writeCount == 3 {
			f.InstallSnapshot(source.Fixture)
		}
	}
	response, err := f.readAndVerify(stream, newListRequest(), true)
	require.NoError(t, err)
	require.Len(t, response.Kvs, listKeyCount)
}

func TestShrunkCacheEvictsAndStillServes(t *testing.T) {
	const smallLimitBytes int64 = 128 << 10
	f, _ := newListFixture(t, fixtureOptions{CacheSizeBytes: 1 << 20})
	listKeys := func() {
		_, err := f.startRead(f.newStream(), newListRequest(), true)()
		require.NoError(t, err)
	}
	cache := f.scanner.cache
	getUsedBytes := func() int64 {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		return cache.usedBytes
	}
	listKeys()
	require.Greater(t, getUsedBytes(), smallLimitBytes)
	f.scanner.resizeCaches(smallLimitBytes)
	require.LessOrEqual(t, getUsedBytes(), smallLimitBytes)
	listKeys()
	f.scanner.resizeCaches(1 << 20)
	listKeys()
	require.Greater(t, getUsedBytes(), smallLimitBytes)
}
