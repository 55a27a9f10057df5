package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/workload"
)

const (
	// largeValueBytes leaves room for the key within etcd's default request limit of 1.5 MiB.
	largeValueBytes = 3<<19 - 256
	// maxTxnOperationCount is etcd's default limit.
	maxTxnOperationCount = 128
	// writeConnectionsPerMember is the number of connections of a flood of small writes.
	writeConnectionsPerMember = 8
	// fillerPrefix holds the keys that FillDisk writes.
	fillerPrefix = KeyRoot + "filler/"
)

func (r *runner) generateValue(sizeBytes int) []byte {
	generator := workload.NewValueGenerator(r.Config.Traffic.Seed, r.Config.Traffic.CompressionRatio)
	var value []byte
	for len(value) < sizeBytes {
		part, _ := generator.AppendValue(nil, rand.Uint64(), 0, workload.MaxValueSizeBytes)
		value = append(value, part...)
	}
	return value[:sizeBytes]
}

// encodedCodec sends a request that is already encoded, without a copy, and discards
// the response. A refused flood would otherwise spend the machine's CPUs on encoding.
type encodedCodec struct{}

// Name is empty, so that requests keep the default content type.
func (encodedCodec) Name() string                         { return "" }
func (encodedCodec) Unmarshal(mem.BufferSlice, any) error { return nil }
func (encodedCodec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(request.([]byte))}, nil
}

func encodeBody(message proto.Message) []byte { return encodeMessage(message)[messageHeaderBytes:] }

func (r *runner) sendEncoded(connection *grpc.ClientConn, method string, request []byte) error {
	ctx, cancel := context.WithTimeout(r.active, time.Minute)
	defer cancel()
	return connection.Invoke(ctx, method, request, nil, grpc.ForceCodecV2(encodedCodec{}))
}

func (r *runner) putValue(connection *grpc.ClientConn, key string, value []byte) error {
	return r.sendEncoded(connection, pb.KV_Put_FullMethodName, encodeBody(&pb.PutRequest{Key: []byte(key), Value: value}))
}

// runLargeWrites makes TotalCount Puts of the maximum size, Count at a time.
func (r *runner) runLargeWrites() {
	const writersPerConnection = 10
	value, connections := r.generateValue(largeValueBytes), r.dialMembers(max(len(r.Config.Endpoints), r.Count/writersPerConnection))
	requests := make([][]byte, 16)
	for index := range requests {
		requests[index] = encodeBody(&pb.PutRequest{Key: fmt.Appendf(nil, "%slarge/%d", KeyRoot, index), Value: value})
	}
	var startedCount atomic.Int64
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		for startedCount.Add(1) <= int64(r.TotalCount) && r.retryRequest(r.active, func() error {
			return r.sendEncoded(connections[index%len(connections)], pb.KV_Put_FullMethodName, requests[index%len(requests)])
		}) {
			r.addCount(AcknowledgedCounter, 1)
		}
	})
}

// runSmallWrites writes heartbeats with Count senders, which do not back off. In
// an open loop, a write that finds no idle sender is offered as soon as one is.
func (r *runner) runSmallWrites() {
	const keyCount = 100_000
	// Scanning the senders' stacks at the default pace would take the members' CPUs.
	debug.SetGCPercent(400)
	value, connections := r.generateValue(r.Config.Traffic.HeartbeatSizeBytes), r.dialMembers(writeConnectionsPerMember*len(r.Config.Endpoints))
	var offeredCount, acknowledgedCount, refusedCount atomic.Int64
	// A closed channel never blocks, which makes the loop closed.
	schedule := make(chan struct{}, r.Count)
	go func() {
		defer close(schedule)
		for startTime, sentCount := time.Now(), 0.0; r.RatePerSecond > 0 && wait.SleepFor(r.active, time.Millisecond) == nil; {
			for ; sentCount < time.Since(startTime).Seconds()*r.RatePerSecond && len(schedule) < r.Count; sentCount++ {
				schedule <- struct{}{}
			}
		}
	}()
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		for <-schedule; r.active.Err() == nil; <-schedule {
			offeredCount.Add(1)
			switch err := r.putValue(connections[index%len(connections)], fmt.Sprintf("%ssmall/%06d", KeyRoot, rand.IntN(keyCount)), value); {
			case err == nil:
				acknowledgedCount.Add(1)
			case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
				refusedCount.Add(1)
			default:
				r.backOff(r.active, err)
			}
		}
	})
	r.addCount(OfferedCounter, offeredCount.Load())
	r.addCount(AcknowledgedCounter, acknowledgedCount.Load())
	r.addCount(RefusedCounter, refusedCount.Load())
}

func newTxnOperation(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// runComplexTxns sends Txns whose decoded form is far larger than their encoding:
// invalid ones with empty or deeply nested operations, and a valid one with thousands of reads.
func (r *runner) runComplexTxns() {
	nested := &pb.TxnRequest{}
	for range 4000 {
		nested = &pb.TxnRequest{Success: []*pb.RequestOp{newTxnOperation(nested)}}
	}
	read := newRangeOperation(&pb.RangeRequest{Key: []byte(KeyRoot)})
	reads := newTxnOperation(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{read}, maxTxnOperationCount/2)})
	requests := [][]byte{
		bytes.Repeat(encodeBody(&pb.TxnRequest{Success: []*pb.RequestOp{{}}}), largeValueBytes/2),
		encodeBody(nested),
		encodeBody(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{reads}, maxTxnOperationCount/2)}),
	}
	connections := r.dialMembers(r.Count)
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		r.repeatRequest(func() error {
			r.addCount("sent", 1)
			if err := r.sendEncoded(connections[index], pb.KV_Txn_FullMethodName, requests[rand.IntN(len(requests))]); err != nil {
				return err
			}
			return wait.SleepFor(r.active, retryInterval)
		})
	})
}

// putKeys writes version i to formatKey(i) for each i below TotalCount, in Txns
// of the maximum length. It returns the first revision, and false if ctx ends first.
func (r *runner) putKeys(ctx context.Context, formatKey func(index int) string) (firstRevision int64, isComplete bool) {
	connections := r.dialMembers(len(r.Config.Endpoints))
	var nextIndex atomic.Int64
	runConcurrently(r.Count, func(senderIndex int) {
		for {
			first := int(nextIndex.Add(maxTxnOperationCount)) - maxTxnOperationCount
			request := &pb.TxnRequest{}
			for index := first; index < min(first+maxTxnOperationCount, r.TotalCount); index++ {
				put := &pb.PutRequest{Key: []byte(formatKey(index)), Value: fmt.Append(nil, index)}
				request.Success = append(request.Success, newPutOperation(put))
			}
			if len(request.Success) == 0 || !r.retryRequest(ctx, func() error {
				response, err := pb.NewKVClient(connections[senderIndex%len(connections)]).Txn(ctx, request)
				if first == 0 {
					firstRevision = response.GetHeader().GetRevision()
				}
				return err
			}) {
				return
			}
			r.addCount("written keys", int64(len(request.Success)))
		}
	})
	return firstRevision, ctx.Err() == nil
}

// runManyVersions writes TotalCount versions of a few keys, which is the history
// of a long time without compaction. It then reads the oldest version.
func (r *runner) runManyVersions() {
	formatKey := func(index int) string { return fmt.Sprintf("%sversions/%06d", KeyRoot, index%100_000) }
	r.markReady()
	firstRevision, _ := r.putKeys(r.active, formatKey)
	client := pb.NewKVClient(r.dial(r.getEndpoint(0), 0))
	if firstRevision != 0 && !r.retryRequest(r.ctx, func() error {
		response, err := client.Range(r.ctx, &pb.RangeRequest{Key: []byte(formatKey(0)), Revision: firstRevision})
		if err == nil && (len(response.Kvs) != 1 || string(response.Kvs[0].Value) != "0" || response.Kvs[0].ModRevision != firstRevision) {
			r.addViolation(fmt.Errorf("the version at revision %d is %v", firstRevision, response.Kvs))
		}
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			r.addCount("compacted", 1)
			return nil
		}
		return err
	}) {
		r.addFailure("the oldest version could not be read")
	}
}

// runFillDisk writes new keys until the cluster refuses them for lack of space, and keeps trying.
func (r *runner) runFillDisk() {
	value, connections := r.generateValue(largeValueBytes/8), r.dialMembers(r.Count)
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		r.repeatRequest(func() error {
			err := r.putValue(connections[index], fmt.Sprintf("%s%016x", fillerPrefix, rand.Uint64()), value)
			if err == nil {
				r.addCount(AcknowledgedCounter, 1)
			} else if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
				r.addCount(NoSpaceCounter, 1)
			}
			return err
		})
	})
}

// runLargeRevision writes TotalCount keys, and deletes them in one revision under
// watchers with and without fragments and previous values. Half of them read late.
func (r *runner) runLargeRevision() {
	const watcherCount, readDelay = 8, 2 * time.Second
	prefix := fmt.Sprintf("%srevision-%08x/", KeyRoot, rand.Uint32())
	key, rangeEnd := []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))
	formatKey := func(index int) string { return fmt.Sprintf("%s%08d", prefix, index) }
	r.markReady()
	if _, isComplete := r.putKeys(r.active, formatKey); !isComplete {
		return
	}
	var revision int64
	client := pb.NewKVClient(r.dial(r.getEndpoint(0), 0))
	if !r.retryRequest(r.ctx, func() error {
		response, err := client.Range(r.ctx, &pb.RangeRequest{Key: key})
		revision = response.GetHeader().GetRevision()
		return err
	}) {
		return
	}
	var watchers sync.WaitGroup
	for index, connection := range r.dialMembers(watcherCount) {
		request := &pb.WatchCreateRequest{Key: key, RangeEnd: rangeEnd, StartRevision: revision + 1, Fragment: index&1 != 0, PrevKv: index&2 != 0}
		watchers.Go(func() {
			r.retryRequest(r.ctx, func() error {
				return r.receiveDeletes(connection, request, formatKey, time.Duration(index/4)*readDelay)
			})
		})
	}
	r.retryRequest(r.ctx, func() error {
		_, err := client.DeleteRange(r.ctx, &pb.DeleteRangeRequest{Key: key, RangeEnd: rangeEnd})
		return err
	})
	if watchers.Wait(); r.ctx.Err() != nil {
		r.addFailure("the watchers did not receive the revision")
	}
}

// receiveDeletes verifies that one revision deletes the TotalCount keys, in order.
func (r *runner) receiveDeletes(connection *grpc.ClientConn, request *pb.WatchCreateRequest, formatKey func(int) string, readDelay time.Duration) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(newCreateRequest(request)) // Recv returns the error.
	_ = wait.SleepFor(ctx, readDelay)
	var revision int64
	for index := 0; ; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.CompactRevision != 0 {
			r.addCount("compacted", 1)
			return nil
		}
		if response.Canceled {
			return fmt.Errorf("canceled: %s", response.CancelReason)
		}
		for _, event := range response.Events {
			if index == 0 {
				revision = event.Kv.ModRevision
			}
			if event.Type != clientv3.EventTypeDelete || event.Kv.ModRevision != revision || string(event.Kv.Key) != formatKey(index) ||
				request.PrevKv && string(event.PrevKv.GetValue()) != fmt.Sprint(index) {
				r.addViolation(fmt.Errorf("event %d of revision %d is %v", index, revision, event))
				return nil
			}
			index++
		}
		if index > 0 && !response.Fragment {
			if index != r.TotalCount {
				r.addViolation(fmt.Errorf("revision %d has %d events, expected %d", revision, index, r.TotalCount))
			}
			r.addCount("verified events", int64(index))
			return nil
		}
	}
}
