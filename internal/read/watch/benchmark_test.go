package watch

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
