package writes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/tools/localcluster"
)

// zipfOffset flattens the head of the distribution, as that of package workload does.
const zipfOffset = 10

type timeInterval struct{ start, end time.Time }

// write is one call in flight.
type write struct {
	key           *keyState
	checksum      uint32
	scheduledTime time.Time
}

// writer sends the writes of one connection. It owns its keys, so a comparison fails only after an uncertain write.
// The connection's mutex serializes buildWrite and endWrite.
type writer struct {
	options             *Options
	keys                *keyTable
	heartbeats, objects []*keyState
	heartbeatIndex      int
	random              *rand.Rand
	drawObjectIndex     func() uint64
	writesPerSecond     float64

	// request contains the three fields after it.
	request *pb.TxnRequest
	compare *pb.Compare
	put     *pb.PutRequest
	get     *pb.RangeRequest
	message []byte

	// latencies and errorCounts cover the calls that end within measured.
	measured    timeInterval
	latencies   *hdrhistogram.Histogram
	errorCounts map[string]int
}

func newWriters(options *Options, keys *keyTable, writerCount int, measured timeInterval) []*writer {
	writers := make([]*writer, writerCount)
	for index := range writers {
		w := &writer{
			options: options, keys: keys, random: rand.New(rand.NewPCG(options.Seed, uint64(1+index))), writesPerSecond: float64(options.WritesPerSecond) / float64(writerCount),
			compare: &pb.Compare{Target: pb.Compare_MOD}, put: &pb.PutRequest{}, get: &pb.RangeRequest{}, message: make([]byte, grpcPrefixSizeBytes),
			measured: measured, latencies: clients.NewLatencyHistogram(), errorCounts: map[string]int{},
		}
		w.request = &pb.TxnRequest{
			Compare: []*pb.Compare{w.compare},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: w.put}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: w.get}}},
		}
		writers[index] = w
	}
	heartbeatCount, objectCount := 0, 0
	for _, index := range keys.shuffledIndexes {
		if index < options.HeartbeatKeyCount {
			w := writers[heartbeatCount%writerCount]
			w.heartbeats, heartbeatCount = append(w.heartbeats, &keys.states[index]), heartbeatCount+1
		} else {
			w := writers[objectCount%writerCount]
			w.objects, objectCount = append(w.objects, &keys.states[index]), objectCount+1
		}
	}
	for _, w := range writers {
		if w.drawObjectIndex = func() uint64 { return w.random.Uint64N(uint64(len(w.objects))) }; options.ZipfExponent != 0 {
			w.drawObjectIndex = rand.NewZipf(w.random, options.ZipfExponent, zipfOffset, uint64(len(w.objects)-1)).Uint64
		}
	}
	return writers
}

// sendWrites writes until the end of w.measured, and waits for the responses. At a fixed rate, latency counts from the scheduled time.
func (w *writer) sendWrites(ctx context.Context, endpoint string, certificate localcluster.Certificate) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("write to %s: %w", endpoint, err)
		}
	}()
	c, err := dialConnection[write](ctx, endpoint, certificate)
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	reader.Go(func() { c.readResponses(w.endWrite) })
	for scheduledTime := time.Now(); time.Now().Before(w.measured.end); {
		if err := c.waitForCapacity(w.options.MaxCallCount); err != nil {
			return err
		}
		if w.writesPerSecond == 0 {
			scheduledTime = time.Now()
		} else if scheduledTime = scheduledTime.Add(time.Duration(w.random.ExpFloat64() / w.writesPerSecond * float64(time.Second))); time.Until(scheduledTime) > 0 {
			if err := c.flushOutput(); err != nil {
				return err
			}
			if err := wait.SleepFor(ctx, max(time.Until(scheduledTime), time.Millisecond)); err != nil {
				return err
			}
		}
		if err := c.startCall(func() (write, []byte, error) { return w.buildWrite(scheduledTime) }); err != nil {
			return err
		}
	}
	return c.waitUntilIdle()
}

// selectKey returns a key without a call in flight. A writer has at least as many heartbeat keys as calls.
func (w *writer) selectKey() *keyState {
	const maxObjectDrawCount = 16
	if w.random.Float64() >= w.options.HeartbeatFraction {
		for range maxObjectDrawCount {
			if key := w.objects[w.drawObjectIndex()]; !key.isInFlight {
				return key
			}
		}
	}
	for {
		if w.heartbeatIndex = (w.heartbeatIndex + 1) % len(w.heartbeats); !w.heartbeats[w.heartbeatIndex].isInFlight {
			return w.heartbeats[w.heartbeatIndex]
		}
	}
}

func (w *writer) buildWrite(scheduledTime time.Time) (_ write, _ []byte, err error) {
	key := w.selectKey()
	started := write{key: key, scheduledTime: scheduledTime}
	key.isInFlight = true
	w.compare.Key, w.compare.TargetUnion, w.put.Key, w.get.Key = key.name, &pb.Compare_ModRevision{ModRevision: key.modRevision}, key.name, key.name
	w.put.Value, started.checksum = w.keys.values.AppendValue(w.put.Value[:0], w.random.Uint64(), 0, key.valueSizeBytes)
	w.message, err = proto.MarshalOptions{}.MarshalAppend(w.message[:grpcPrefixSizeBytes], w.request)
	return started, w.message, err
}

func (w *writer) endWrite(ended write, encodedResponse []byte, failure string) error {
	key, now := ended.key, time.Now()
	isMeasured := now.After(w.measured.start) && now.Before(w.measured.end)
	if key.isInFlight = false; failure != "" {
		if key.uncertainChecksums = append(key.uncertainChecksums, ended.checksum); isMeasured {
			w.errorCounts[failure]++
		}
		return nil
	}
	var response pb.TxnResponse
	if err := proto.Unmarshal(encodedResponse, &response); err != nil {
		return err
	}
	revision, comparedRevision := response.GetHeader().GetRevision(), key.modRevision
	if len(response.Responses) == 1 && response.Succeeded && revision > comparedRevision {
		key.recordWrite(revision, ended.checksum)
		if w.keys.latestRevision.Store(revision); isMeasured {
			_ = w.latencies.RecordValue(now.Sub(ended.scheduledTime).Microseconds()) // The histogram's range exceeds any run.
		}
		return nil
	}
	if len(response.Responses) == 1 {
		if stored := response.Responses[0].GetResponseRange().GetKvs(); len(stored) == 1 && stored[0].ModRevision != comparedRevision {
			return key.acceptStored(stored[0])
		}
	}
	return fmt.Errorf("the write of key %q at revision %d has the response %s", key.name, comparedRevision, &response)
}
