package writes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/workload"
)

const (
	watchersPerStream = 10
	// maxWatchedKeyCount limits the range of a watcher that does not follow a whole prefix.
	maxWatchedKeyCount = 100
	watchPollInterval  = 10 * time.Millisecond
	watchWindowBytes   = 1 << 20
)

// watcher follows consecutive keys from the end of the load on.
type watcher struct {
	keys       []keyState
	eventCount atomic.Int64
}

// watcherGroup must be closed.
type watcherGroup struct {
	watchers []*watcher
	// ctx ends with the first error of a watcher as its cause.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	clients   []*clientv3.Client
	receivers sync.WaitGroup
}

func startWatchers(ctx context.Context, options *Options, config clients.Config, keys *keyTable) (*watcherGroup, error) {
	g := &watcherGroup{}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	random, loadRevision := rand.New(rand.NewPCG(options.Seed, options.Seed)), keys.latestRevision.Load()
	prefixes := [][]keyState{keys.states[:options.HeartbeatKeyCount], keys.states[options.HeartbeatKeyCount:]}
	for index := range options.WatcherCount {
		isPrefixWatcher := index < options.PrefixWatcherCount
		if isPrefixWatcher || (index-options.PrefixWatcherCount)%watchersPerStream == 0 {
			client, err := config.DialOneMember(len(g.clients), clients.NewWindowOptions(watchWindowBytes)...)
			if err != nil {
				return g, err
			}
			g.clients = append(g.clients, client)
		}
		w, watchOptions := &watcher{keys: prefixes[index%len(prefixes)]}, []clientv3.OpOption{clientv3.WithRev(loadRevision + 1)}
		if isPrefixWatcher {
			watchOptions = append(watchOptions, clientv3.WithPrevKV())
		} else {
			w.keys = w.keys[random.IntN(len(w.keys)):]
			w.keys = w.keys[:min(len(w.keys), 1+random.IntN(maxWatchedKeyCount))]
		}
		responses := g.clients[len(g.clients)-1].Watch(g.ctx, string(w.keys[0].name), append(watchOptions, clientv3.WithRange(w.keys[len(w.keys)-1].getRangeEnd()))...)
		g.watchers = append(g.watchers, w)
		g.receivers.Go(func() {
			g.cancel(fmt.Errorf("the watcher of %d keys from %q: %w", len(w.keys), w.keys[0].name, w.receiveEvents(responses, loadRevision, isPrefixWatcher)))
		})
	}
	return g, context.Cause(g.ctx)
}

// receiveEvents checks the order, the keys and the values of the events. With their count, that excludes gaps.
func (w *watcher) receiveEvents(responses clientv3.WatchChan, lastRevision int64, hasPreviousValues bool) error {
	firstKey, lastKey := string(w.keys[0].name), string(w.keys[len(w.keys)-1].name)
	for response := range responses {
		if err := response.Err(); err != nil {
			return err
		}
		for _, event := range response.Events {
			_, isValid := workload.ParseValue(event.Kv.Value)
			if hasPreviousValues {
				_, isPreviousIntact := workload.ParseValue(event.PrevKv.GetValue())
				isValid = isValid && isPreviousIntact && event.PrevKv.Version == event.Kv.Version-1
			}
			if !isValid || event.Kv.ModRevision <= lastRevision || string(event.Kv.Key) < firstKey || string(event.Kv.Key) > lastKey {
				return fmt.Errorf("after revision %d, the event of key %q at revision %d is out of order or range, or has wrong values", lastRevision, event.Kv.Key, event.Kv.ModRevision)
			}
			lastRevision = event.Kv.ModRevision
		}
		w.eventCount.Add(int64(len(response.Events)))
	}
	return context.Canceled
}

// waitForEvents returns once each watcher has received all writes of its keys. The writes must have ended.
func (g *watcherGroup) waitForEvents(ctx context.Context) (totalCount int64, err error) {
	for _, w := range g.watchers {
		var expectedCount int64
		for index := range w.keys {
			expectedCount += w.keys[index].versionNumber - 1
		}
		for w.eventCount.Load() < expectedCount && g.ctx.Err() == nil && ctx.Err() == nil {
			_ = wait.SleepFor(ctx, watchPollInterval) // The condition checks ctx.
		}
		if g.ctx.Err() != nil {
			return 0, context.Cause(g.ctx)
		}
		if count := w.eventCount.Load(); count != expectedCount {
			return 0, fmt.Errorf("the watcher of %d keys from %q has %d events, expected %d", len(w.keys), w.keys[0].name, count, expectedCount)
		}
		totalCount += expectedCount
	}
	return totalCount, nil
}

func (g *watcherGroup) close() {
	g.cancel(nil)
	g.receivers.Wait()
	for _, client := range g.clients {
		_ = client.Close() // The error is only the cancellation.
	}
}
