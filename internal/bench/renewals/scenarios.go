package main

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	loadDuration = 16 * time.Second
	loadKey      = "key"
)

type scenario struct {
	leaseCount int
	ttlSeconds int64
	// startProxy is nil for a direct connection.
	startProxy func(ctx context.Context, serverAddress string) (address string, stop func(), err error)
	applyLoad  loadFunction
}

type loadFunction func(context.Context, *workload) error

var scenarios = map[string]scenario{
	"steady-puts":    {500, 5, nil, newSteadyPuts(3000, 6000, 9*time.Second)},
	"steady-15kB":    {500, 5, nil, newSteadyPuts(3000, 15_000, 8*time.Second)},
	"queued-puts":    {50, 2, nil, newSteadyPuts(30_000, 0, 6*time.Second)},
	"timeouts-12kB":  {2000, 10, startSlowLink, newOverloadingPuts(2000, 12_000, time.Second)},
	"timeouts-100kB": {100, 10, startSlowLink, newOverloadingPuts(300, 100_000, time.Second)},
	"timeouts-1MB":   {100, 10, startSlowLink, newOverloadingPuts(30, 1_000_000, time.Second)},
	"earlier-backlog": {2, 10, startSlowLink, func(ctx context.Context, w *workload) error {
		return errors.Join(newSteadyPuts(250, 60_000, 6*time.Second)(ctx, w), newOverloadingPuts(700, 60_000, 3*time.Second)(ctx, w))
	}},
	"large-reads":  {5000, 10, startSlowLink, applyLargeReads},
	"haproxy":      {2000, 10, startHAProxy, newPutsWithMemberPause(90, 3000)},
	"haproxy-7kB":  {4000, 10, startHAProxy, newPutsWithMemberPause(90, 7000)},
	"haproxy-idle": {4000, 10, startHAProxy, newPutsWithMemberPause(0, 0)},
}

// workload makes the calls that share a connection with the renewals.
type workload struct {
	member                     *localcluster.Member
	client                     clientv3.KV
	successCount, failureCount atomic.Int64
}

func newPut(valueBytes int) clientv3.Op {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	return clientv3.OpPut(loadKey, string(value))
}

func (w *workload) executeOperation(ctx context.Context, operation clientv3.Op, timeout time.Duration) {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := w.client.Do(callContext, operation); err == nil {
		w.successCount.Add(1)
	} else if ctx.Err() == nil {
		w.failureCount.Add(1)
	}
}

func (w *workload) repeatOperation(ctx context.Context, operation clientv3.Op, callerCount int, timeout, duration time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(duration, cancel).Stop()
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				w.executeOperation(ctx, operation, timeout)
			}
		})
	}
	callers.Wait()
}

func newSteadyPuts(callerCount, valueBytes int, duration time.Duration) loadFunction {
	return func(ctx context.Context, w *workload) error {
		w.repeatOperation(ctx, newPut(valueBytes), callerCount, runTimeout, duration)
		return nil
	}
}

func newOverloadingPuts(putsPerSecond, valueBytes int, timeout time.Duration) loadFunction {
	return func(ctx context.Context, w *workload) error {
		ctx, cancel := context.WithTimeout(ctx, loadDuration)
		defer cancel()
		var calls sync.WaitGroup
		for put, limiter := newPut(valueBytes), rate.NewLimiter(rate.Limit(putsPerSecond), putsPerSecond/10); limiter.Wait(ctx) == nil; {
			calls.Go(func() { w.executeOperation(ctx, put, timeout) })
		}
		calls.Wait()
		return nil
	}
}

func applyLargeReads(ctx context.Context, w *workload) error {
	if _, err := w.client.Do(ctx, newPut(300_000)); err != nil {
		return err
	}
	w.repeatOperation(ctx, clientv3.OpGet(loadKey), 300, runTimeout, loadDuration)
	return nil
}

func newPutsWithMemberPause(callerCount, valueBytes int) loadFunction {
	return func(ctx context.Context, w *workload) error {
		var writers sync.WaitGroup
		defer writers.Wait()
		writers.Go(func() { w.repeatOperation(ctx, newPut(valueBytes), callerCount, 500*time.Millisecond, loadDuration) })
		writers.Go(func() { _ = wait.SleepFor(ctx, loadDuration) })
		return errors.Join(wait.SleepFor(ctx, time.Second), w.member.Pause(), wait.SleepFor(ctx, 3*time.Second), w.member.Resume())
	}
}
