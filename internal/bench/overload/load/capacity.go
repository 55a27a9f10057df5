package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
)

// The loads of this file measure the capacity for one kind of call, and offer multiples of it. Each of their steps lasts StepDuration.
const (
	// CapacityStepCount steps leave time for loading the keys and for the last timeouts.
	CapacityStepCount = 8
	// FairShareFraction of the capacity is offered by FairClientCount clients together, beside one that floods. That is half of their fair share.
	FairShareFraction = 0.4
	FairClientCount   = 4

	timedCallTimeout     = time.Second
	maxRecoveryDuration  = 2 * time.Second
	recoveryLoadFactor   = 0.5
	capacityCallerCount  = 32
	timedConnectionCount = 15
	putsPerTxn           = 100
	keysPerRange         = 2000
	// One in checkedRangeInterval responses is decoded and checked, so that the client is not the bottleneck.
	checkedRangeInterval = 50
	timedPrefix          = KeyRoot + "timed/"
)

// LoadFactors are the multiples of the capacity that are offered.
var LoadFactors = []float64{1.5, 4}

// The counters of these loads. CapacityCounter is the mean of the closed loops before and after the overload.
const (
	CapacityCounter        = "calls/s of capacity"
	RecoveryFailureCounter = "failures after the recovery"
	FairFailureCounter     = "failures of the other clients"
	// FairOperation is the latency of the clients that do not flood.
	FairOperation = "write of another client"
)

// GetRateCounters returns the names of the offered and the successful calls per second at loadFactor.
func GetRateCounters(loadFactor float64) (offered, successful string) {
	return fmt.Sprintf("calls/s offered at %gx", loadFactor), fmt.Sprintf("calls/s successful at %gx", loadFactor)
}

type timedCall func(ctx context.Context, connection *grpc.ClientConn) error

func formatTimedKey(index int) []byte { return fmt.Appendf(nil, "%s%09d", timedPrefix, index) }

func encodeTimedTxn(firstKeyIndex int) []byte {
	request := &pb.TxnRequest{}
	for index := range putsPerTxn {
		put := &pb.PutRequest{Key: formatTimedKey(firstKeyIndex + index), Value: []byte("12345678")}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return encodeBody(request)
}

// loadTimedKeys puts at least TotalCount keys, and returns a call that puts some of them again.
func (r *runner) loadTimedKeys(connection *grpc.ClientConn) (keyCount int, putKeys timedCall) {
	requests := make([][]byte, max(r.TotalCount, 2*keysPerRange)/putsPerTxn)
	for index := range requests {
		requests[index] = encodeTimedTxn(index * putsPerTxn)
		r.retryRequest(r.active, func() error { return r.sendEncoded(connection, pb.KV_Txn_FullMethodName, requests[index]) })
	}
	return len(requests) * putsPerTxn, func(ctx context.Context, connection *grpc.ClientConn) error {
		return connection.Invoke(ctx, pb.KV_Txn_FullMethodName, requests[rand.IntN(len(requests))], nil, grpc.ForceCodecV2(encodedCodec{}))
	}
}

// runTimedWrites offers Txns of small Puts to all members.
func (r *runner) runTimedWrites() {
	r.markReady()
	connections := r.dialMembers(timedConnectionCount)
	_, putKeys := r.loadTimedKeys(connections[0])
	r.exceedCapacity(connections, putKeys)
}

// runTimedReads offers Ranges of small keys to the leader.
func (r *runner) runTimedReads() {
	r.markReady()
	connections := make([]*grpc.ClientConn, timedConnectionCount)
	for index := range connections {
		connections[index] = r.dial(r.getEndpoint(0), windowBytes)
	}
	keyCount, _ := r.loadTimedKeys(connections[0])
	r.exceedCapacity(connections, func(ctx context.Context, connection *grpc.ClientConn) error {
		firstIndex := rand.IntN(keyCount - keysPerRange)
		request := &pb.RangeRequest{Key: formatTimedKey(firstIndex), RangeEnd: formatTimedKey(firstIndex + keysPerRange)}
		if rand.IntN(checkedRangeInterval) > 0 {
			return connection.Invoke(ctx, pb.KV_Range_FullMethodName, encodeBody(request), nil, grpc.ForceCodecV2(encodedCodec{}))
		}
		response, err := pb.NewKVClient(connection).Range(ctx, request)
		if err == nil && (len(response.Kvs) != keysPerRange || string(response.Kvs[0].Key) != string(request.Key)) {
			r.addViolation(fmt.Errorf("a Range from %q has %d keys or another first key, expected %d", request.Key, len(response.Kvs), keysPerRange))
		}
		return err
	})
}

func (r *runner) exceedCapacity(connections []*grpc.ClientConn, call timedCall) {
	capacity := r.measureCapacity(connections, call)
	for _, loadFactor := range LoadFactors {
		step := r.offerCalls(connections, call, loadFactor*capacity, r.StepDuration/2)
		offered, successful := GetRateCounters(loadFactor)
		r.addCount(offered, int64(step.offeredRate))
		r.addCount(successful, int64(float64(step.successCount.Load())/(r.StepDuration/2).Seconds()))
	}
	recovery := r.offerCalls(connections, call, recoveryLoadFactor*capacity, min(maxRecoveryDuration, r.StepDuration/2))
	recovery.calls.Wait()
	r.addCount(RecoveryFailureCounter, recovery.failureCount.Load())
	if finalCapacity := r.measureCapacity(connections, call); r.active.Err() == nil {
		r.addCount(CapacityCounter, int64(capacity+finalCapacity)/2)
	}
}

// runUnfairWrites keeps Count Txns of one client in flight, beside FairClientCount clients that send at a fixed rate.
func (r *runner) runUnfairWrites() {
	r.markReady()
	flooding, others := r.dialMembers(len(r.Config.Endpoints)), r.dialMembers(FairClientCount*len(r.Config.Endpoints))
	_, putKeys := r.loadTimedKeys(flooding[0])
	capacity := r.measureCapacity(others, putKeys)
	ctx, cancel := context.WithCancel(r.active)
	var flood sync.WaitGroup
	for index := range r.Count {
		flood.Go(func() {
			for ctx.Err() == nil {
				if err := putKeys(ctx, flooding[index%len(flooding)]); err == nil {
					r.addCount(AcknowledgedCounter, 1)
				} else {
					r.backOff(ctx, err)
				}
			}
		})
	}
	r.offerCalls(others, putKeys, FairShareFraction*capacity, 0)
	step := r.offerCalls(others, putKeys, FairShareFraction*capacity, 0)
	step.calls.Wait()
	cancel()
	flood.Wait()
	r.addCount(FairFailureCounter, step.failureCount.Load())
	r.updateResult(func(*Result) { r.latencies[FairOperation] = step.latencies })
	if r.active.Err() == nil {
		r.addCount(CapacityCounter, int64(capacity))
	}
}

// measureCapacity returns the successful calls per second of a closed loop.
func (r *runner) measureCapacity(connections []*grpc.ClientConn, call timedCall) float64 {
	ctx, cancel := context.WithCancel(r.active)
	defer time.AfterFunc(r.StepDuration, cancel).Stop()
	var successCount atomic.Int64
	runConcurrently(capacityCallerCount, func(index int) {
		for ctx.Err() == nil {
			if err := call(ctx, connections[index%len(connections)]); err == nil {
				successCount.Add(1)
			} else {
				r.backOff(ctx, err)
			}
		}
	})
	return float64(successCount.Load()) / r.StepDuration.Seconds()
}

// openLoopStep is the record of one offerCalls.
type openLoopStep struct {
	calls       sync.WaitGroup
	offeredRate float64
	// successCount counts the calls that have ended between the warm-up and the step's end, and failureCount those that began after the warm-up.
	successCount, failureCount atomic.Int64
	// latencies is protected by runner.mutex.
	latencies *hdrhistogram.Histogram
}

// offerCalls starts calls at a fixed rate, whether or not earlier ones have ended. It does not wait for the last ones.
func (r *runner) offerCalls(connections []*grpc.ClientConn, call timedCall, callsPerSecond float64, warmUp time.Duration) *openLoopStep {
	step, startTime, callCount := &openLoopStep{latencies: clients.NewLatencyHistogram()}, time.Now(), 0
	for ; time.Since(startTime) < r.StepDuration && r.active.Err() == nil; _ = wait.SleepFor(r.active, time.Millisecond) {
		for dueCount := int(time.Since(startTime).Seconds() * callsPerSecond); callCount < dueCount; callCount++ {
			connection := connections[callCount%len(connections)]
			step.calls.Go(func() {
				ctx, cancel := context.WithTimeout(r.active, timedCallTimeout)
				defer cancel()
				callTime := time.Now()
				err := call(ctx, connection)
				// The histogram's range exceeds timedCallTimeout.
				r.updateResult(func(*Result) { _ = step.latencies.RecordValue(time.Since(callTime).Microseconds()) })
				if elapsed := time.Since(startTime); err == nil && elapsed >= warmUp && elapsed < r.StepDuration {
					step.successCount.Add(1)
				} else if err != nil && callTime.Sub(startTime) >= warmUp {
					step.failureCount.Add(1)
				}
				if err != nil {
					r.addCount(classifyTimedError(err), 1)
				}
			})
		}
	}
	step.offeredRate = float64(callCount) / time.Since(startTime).Seconds()
	return step
}

func classifyTimedError(err error) string {
	switch code := status.Code(err); {
	case code == codes.DeadlineExceeded, code == codes.Canceled, errors.Is(err, rpctypes.ErrGRPCTimeout):
		return "timed out"
	case code == codes.ResourceExhausted, code == codes.Unavailable:
		return RefusedCounter
	default:
		return "failed with " + code.String()
	}
}
