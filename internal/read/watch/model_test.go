package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func drawOneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawKey(random *rand.Rand) string { return fmt.Sprintf("%d/%d", random.IntN(5), random.IntN(12)) }

func drawValue(random *rand.Rand, sizeBytes int) string {
	value := make([]byte, sizeBytes)
	for i := range value {
		value[i] = byte(random.Uint32())
	}
	return string(value)
}

func drawTransaction(random *rand.Rand) (operations []mvcctest.Operation) {
	usedKeys := map[string]bool{}
	for range drawOneOf(random, 1, 1, 1, 1, 1, 2, 5, 40) {
		key := drawKey(random)
		switch kind := random.IntN(40); {
		case kind == 0:
			operations = append(operations, newDeleteRange(key[:2], key[:1]+"0"))
		case kind < 6:
			operations = append(operations, newDelete(key))
		case !usedKeys[key]:
			usedKeys[key] = true
			operations = append(operations, newPut(key, drawValue(random, random.IntN(drawOneOf(random, 1, 30, 30, 30, 300, 3000)))))
		}
	}
	return operations
}

func drawCreateRequest(random *rand.Rand, currentRevision int64) *pb.WatchCreateRequest {
	key := drawKey(random)
	request := &pb.WatchCreateRequest{
		Key: []byte(key), PrevKv: random.IntN(2) == 0, Fragment: random.IntN(2) == 0, ProgressNotify: random.IntN(2) == 0,
		StartRevision: drawOneOf(random, 0, 1+random.Int64N(currentRevision), max(currentRevision-10+random.Int64N(20), 1)),
		Filters: drawOneOf(random, nil, nil, nil,
			[]pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}),
	}
	switch random.IntN(4) {
	case 0:
		request.Key, request.RangeEnd = []byte(key[:2]), []byte(key[:1]+"0")
	case 1:
		request.RangeEnd = []byte{0}
	}
	return request
}

// Clients create, cancel, stall, disconnect and resume at random while a writer
// commits and compacts. Every response must agree with the write history,
// whatever the sizes of the caches, batches and fragments.
func TestWatchEqualsWriteHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := newFixture(t, Options{
				Cache:             budget.NewFixedCache(drawOneOf[int64](random, 1, 16<<10, 256<<10, 4<<20)),
				BatchSizeBytes:    drawOneOf(random, 100, 700, 8<<10, 0),
				FragmentSizeBytes: drawOneOf(random, 1, 1000, 0),
				SendPool:          budget.NewPool("send", drawOneOf[int64](random, 4<<20, 64<<20)),
				SegmentFS:         vfs.NewMem(),
				MonitorInterval:   time.Millisecond, ProgressNotifyInterval: time.Nanosecond,
			})
			// With one worker, the clients' turns queue.
			if random.IntN(2) == 0 {
				f.hub.liveSenders.maxWorkerCount, f.hub.catchUpSenders.maxWorkerCount = 1, 1
			}
			var clients sync.WaitGroup
			var isWriting atomic.Bool
			isWriting.Store(true)
			// The writer advances when a client does, so a slow machine does not leave the clients behind.
			steps := make(chan struct{}, 8)
			for clientIndex := range uint64(4) {
				clients.Go(func() {
					assert.NoError(t, runRandomClient(f, rand.New(rand.NewPCG(seed, 1+clientIndex)), &isWriting, steps))
				})
			}
			go func() {
				clients.Wait()
				close(steps)
			}()
			var compactedRevision int64
			for range 600 {
				<-steps
				f.Apply(drawTransaction(random)...)
				if revision := f.getRevision() - drawOneOf[int64](random, 0, 5, 100); random.IntN(60) == 0 && revision > compactedRevision {
					compactedRevision = revision
					f.reclaim(revision)
					if random.IntN(2) == 0 {
						assert.NoError(t, f.Store.Defragment(t.Context()))
					}
				}
			}
			isWriting.Store(false)
			clients.Wait()
		})
	}
}

func runRandomClient(f *fixture, random *rand.Rand, isWriting *atomic.Bool, steps wait.Signal) error {
	c := newHistoryChecker(f, f.openStream())
	// resumeAfter resumes after the errors that a correct server may return, and returns any other.
	resumeAfter := func(err error) error {
		for ; err != nil; err = c.resume() {
			var eviction *EvictionError
			if errors.As(err, &eviction) && !errors.Is(err, errTruncatedMessage) {
				if err := c.checkEviction(eviction); err != nil {
					return err
				}
			} else if !errors.Is(err, ErrAborted) {
				return err
			} else if err := c.checkAbort(err); err != nil {
				return err
			}
		}
		return nil
	}
	for isWriting.Load() {
		steps.Notify()
		currentRevision := f.getRevision()
		var err error
		switch action := random.IntN(100); {
		case action < 10 && len(c.watches) < 6:
			err = c.tryCreateWatches(drawCreateRequest(random, currentRevision))
		case action < 12:
			err = c.cancelWatches(func(*pb.WatchCreateRequest) bool { return random.IntN(4) == 0 })
		case action < 13:
			err = c.resume()
		case action < 14:
			for stallEnd := currentRevision + random.Int64N(100); f.getRevision() < stallEnd && isWriting.Load(); runtime.Gosched() {
				steps.Notify()
			}
			if random.IntN(2) == 0 {
				c.stream.reportStall()
			}
		case action < 25 && c.canReceiveProgress(currentRevision):
			err = c.receiveAll()
		case c.stream.getQueuedPieceCount() > 0:
			err = c.receiveOne()
		}
		if err := resumeAfter(err); err != nil {
			return err
		}
	}
	for {
		err := c.cancelWatches(func(request *pb.WatchCreateRequest) bool { return request.StartRevision > f.getRevision() })
		if err == nil {
			if err = c.receiveAll(); err == nil {
				return nil
			}
		}
		if err := resumeAfter(err); err != nil {
			return err
		}
	}
}
