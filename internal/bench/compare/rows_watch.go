package compare

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/workload"
)

// The counts are those at scale 1.
const (
	fanOutWatcherCount  = 400
	catchUpWatcherCount = 40
	catchUpWriteCount   = 20_000
	// fanOutWriterCount is low, so that the watchers set the row's rate.
	fanOutWriterCount = 16

	readerPollInterval = 5 * time.Millisecond
)

// watcherGroup is a client process with long-lived watchers.
type watcherGroup struct {
	*clients.Process
	session *session
	config  clients.Config
	// cpuTime is that of the process at the latest poll.
	cpuTime time.Duration
}

// newWatcherGroup starts a process for the storm's watchers or, if prefixWatcherCount
// is positive, for that many watchers of whole prefixes. The caller must call Close.
func (s *session) newWatcherGroup(prefixWatcherCount int) (*watcherGroup, error) {
	group := &watcherGroup{session: s, config: s.config}
	if traffic := &group.config.Traffic; prefixWatcherCount > 0 {
		traffic.WatcherCount, traffic.PrefixWatcherCount = prefixWatcherCount, prefixWatcherCount
	}
	var err error
	group.Process, err = clients.StartProcess(s.ClientCommand)
	return group, err
}

// startAfter starts the watches after afterRevision, and waits until each has reached requiredRevision.
func (g *watcherGroup) startAfter(ctx context.Context, afterRevision, requiredRevision int64) error {
	if err := g.StartWatchers(ctx, g.config, afterRevision); err != nil {
		return err
	}
	return g.waitForRevision(ctx, requiredRevision)
}

func (g *watcherGroup) waitForRevision(ctx context.Context, revision int64) error {
	for {
		update, err := g.PollReaders(ctx, revision)
		if g.cpuTime = update.CPUTime; err != nil || update.CurrentCount == g.config.Traffic.WatcherCount {
			return err
		}
		if err := wait.SleepFor(ctx, readerPollInterval); err != nil {
			return err
		}
	}
}

// collectEvents stops the watchers, and returns the count and the lags of their events.
func (g *watcherGroup) collectEvents(ctx context.Context) (tally, error) {
	result, err := g.FinishReaders(ctx)
	events := tally{latencies: clients.NewLatencyHistogram(), watcherCPUTime: g.cpuTime}
	for _, watch := range result.Watches {
		events.unitCount += float64(watch.Summary.Count)
	}
	for _, snapshot := range result.LagBySecond {
		events.latencies.Merge(hdrhistogram.Import(snapshot))
	}
	return events, errors.Join(err, g.session.addReaderResult(result))
}

// putInEveryPrefix returns a revision, after all earlier writes, that every
// prefix watcher reaches without a progress notification.
func (s *session) putInEveryPrefix(ctx context.Context) (firstRevision int64, err error) {
	for prefixIndex := range s.keyspace.GetPrefixCount() {
		write := workload.Write{KeyIndex: s.keyspace.GetPrefixRange(prefixIndex).First, SizeBytes: workload.MinValueSizeBytes}
		revision, err := s.sendWrite(ctx, s.connections[0], write)
		if err != nil {
			return 0, err
		}
		if prefixIndex == 0 {
			firstRevision = revision
		}
	}
	return firstRevision, nil
}

// measureWatchedWrites measures the storm's mix of writes beside the storm's watchers.
func measureWatchedWrites(ctx context.Context, s *session) (Measurement, error) {
	watchers, err := s.newWatcherGroup(0)
	if err != nil {
		return Measurement{}, err
	}
	defer watchers.Close()
	if err := watchers.startAfter(ctx, s.records.FinalRevision, s.records.FinalRevision); err != nil {
		return Measurement{}, err
	}
	measurement, err := s.measureClosedLoop(ctx, s.ClientCount, func(ctx context.Context, client *clientv3.Client) error {
		_, err := s.sendWrite(ctx, client, s.mixedWrites.takeWrite())
		return err
	})
	if err != nil {
		return Measurement{}, err
	}
	if err := errors.Join(watchers.RequestProgress(ctx), watchers.waitForRevision(ctx, s.records.FinalRevision)); err != nil {
		return Measurement{}, err
	}
	_, err = watchers.collectEvents(ctx)
	return measurement, err
}

// measureFanOut measures the events of prefix watchers, until the last has arrived.
func measureFanOut(ctx context.Context, s *session) (Measurement, error) {
	watchers, err := s.newWatcherGroup(max(s.keyspace.GetPrefixCount(), s.scaleCount(fanOutWatcherCount)))
	if err != nil {
		return Measurement{}, err
	}
	defer watchers.Close()
	if err := watchers.startAfter(ctx, s.records.FinalRevision, s.records.FinalRevision); err != nil {
		return Measurement{}, err
	}
	return s.measureTask(ctx, func() (tally, error) {
		if _, err := s.runForRowDuration(ctx, min(s.ClientCount, fanOutWriterCount), s.putObject); err != nil {
			return tally{}, err
		}
		lastRevision, err := s.putInEveryPrefix(ctx)
		if err != nil {
			return tally{}, err
		}
		if err := watchers.waitForRevision(ctx, lastRevision); err != nil {
			return tally{}, err
		}
		return watchers.collectEvents(ctx)
	})
}

// measureWatchCatchUp measures prefix watchers that start at an old revision.
// Its latency is the time until all are current.
func measureWatchCatchUp(ctx context.Context, s *session) (Measurement, error) {
	watchers, err := s.newWatcherGroup(max(s.keyspace.GetPrefixCount(), s.scaleCount(catchUpWatcherCount)))
	if err != nil {
		return Measurement{}, err
	}
	defer watchers.Close()
	afterRevision := s.records.FinalRevision
	if _, err := s.runForEachIndex(ctx, s.ClientCount, s.scaleCount(catchUpWriteCount), func(ctx context.Context, client *clientv3.Client, _ int) error {
		return s.putObject(ctx, client)
	}); err != nil {
		return Measurement{}, err
	}
	lastRevision, err := s.putInEveryPrefix(ctx)
	if err != nil {
		return Measurement{}, err
	}
	return s.measureTask(ctx, func() (tally, error) {
		catchUp, err := s.runOnce(ctx, func(ctx context.Context) error {
			return watchers.startAfter(ctx, afterRevision, lastRevision)
		})
		if err != nil {
			return tally{}, err
		}
		events, err := watchers.collectEvents(ctx)
		events.latencies = catchUp.latencies
		return events, err
	})
}

// measureWatchCreations creates and cancels watches. Those of one client share a stream.
func measureWatchCreations(ctx context.Context, s *session) (Measurement, error) {
	// clientv3 closes a stream with its last watch.
	streamCtx, closeStreams := context.WithCancel(ctx)
	defer closeStreams()
	for _, client := range s.connections {
		client.Watch(streamCtx, s.formatScratchPrefix())
	}
	return s.measureClosedLoop(ctx, s.ClientCount, func(ctx context.Context, client *clientv3.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		key := s.keyspace.FormatKey(s.drawSkewedKey().First)
		if response := <-client.Watch(ctx, key, clientv3.WithCreatedNotify()); !response.Created || response.Canceled {
			return errors.Join(fmt.Errorf("the watch of key %q was not created", key), response.Err())
		}
		return nil
	})
}
