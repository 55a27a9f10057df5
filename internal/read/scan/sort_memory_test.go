package scan

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func newValueSortRequest(keyCount int) *pb.RangeRequest {
	return &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount), SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_DESCEND}
}

// startBlockedSort returns once a sorted stream waits for its client. completeSort reads and verifies it.
func (f *fixture) startBlockedSort(t *testing.T, keyCount int) (client budget.ClientID, completeSort func()) {
	stream := f.newBlockedStream()
	var reader sync.WaitGroup
	reader.Go(func() {
		_, err := f.readAndVerify(stream, newValueSortRequest(keyCount), true)
		assert.NoError(t, err)
	})
	<-stream.blocked
	return stream.client, func() {
		stream.resumeReading()
		reader.Wait()
	}
}

func TestSortIsChargedForTheValuesThatItHolds(t *testing.T) {
	const valueBytes, keyCount = 100 << 10, 8
	f := newFixture(t, fixtureOptions{SortPoolBytes: 4 * valueBytes, ChunkSizeBytes: 16 << 10})
	for index := range keyCount {
		f.Apply(mvcctest.NewPut(formatKey(index), bytes.Repeat([]byte{byte(index)}, valueBytes)))
	}
	_, completeSort := f.startBlockedSort(t, keyCount)
	defer completeSort()
	require.GreaterOrEqual(t, f.scanner.sortPool.GetUsedBytes(), int64(3*valueBytes))
}

func TestSmallSortDoesNotWaitForSortedList(t *testing.T) {
	f := newFixture(t, fixtureOptions{SortPoolBytes: 256 << 10, ChunkSizeBytes: 16 << 10})
	f.putKeys(rand.New(rand.NewPCG(1, 1)), 0, 200, 4<<10)
	client, completeSort := f.startBlockedSort(t, 200)
	defer completeSort()
	rest, isReserved := f.scanner.sortPool.TryReserve(client+100, f.scanner.sortPool.GetAvailableBytes())
	require.True(t, isReserved)
	defer rest.Release()

	stream := f.newStream()
	stream.client = client
	defer time.AfterFunc(time.Minute, stream.cancel).Stop()
	_, err := f.readAndVerify(stream, newValueSortRequest(4), false)
	require.NoError(t, err)
}
