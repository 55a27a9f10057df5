package regression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// headerCodec decodes only the first field of a response, so that the client is faster than the member.
type headerCodec struct{}

func (headerCodec) Name() string { return "proto" }

func (headerCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(message.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (headerCodec) Unmarshal(data mem.BufferSlice, message any) error {
	prefix := make([]byte, 64)
	_, _, sizeBytes := protowire.ConsumeField(prefix[:data.CopyTo(prefix)])
	if sizeBytes < 0 {
		return protowire.ParseError(sizeBytes)
	}
	return proto.Unmarshal(prefix[:sizeBytes], message.(proto.Message))
}

// Lists of ten pages start at random keys, and outnumber the blocks of the cache. If they evict
// each other's blocks, the member reads several times what it sends.
func TestConcurrentPaginatedListsDoNotThrashCache(t *testing.T) {
	const pagesPerList = 10
	f, keyCount, pageKeyCount := startMember(t, chooseSize(128, 2048)), chooseSize(30_000, 500_000), chooseSize(50, 500)
	f.putKeys("/k/", keyCount, 3000, 100)
	defer f.startCallLoops(1, 1, func(ctx context.Context, client *clientv3.Client, _ *rand.Rand) error {
		time.Sleep(time.Millisecond)
		_, err := client.Put(ctx, "/revision", "")
		return err
	})()
	for _, listCount := range chooseSize([]int{500}, []int{200, 1000, 3000}) {
		var pageCount atomic.Int64
		stopLists := f.startCallLoops(100, listCount, func(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
			first := random.IntN(keyCount - pagesPerList*pageKeyCount)
			request := &pb.RangeRequest{RangeEnd: fmt.Appendf(nil, "/k/%06d", first+pagesPerList*pageKeyCount), Limit: int64(pageKeyCount)}
			for pageIndex := range pagesPerList {
				request.Key = fmt.Appendf(nil, "/k/%06d", first+pageIndex*pageKeyCount)
				page, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, request, grpc.ForceCodecV2(headerCodec{}))
				if err != nil {
					return err
				}
				if pageCount.Add(1); pageIndex == 0 {
					request.Revision = page.Header.Revision
				}
			}
			return nil
		})
		readTotals := func() (readBytes, sentBytes, cpuSeconds float64) {
			usage, err := f.GetUsage()
			require.NoError(t, err)
			return f.getMetric("levee_list_cache_read_bytes_total"), f.getMetric("levee_list_sent_shared_bytes_total"), usage.CPUTime.Seconds()
		}
		time.Sleep(chooseSize(time.Second, 4*time.Second))
		startReadBytes, startSentBytes, startCPUSeconds := readTotals()
		startTime, startPageCount := time.Now(), pageCount.Load()
		time.Sleep(chooseSize(3*time.Second, 8*time.Second))
		pagesPerSecond := float64(pageCount.Load()-startPageCount) / time.Since(startTime).Seconds()
		readBytes, sentBytes, cpuSeconds := readTotals()
		stopLists()
		sentBytes -= startSentBytes
		t.Logf("%d lists: %.0f pages/s, %.2f bytes read per byte sent, %.2f CPU s/GB",
			listCount, pagesPerSecond, (readBytes-startReadBytes)/sentBytes, (cpuSeconds-startCPUSeconds)/sentBytes*1e9)
		assert.Less(t, readBytes-startReadBytes, 1.25*sentBytes+float64(f.budgetBytes/4), "bytes read by %d lists", listCount)
	}
}
