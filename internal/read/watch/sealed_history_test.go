package watch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const (
	sealedEventsName = "levee_watch_sealed_events_total"
	segmentReadsName = "levee_watch_segment_read_bytes_total"
	loadedEventsName = "levee_watch_loaded_events_total"
	loadedValuesName = "levee_watch_loaded_values_total"
)

// newSealingFixture has segments of about 100 KiB, unless options has a Cache.
func newSealingFixture(t *testing.T, options Options) *fixture {
	options.SegmentFS, options.Cache, options.MonitorInterval = vfs.NewMem(), cmp.Or(options.Cache, budget.NewFixedCache(256<<10)), 5*time.Millisecond
	return newFixture(t, options)
}

// waitUntilSealed requests segments until eventCount events are in them, and every watch of the history is a catch-up.
func (f *fixture) waitUntilSealed(eventCount int) {
	waitUntil(f.t, func() bool {
		f.hub.history.RequestSegments(1)
		return f.getCounter(sealedEventsName) >= float64(eventCount) && f.hub.recentRevision.Load() > f.getRevision()
	})
}

// putInterleavedKeys writes passCount times each of keyCount keys of 50 prefixes, which alternate.
func (f *fixture) putInterleavedKeys(keyCount, passCount, valueBytes int) {
	random := rand.New(rand.NewPCG(1, 1))
	var transactions [][]mvcctest.Operation
	for index := range keyCount * passCount {
		key := fmt.Sprintf("%02d/%04d", index%50, index%keyCount)
		if transactions = append(transactions, []mvcctest.Operation{newPut(key, drawValue(random, valueBytes))}); len(transactions) == 50 {
			f.ApplyBatch(transactions...)
			transactions = nil
		}
	}
}

// drawUnusualTransaction returns what a segment stores in a special way, or not at all.
func drawUnusualTransaction(random *rand.Rand) (operations []mvcctest.Operation) {
	key := drawKey(random)
	switch random.IntN(6) {
	case 0:
		return []mvcctest.Operation{newPut(key, drawValue(random, 30_000+random.IntN(6000)))}
	case 1:
		return []mvcctest.Operation{newPut(key+strings.Repeat("k", drawOneOf(random, 300, 300, 20_000))+drawKey(random), "v")}
	case 2:
		return []mvcctest.Operation{{Kind: mvcctest.KindPutKeepingValue, Key: []byte(key), Lease: 7}}
	case 3:
		return []mvcctest.Operation{newDelete(key), newPut(key, "recreated"), newPut(key, "replaced")}
	case 4:
		return []mvcctest.Operation{{Kind: mvcctest.KindDeleteLeaseKeys, Lease: 7}}
	}
	for index := range drawOneOf(random, 100, 100, 5000) {
		operations = append(operations, newPut(fmt.Sprint(key, "/", index), ""))
	}
	return operations
}

func TestSealedCatchUpEqualsWriteHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := newSealingFixture(t, Options{
				Cache: budget.NewFixedCache(int64(64 << 10 << seed)), BatchSizeBytes: drawOneOf(random, 700, 8<<10, 0), PreviousValuePool: budget.NewPool("previous_values", int64(seed)<<20),
			})
			f.UpgradeFormat()
			// Segments store the previous values of this range.
			f.startWatch(&pb.WatchCreateRequest{Key: []byte("1"), RangeEnd: []byte("3"), PrevKv: true}).stream.close()
			for range 600 {
				if random.IntN(30) == 0 {
					f.Apply(drawUnusualTransaction(random)...)
				} else {
					f.Apply(drawTransaction(random)...)
				}
			}
			f.waitUntilSealed(500)
			for _, isCompacted := range []bool{false, true} {
				if isCompacted {
					f.reclaim(f.getRevision() / 3)
					require.NoError(t, f.Store.Defragment(t.Context()))
				}
				var clients sync.WaitGroup
				for range 3 {
					var requests []*pb.WatchCreateRequest
					for range 4 {
						request := drawCreateRequest(random, f.getRevision())
						request.StartRevision, requests = 1+random.Int64N(f.getRevision()), append(requests, request)
					}
					clients.Go(func() {
						for _, request := range requests {
							c := newHistoryChecker(f, f.openStream())
							assert.NoError(t, cmp.Or(c.tryCreateWatches(request, request), c.receiveAll()), "request %v", request)
							c.stream.close()
						}
					})
				}
				clients.Wait()
			}
			require.Positive(t, f.getCounter(segmentReadsName))
			require.Zero(t, f.getCounter("levee_watch_segment_failures_total"))
		})
	}
}

func TestSparseCatchUpReadsOnlyItsRange(t *testing.T) {
	t.Parallel()
	const eventCount, valueBytes = 5000, 300
	f := newSealingFixture(t, Options{})
	f.putInterleavedKeys(1000, eventCount/1000, valueBytes)
	// The member had no watcher, so it seals only after a sparse catch-up.
	waitUntil(t, func() bool { return f.hub.recentRevision.Load() > f.getRevision() })
	require.Zero(t, f.getCounter(sealedEventsName))
	waitUntil(t, func() bool {
		c := f.startWatch(&pb.WatchCreateRequest{Key: []byte("absent"), StartRevision: 2})
		defer c.stream.close()
		return !assert.NoError(t, c.receiveAll()) || f.getCounter(sealedEventsName) > 0
	})
	f.waitUntilSealed(eventCount * 9 / 10)
	loadedCount, readBytes := f.getCounter(loadedEventsName), f.getCounter(segmentReadsName)
	require.NoError(t, f.startWatch(newPrefixRequest("17/", 2)).receiveAll())
	require.Less(t, f.getCounter(loadedEventsName)-loadedCount, float64(eventCount/5))
	require.Less(t, f.getCounter(segmentReadsName)-readBytes, float64(eventCount*valueBytes/10))
}

func TestSegmentsHaveThePreviousValuesOfARangeThatWasWatched(t *testing.T) {
	t.Parallel()
	const eventCount = 500
	for _, wasWatched := range []bool{false, true} {
		f := newSealingFixture(t, Options{})
		request := &pb.WatchCreateRequest{Key: []byte("0"), RangeEnd: []byte("9"), PrevKv: wasWatched, StartRevision: 2}
		// The watcher stays, so that the sealer cannot forget it on a slow machine.
		c := f.startWatch(request)
		f.putInterleavedKeys(50, eventCount/50, 3000)
		require.NoError(t, c.receiveAll())
		f.waitUntilSealed(eventCount * 9 / 10)
		loadedCount := f.getCounter(loadedValuesName)
		request = newPrefixRequest("1", 2)
		request.PrevKv = true
		require.NoError(t, f.startWatch(request).receiveAll())
		// The range has a fifth of the events.
		require.Equal(t, wasWatched, f.getCounter(loadedValuesName)-loadedCount < eventCount/5/2, "wasWatched=%t", wasWatched)
	}
}

func TestDamagedSegmentsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	const eventCount = 3000
	f := newSealingFixture(t, Options{})
	f.putInterleavedKeys(500, eventCount/500, 300)
	f.waitUntilSealed(eventCount * 9 / 10)
	fs := f.hub.options.SegmentFS
	for number, damage := range []func(vfs.File) (int, error){
		func(file vfs.File) (int, error) { return file.WriteAt([]byte("damaged"), 50_000) },
		func(file vfs.File) (int, error) { return file.WriteAt([]byte{0xff, 0xff, 0xff, 0x7f}, 0) },
		func(file vfs.File) (int, error) { return file.WriteAt(make([]byte, 200_000), 0) },
		func(file vfs.File) (int, error) {
			// Another segment's blocks are intact, as after a lost write.
			other, err := fs.Open("segments/7.segment")
			require.NoError(t, err)
			content := make([]byte, 50_000)
			_, err = other.ReadAt(content, 0)
			require.NoError(t, cmp.Or(err, other.Close()))
			return file.WriteAt(content, 0)
		},
		func(vfs.File) (int, error) { return 0, fs.Remove("segments/6.segment") },
	} {
		file, err := fs.OpenReadWrite(fmt.Sprintf("segments/%d.segment", 2+number), "")
		require.NoError(t, err)
		_, err = damage(file)
		require.NoError(t, cmp.Or(err, file.Close()))
	}
	for prefix := range 50 {
		require.NoError(t, f.startWatch(newPrefixRequest(fmt.Sprintf("%02d/", prefix), 2)).receiveAll())
	}
	// The removed file can still be open.
	require.GreaterOrEqual(t, f.getCounter("levee_watch_segment_failures_total"), 4.0)
}

// A snapshot replaces the log, to which the previous versions in a segment refer.
func TestSegmentsOutlastASnapshot(t *testing.T) {
	t.Parallel()
	const keyCount, passCount = 500, 4
	f, leader := newSealingFixture(t, Options{}), mvcctest.New(t, mvcctest.Options{})
	// The leader has the same revisions at other positions of its log.
	leader.Apply(newDelete(strings.Repeat("absent", 100)))
	for range passCount {
		f.putKeys("key/", keyCount, 300)
		putKeys(leader, "key/", keyCount, 300)
	}
	f.waitUntilSealed(keyCount * passCount * 3 / 4)
	leader.Put("later", "")
	f.InstallSnapshot(leader)
	readBytes, request := f.getCounter(segmentReadsName), newPrefixRequest("key/0001", keyCount)
	request.PrevKv = true
	require.NoError(t, f.startWatch(request).receiveAll())
	require.Greater(t, f.getCounter(segmentReadsName), readBytes)
}

// The newer watch must not get the previous value at the compaction revision, but builds the block that the older one reads.
func TestRangeBlockOfANewerWatchServesAnOlderOne(t *testing.T) {
	t.Parallel()
	const eventCount, compactedRevision = 3000, 2 + 1517
	f := newSealingFixture(t, Options{})
	f.putInterleavedKeys(500, eventCount/500, 300)
	f.waitUntilSealed(eventCount * 9 / 10)
	keys := mvcc.KeyRange{Start: []byte("17/"), End: []byte("170")}
	query := history.Query{Keys: &keys, Filter: history.Filter{IncludesPrevious: true}, From: mvcc.Sequence{Revision: compactedRevision}, Last: mvcc.AtRevision(compactedRevision)}
	newer, done := &history.Load{Query: query, Cohort: f.hub.history.JoinCohort(history.Sparse, 1), Values: history.CacheableValues}, make(chan struct{})
	newer.CompactedRevision, newer.OnDone = compactedRevision, func() { close(done) }
	f.hub.history.StartLoad(newer)
	<-done
	defer newer.Release()
	require.Positive(t, f.getCounter(segmentReadsName))

	var batch history.Batch
	defer batch.Release()
	f.hub.history.ReadRevisions(&batch, query, 1<<20)
	require.Equal(t, 1, batch.EventCount)
}
