package watch

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

// benchmarkCacheBytes is the watch cache of a member with a budget of 2 GiB.
const benchmarkCacheBytes = 122 << 20

// BenchmarkNarrowCatchUp starts single-key watchers at random revisions in the
// older half of a history that is six times as large as the event cache.
func BenchmarkNarrowCatchUp(b *testing.B) {
	const revisionCount = 1_000_000
	f := newFixture(b, Options{Cache: budget.NewFixedCache(benchmarkCacheBytes), Scheduler: admission.NewScheduler(4)})
	f.putKeys("key/", revisionCount, 10)
	for _, size := range []struct{ streamCount, watchersPerStream int }{{1, 1}, {100, 20}, {2000, 1}, {10_000, 10}} {
		b.Run(fmt.Sprintf("streams=%d/watchersPerStream=%d", size.streamCount, size.watchersPerStream), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			initialCount := f.getCounter("levee_watch_loaded_events_total")
			for b.Loop() {
				var clients sync.WaitGroup
				for range size.streamCount {
					s, requests := openTestStream(b, f.hub), make([]*pb.WatchCreateRequest, size.watchersPerStream)
					for i := range requests {
						requests[i] = &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "key/%06d", random.IntN(revisionCount)), StartRevision: 1 + random.Int64N(revisionCount/2)}
					}
					clients.Go(func() {
						for _, request := range requests {
							s.sendCreate(request)
						}
						s.sendProgressRequest()
					})
					clients.Go(func() {
						defer s.close()
						for {
							if response, err := s.receive(); !assert.NoError(b, err) || response.WatchId == noWatchID {
								return
							}
						}
					})
				}
				clients.Wait()
			}
			b.ReportMetric((f.getCounter("levee_watch_loaded_events_total")-initialCount)/revisionCount/float64(b.N), "scans/op")
		})
	}
}

// BenchmarkMillionKeyRevision delivers the deletion of a million keys, with their previous values.
func BenchmarkMillionKeyRevision(b *testing.B) {
	const keyCount = 1_000_000
	f := newFixture(b, Options{Cache: budget.NewFixedCache(benchmarkCacheBytes), Scheduler: admission.NewScheduler(4)})
	f.putKeys("key/", keyCount, 100)
	revision := f.Apply(newDeleteRange("key/", "key0"))
	for _, isFragmented := range []bool{false, true} {
		b.Run(fmt.Sprint("fragment=", isFragmented), func(b *testing.B) {
			for b.Loop() {
				s, request := openTestStream(b, f.hub), newPrefixRequest("key/", int64(revision))
				request.PrevKv, request.Fragment = true, isFragmented
				s.createWatch(request)
				for eventCount := 0; eventCount < keyCount; {
					response := s.requireResponse()
					require.NotEmpty(b, response.Events)
					eventCount += len(response.Events)
				}
				s.close()
			}
		})
	}
}

func measureProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFanOut sends the same history to 15 streams, whose ranges are equal or differ only in their ends. It has no sockets.
func BenchmarkFanOut(b *testing.B) {
	const streamCount, historyBytes = 15, 48 << 20
	for _, valueBytes := range []int{300, 3000} {
		for _, encoding := range []compress.Encoding{compress.Identity, compress.Masked} {
			for _, rangeCount := range []int{streamCount, 1} {
				b.Run(fmt.Sprintf("valueBytes=%d/%s/rangeCount=%d", valueBytes, encoding, rangeCount), func(b *testing.B) {
					f := newFixture(b, Options{Cache: budget.NewFixedCache(benchmarkCacheBytes), SendPool: budget.NewPool("send", 256<<20)})
					f.putKeys("key/", historyBytes/valueBytes, valueBytes)
					f.Flush()
					initialTime := measureProcessTime(b)
					for b.Loop() {
						var clients sync.WaitGroup
						for index := range streamCount {
							s := newTestStream(b, f.hub)
							s.encoding, s.hasSlowPath, s.discardsEvents = encoding, true, true
							s.startServing(f.hub).createWatch(&pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: fmt.Append(nil, "key0", index%rangeCount), StartRevision: 1})
							s.sendProgressRequest()
							clients.Go(func() {
								defer s.close()
								_, err := s.receive()
								assert.NoError(b, err)
							})
						}
						clients.Wait()
					}
					b.ReportMetric((measureProcessTime(b)-initialTime).Seconds()*1e9/f.getCounter("levee_watch_sent_events_total"), "cpu-ns/event")
				})
			}
		}
	}
}
