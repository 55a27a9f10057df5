package regression

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

func (m *historyModel) drawRangeRequest(random *rand.Rand) (request *pb.RangeRequest, first, end int) {
	first = random.IntN(modelKeyCount) * random.IntN(2)
	end = min(first+1+random.IntN(2*modelKeyCount), modelKeyCount)
	request = &pb.RangeRequest{Key: formatModelKey(first), RangeEnd: formatModelKey(end), KeysOnly: random.IntN(8) == 0, CountOnly: random.IntN(10) == 0}
	if end == modelKeyCount && random.IntN(2) == 0 {
		request.RangeEnd = []byte{0}
	}
	if random.IntN(3) > 0 {
		request.Revision = max(m.getRevision()-1-random.Int64N(300), 1)
	}
	request.Limit = random.Int64N(1500) * random.Int64N(2)
	if random.IntN(10) == 0 {
		request.MinModRevision, request.MaxCreateRevision = max(m.getRevision()-random.Int64N(800), 1), max(m.getRevision()-random.Int64N(100), 1)
	}
	if random.IntN(12) == 0 {
		request.SortOrder, request.SortTarget = pb.RangeRequest_DESCEND, pb.RangeRequest_SortTarget(random.IntN(4))
	}
	return request, first, end
}

// callRandomMethod sends request with Range, Txn or RangeStream, and sometimes abandons it.
func callRandomMethod(ctx context.Context, random *rand.Rand, client pb.KVClient, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if random.IntN(6) == 0 {
		time.AfterFunc(drawDuration(random, 30*time.Millisecond), cancel)
	} else if random.IntN(2) == 0 {
		var cancelTimeout context.CancelFunc
		ctx, cancelTimeout = context.WithTimeout(ctx, drawDuration(random, 300*time.Millisecond))
		defer cancelTimeout()
	}
	actual := &pb.RangeResponse{}
	var err error
	switch random.IntN(3) {
	case 0:
		actual, err = client.Range(ctx, request)
	case 1:
		var response *pb.TxnResponse
		if response, err = client.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}}); err == nil {
			actual = response.Responses[0].GetResponseRange()
		}
	default:
		var stream pb.KV_RangeStreamClient
		delay := drawDuration(random, 40*time.Millisecond) * drawDuration(random, 2)
		for stream, err = client.RangeStream(ctx, request); err == nil; time.Sleep(delay) {
			var chunk *pb.RangeStreamResponse
			if chunk, err = stream.Recv(); err == nil {
				chunk.RangeResponse.Kvs = append(actual.Kvs, chunk.RangeResponse.Kvs...)
				actual = chunk.RangeResponse
			}
		}
	}
	return actual, err
}

func (m *historyModel) checkRandomRange(ctx context.Context, random *rand.Rand, connection *grpc.ClientConn) {
	request, first, end := m.drawRangeRequest(random)
	actual, err := callRandomMethod(ctx, random, pb.NewKVClient(connection), request)
	if err != nil && !errors.Is(err, io.EOF) {
		m.countOutcome("range error "+status.Code(err).String(), 1)
		return
	}
	var expected []*mvccpb.KeyValue
	var keyCount int64
	m.mutex.RLock()
	for index := first; index < end; index++ {
		if version := m.getVersionLocked(index, cmp.Or(request.Revision, actual.Header.Revision)); version != nil {
			if keyCount++; !request.CountOnly && version.ModRevision >= request.MinModRevision && (request.MaxCreateRevision == 0 || version.CreateRevision <= request.MaxCreateRevision) {
				expected = append(expected, version)
			}
		}
	}
	m.mutex.RUnlock()
	if request.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortStableFunc(expected, func(a, b *mvccpb.KeyValue) int {
			return [...]int{bytes.Compare(b.Key, a.Key), cmp.Compare(b.Version, a.Version), cmp.Compare(b.CreateRevision, a.CreateRevision), cmp.Compare(b.ModRevision, a.ModRevision)}[request.SortTarget]
		})
	}
	hasMore := request.Limit > 0 && int64(len(expected)) > request.Limit
	if hasMore {
		expected = expected[:request.Limit]
	}
	if actual.Count != keyCount || actual.More != hasMore || !slices.EqualFunc(expected, actual.Kvs, func(a, b *mvccpb.KeyValue) bool { return areKeyValuesEqual(a, b, request.KeysOnly) }) {
		m.t.Errorf("range %v: count %d, expected %d; more %t, expected %t; %d pairs, expected %d", request, actual.Count, keyCount, actual.More, hasMore, len(actual.Kvs), len(expected))
	}
	m.countOutcome("ranges checked", 1)
}
