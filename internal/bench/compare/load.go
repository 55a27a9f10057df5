package compare

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/storm"
)

// backgroundWriteInterval paces the writes beside a read row. They advance the
// revision, so that no server can repeat a cached answer.
const backgroundWriteInterval = 20 * time.Millisecond

// operation sends one request, and returns an error if it fails or is wrong.
type operation func(ctx context.Context, client *clientv3.Client) error

// indexedOperation is an operation that depends on its index in a row.
type indexedOperation func(ctx context.Context, client *clientv3.Client, index int) error

// tally is the result of a measured task.
type tally struct {
	// unitCount is in the row's unit.
	unitCount float64
	// latencies holds microseconds.
	latencies *hdrhistogram.Histogram
	// watcherCPUTime is that of the process that received the counted events.
	watcherCPUTime time.Duration
}

// measureTask measures the duration of task, and the members' CPU time during it.
func (s *session) measureTask(ctx context.Context, task func() (tally, error)) (Measurement, error) {
	waitForProfiles := s.startProfiles(ctx)
	startCPUTime, startErr := s.getServerCPUTime()
	startTime, startClientCPUTime := time.Now(), clients.GetCPUTime()
	result, err := task()
	seconds, clientCPUTime := time.Since(startTime).Seconds(), clients.GetCPUTime()-startClientCPUTime
	endCPUTime, endErr := s.getServerCPUTime()
	if err := errors.Join(err, startErr, endErr, waitForProfiles()); err != nil {
		return Measurement{}, err
	}
	if result.unitCount == 0 {
		return Measurement{}, errors.New("no operation completed")
	}
	return Measurement{
		PerSecond: result.unitCount / seconds, Seconds: seconds, Latency: storm.SummarizeLatency(result.latencies),
		ServerCPUMicroseconds: float64((endCPUTime - startCPUTime).Microseconds()) / result.unitCount,
		ClientCPUMicroseconds: float64((clientCPUTime + result.watcherCPUTime).Microseconds()) / result.unitCount,
	}, nil
}

// runClosedLoop makes each of clientCount goroutines send one request, and then
// further ones in sequence until isDone returns true.
func (s *session) runClosedLoop(ctx context.Context, clientCount int, isDone func() bool, send operation) (tally, error) {
	var latenciesMutex sync.Mutex
	latencies := clients.NewLatencyHistogram()
	group, ctx := errgroup.WithContext(ctx)
	for clientIndex := range clientCount {
		group.Go(func() error {
			// A context for each goroutine keeps the requests off one context's mutex.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for {
				startTime := time.Now()
				if err := send(ctx, s.connections[clientIndex%len(s.connections)]); err != nil {
					return err
				}
				latency := time.Since(startTime)
				latenciesMutex.Lock()
				_ = latencies.RecordValue(latency.Microseconds()) // The histogram's range exceeds any run.
				latenciesMutex.Unlock()
				if isDone() {
					return nil
				}
			}
		})
	}
	err := group.Wait()
	return tally{unitCount: float64(latencies.TotalCount()), latencies: latencies}, err
}

// runOnce records the duration of task as the only latency.
func (s *session) runOnce(ctx context.Context, task func(context.Context) error) (tally, error) {
	return s.runClosedLoop(ctx, 1, func() bool { return true }, func(ctx context.Context, _ *clientv3.Client) error { return task(ctx) })
}

func (s *session) runForRowDuration(ctx context.Context, clientCount int, send operation) (tally, error) {
	return s.runForDuration(ctx, s.RowDuration, clientCount, send)
}

func (s *session) runForDuration(ctx context.Context, duration time.Duration, clientCount int, send operation) (tally, error) {
	deadline := time.Now().Add(duration)
	return s.runClosedLoop(ctx, clientCount, func() bool { return time.Until(deadline) <= 0 }, send)
}

// runForEachIndex calls send once for each index below indexCount, from at most maxClientCount goroutines.
func (s *session) runForEachIndex(ctx context.Context, maxClientCount, indexCount int, send indexedOperation) (tally, error) {
	clientCount := min(maxClientCount, s.ClientCount, indexCount)
	var startedCount, finishedCount atomic.Int64
	isDone := func() bool { return finishedCount.Add(1) > int64(indexCount-clientCount) }
	return s.runClosedLoop(ctx, clientCount, isDone, func(ctx context.Context, client *clientv3.Client) error {
		return send(ctx, client, int(startedCount.Add(1)-1))
	})
}

func (s *session) measureClosedLoop(ctx context.Context, clientCount int, send operation) (Measurement, error) {
	return s.measureTask(ctx, func() (tally, error) { return s.runForRowDuration(ctx, clientCount, send) })
}

// measureReads is measureTask beside a low rate of writes.
func (s *session) measureReads(ctx context.Context, task func() (tally, error)) (Measurement, error) {
	// A write in flight is never cancelled, because its outcome must be known.
	scheduleCtx, stopWrites := context.WithCancel(ctx)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for err == nil && wait.SleepFor(scheduleCtx, backgroundWriteInterval) == nil {
			err = s.putObject(ctx, s.connections[0])
		}
		return err
	})
	measurement, err := s.measureTask(ctx, task)
	stopWrites()
	return measurement, errors.Join(err, writer.Wait())
}
