package scan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func pickEncoding(random *rand.Rand) compress.Encoding {
	return pickOne(random, compress.Identity, compress.Masked, compress.Masked, compress.Gzip)
}

func generateOptions(random *rand.Rand) fixtureOptions {
	var pieceCount atomic.Int64
	return fixtureOptions{
		HasSpareMemory:    func() bool { return pieceCount.Add(1)%3 == 0 },
		CacheSizeBytes:    pickOne[int64](random, 48<<10, 256<<10, 16<<20),
		ResponsePoolBytes: pickOne[int64](random, 300<<10, 8<<20),
		Scheduler:         admission.NewScheduler(pickOne(random, 1, 4)),
		// Only the largest pool has scratch memory for Gzip. The default, a sixteenth of the cache, forces sorts in several passes.
		SortPoolBytes:  pickOne[int64](random, 0, 0, 400<<10, scratchPoolBytes, scratchPoolBytes),
		ChunkSizeBytes: pickOne(random, 128, 512, 2<<10, 16<<10, 0),
		BlockSizeBytes: pickOne(random, 200, 2<<10, 20<<10, 0),
		MaxListCount:   pickOne(random, 1, 3, 0),
	}
}

func generateRequest(random *rand.Rand, keyCount int, currentRevision, compactedRevision mvcc.Revision) *pb.RangeRequest {
	pickRevision := func() int64 {
		return max(int64(compactedRevision)+random.Int64N(int64(currentRevision-compactedRevision)+1), 1)
	}
	request := &pb.RangeRequest{
		Key:      formatKey(pickOne(random, 0, random.IntN(keyCount))),
		RangeEnd: pickOne(random, []byte("key0"), []byte("key0"), []byte("key0"), []byte{0}, formatKey(random.IntN(keyCount)), nil),
		Limit:    pickOne(random, 0, 0, 0, -1, 1, 1+random.Int64N(20), 1+random.Int64N(int64(keyCount))),
		Revision: pickOne(random, 0, -1, int64(currentRevision), pickRevision()),
	}
	if random.IntN(2) == 0 {
		return request
	}
	request.KeysOnly, request.CountOnly = random.IntN(3) == 0, random.IntN(8) == 0
	if random.IntN(2) == 0 {
		request.SortTarget, request.SortOrder = pb.RangeRequest_SortTarget(random.IntN(5)), pb.RangeRequest_SortOrder(random.IntN(3))
	}
	for _, bound := range []*int64{&request.MinModRevision, &request.MaxModRevision, &request.MinCreateRevision, &request.MaxCreateRevision} {
		if random.IntN(8) == 0 {
			*bound = 1 + random.Int64N(int64(currentRevision))
		}
	}
	return request
}

// writeRandomRevision favors a few keys, and sometimes changes several keys in one revision.
func (f *fixture) writeRandomRevision(random *rand.Rand, keyCount int) {
	index := pickOne(random, random.IntN(keyCount), random.IntN(5)*keyCount/5)
	switch random.IntN(20) {
	case 0:
		f.deleteKeys(index, index+1+random.IntN(8))
	case 1, 2:
		f.deleteKeys(index, index+1)
	case 3:
		f.putKeys(random, index, index+1+random.IntN(16), 200)
	default:
		f.putKeys(random, index, index+1, pickOne(random, 0, 20, 200, 200, 200, 6000))
	}
}

// runConcurrentReads calls read on several goroutines while keys are written and compacted.
func runConcurrentReads(t *testing.T, seedCount uint64, keyCount, readCount int, read func(*fixture, *rand.Rand) error) {
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := newFixture(t, generateOptions(random))
			f.putKeys(random, 0, keyCount, 200)
			if seed%2 == 0 {
				f.Flush()
			}
			var readers errgroup.Group
			var successCount atomic.Int64
			// Each read permits some writes, so that their ratio does not depend on the machine.
			started := make(chan struct{})
			const readerCount = 4
			for readerIndex := range uint64(readerCount) {
				readers.Go(func() error {
					random := rand.New(rand.NewPCG(seed, readerIndex+1))
					for range readCount {
						started <- struct{}{}
						if err := read(f, random); err == nil {
							successCount.Add(1)
						} else if !errors.Is(err, errJustifiedCompaction) {
							return err
						}
					}
					return nil
				})
			}
			var readErr error
			go func() {
				readErr = readers.Wait()
				close(started)
			}()
			for range started {
				for range 6 {
					f.writeRandomRevision(random, keyCount)
				}
				if currentRevision, compactedRevision := f.Store.GetRevisions(); random.IntN(12) == 0 && currentRevision > compactedRevision {
					compact := pickOne(random, f.Compact, f.CompactPhysically)
					compact(compactedRevision + 1 + mvcc.Revision(random.Int64N(int64(currentRevision-compactedRevision))))
				}
			}
			require.NoError(t, readErr)
			require.Greater(t, successCount.Load(), int64(readerCount*readCount/4))
		})
	}
}

func TestStreamAndUnaryReadEqualModel(t *testing.T) {
	const keyCount = 250
	runConcurrentReads(t, 16, keyCount, 10, func(f *fixture, random *rand.Rand) error {
		currentRevision, compactedRevision := f.Store.GetRevisions()
		request := generateRequest(random, keyCount, currentRevision, compactedRevision)
		streamed, err := f.readAndVerify(f.newEncodedStream(pickEncoding(random)), request, true)
		if err != nil {
			return err
		}
		if request.Revision <= 0 {
			request.Revision = streamed.Header.Revision
		}
		_, err = f.readAndVerify(f.newEncodedStream(pickEncoding(random)), request, false)
		return err
	})
}

// The range is large enough for count tables. Pages are skipped as if other members had served them.
func TestPagesEqualModel(t *testing.T) {
	const keyCount = 1500
	runConcurrentReads(t, 4, keyCount, 3, func(f *fixture, random *rand.Rand) error {
		request := &pb.RangeRequest{Key: formatKey(0), RangeEnd: []byte("key0"), Limit: 50 + random.Int64N(200)}
		for skippedCount := pickOne(random, 0, 200); ; {
			page, err := f.readAndVerify(f.newEncodedStream(pickEncoding(random)), request, random.IntN(3) == 0)
			if err != nil || !page.More {
				return err
			}
			if request.Revision == 0 {
				request.Revision = page.Header.Revision
			}
			request.Key = slices.Concat(page.Kvs[len(page.Kvs)-1].Key, []byte{0})
			if skippedCount > 0 {
				request.Key = formatKey(parseKey(page.Kvs[len(page.Kvs)-1].Key) + skippedCount)
			}
		}
	})
}
