// Package writes measures sustained compare-and-swap writes and their cost for each member, with compaction running.
package writes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// maxValueSizeBytes keeps a request within one HTTP/2 frame.
	maxValueSizeBytes = 15_000
	// stageTimeout limits the load, the wait for the last responses, and the verification.
	stageTimeout = 10 * time.Minute
)

// Options configures Run.
type Options struct {
	// Cluster is started unless Endpoints names a running cluster, which Certificate then authenticates with.
	Cluster     localcluster.Options
	Endpoints   []string
	Certificate localcluster.Certificate
	Seed        uint64

	// The heartbeat keys are written in turn, and get HeartbeatFraction of the writes.
	HeartbeatKeyCount, HeartbeatSizeBytes int
	HeartbeatFraction                     float64
	// The objects get the other writes. ZipfExponent is above 1, or 0 for uniform keys.
	ObjectCount, ObjectSizeBytes int
	ZipfExponent                 float64

	// WritesPerSecond is the offered rate. With zero, each response starts the next write.
	WritesPerSecond int
	// ConnectionCount is for each member, and MaxCallCount limits the calls in flight on each connection.
	ConnectionCount, MaxCallCount int
	// WatcherCount includes PrefixWatcherCount, which follow all heartbeats or all objects with previous values.
	WatcherCount, PrefixWatcherCount int

	WarmUp, Duration time.Duration
	// Each CompactionInterval, the history is compacted to the revision of one interval earlier.
	CompactionInterval time.Duration
	// KillsMember times the restart of the last member after a SIGKILL at the end of the writes.
	KillsMember bool
	// ProfileDirectory, if not empty, receives each member's CPU profile. The servers need --enable-pprof.
	ProfileDirectory string
	Progress         io.Writer
}

func (o *Options) validate() error {
	var violations []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			violations = append(violations, fmt.Errorf(format, arguments...))
		}
	}
	connectionCount := o.ConnectionCount * o.Cluster.MemberCount
	if len(o.Endpoints) > 0 {
		connectionCount = o.ConnectionCount * len(o.Endpoints)
	}
	require(connectionCount > 0 && o.MaxCallCount > 0, "members, connections (%d) and calls (%d) must be positive", o.ConnectionCount, o.MaxCallCount)
	require(o.HeartbeatKeyCount >= connectionCount*o.MaxCallCount && o.ObjectCount >= connectionCount,
		"heartbeat-keys (%d) must be at least the %d calls in flight, and objects (%d) at least the %d connections",
		o.HeartbeatKeyCount, connectionCount*o.MaxCallCount, o.ObjectCount, connectionCount)
	require(min(o.HeartbeatSizeBytes, o.ObjectSizeBytes) >= workload.MinValueSizeBytes && max(o.HeartbeatSizeBytes, o.ObjectSizeBytes) <= maxValueSizeBytes,
		"heartbeat-size (%d) and object-size (%d) must be between %d and %d", o.HeartbeatSizeBytes, o.ObjectSizeBytes, workload.MinValueSizeBytes, maxValueSizeBytes)
	require(o.HeartbeatFraction >= 0 && o.HeartbeatFraction <= 1, "heartbeat-fraction (%g) must be between 0 and 1", o.HeartbeatFraction)
	require(o.ZipfExponent == 0 || o.ZipfExponent > 1, "zipf-exponent (%g) must be 0 or above 1", o.ZipfExponent)
	require(o.WritesPerSecond >= 0 && o.WarmUp >= 0 && o.Duration > 0 && o.CompactionInterval > 0,
		"write-rate (%d) and warm-up (%s) must not be negative, and duration (%s) and compaction-interval (%s) must be positive",
		o.WritesPerSecond, o.WarmUp, o.Duration, o.CompactionInterval)
	require(o.PrefixWatcherCount >= 0 && o.PrefixWatcherCount <= o.WatcherCount, "prefix-watchers (%d) must be between 0 and watchers (%d)", o.PrefixWatcherCount, o.WatcherCount)
	require(!o.KillsMember || len(o.Endpoints) == 0 && o.WatcherCount == 0, "kill excludes endpoints and watchers")
	return errors.Join(violations...)
}

// run is the state of one call of Run.
type run struct {
	*Options
	// cluster is nil with Options.Endpoints.
	cluster *localcluster.Cluster
	config  clients.Config
	client  *clientv3.Client
	keys    *keyTable
	report  Report
}

// Run returns an error if a connection fails or an answer is wrong. It only counts the writes that a member refuses.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{Options: &options, config: clients.Config{Endpoints: options.Endpoints, Certificate: options.Certificate}, keys: newKeyTable(&options)}
	loadContext, cancelLoad := context.WithTimeout(ctx, stageTimeout)
	defer cancelLoad()
	if len(options.Endpoints) == 0 {
		if r.cluster, err = localcluster.Start(loadContext, options.Cluster); err != nil {
			return nil, err
		}
		defer func() {
			for _, member := range r.cluster.GetMembers() {
				err = errors.Join(err, member.GetExitError())
			}
			err = errors.Join(err, r.cluster.Close())
		}()
		r.config.Endpoints, r.config.Certificate = r.cluster.GetEndpoints(), r.cluster.GetCertificate()
	}
	if r.client, err = r.config.DialAllMembers(); err != nil {
		return nil, err
	}
	defer func() { _ = r.client.Close() }() // The error is only the cancellation.
	r.logProgress("loading %d keys with seed %d", len(r.keys.states), options.Seed)
	if err := r.keys.loadKeys(loadContext, r.client); err != nil {
		return nil, fmt.Errorf("load the keys: %w", err)
	}
	watchers, err := startWatchers(ctx, r.Options, r.config, r.keys)
	defer watchers.close()
	if err != nil {
		return nil, fmt.Errorf("start the watchers: %w", err)
	}
	if err := r.measureWrites(ctx); err != nil {
		return nil, err
	}
	return &r.report, r.verifyState(ctx, watchers)
}

func (r *run) logProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(r.Progress, format+"\n", arguments...) // A closed progress output must not end the run.
}

func (r *run) measureWrites(ctx context.Context) error {
	startTime := time.Now().Add(r.WarmUp)
	interval := timeInterval{startTime, startTime.Add(r.Duration)}
	ctx, cancel := context.WithDeadline(ctx, interval.end.Add(stageTimeout))
	defer cancel()
	r.logProgress("writing for %s, after a warm-up of %s", r.Duration, r.WarmUp)
	group, ctx := errgroup.WithContext(ctx)
	writers := newWriters(r.Options, r.keys, len(r.config.Endpoints)*r.ConnectionCount, interval)
	for index, w := range writers {
		group.Go(func() error {
			return w.sendWrites(ctx, r.config.Endpoints[index%len(r.config.Endpoints)], r.config.Certificate)
		})
	}
	group.Go(func() error { return r.compactUntil(ctx, interval.end) })
	var costs []counters
	group.Go(func() (err error) {
		costs, err = r.measureMembers(ctx, interval)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.summarizeWriters(writers, costs)
	return nil
}

func (r *run) summarizeWriters(writers []*writer, costs []counters) {
	latencies := clients.NewLatencyHistogram()
	r.report.ErrorCounts = map[string]int{}
	for _, w := range writers {
		latencies.Merge(w.latencies)
		for message, count := range w.errorCounts {
			r.report.ErrorCounts[message] += count
		}
	}
	r.report.Latency, r.report.WritesPerSecond = storm.SummarizeLatency(latencies), float64(latencies.TotalCount())/r.Duration.Seconds()
	for _, cost := range costs {
		r.report.Members = append(r.report.Members, cost.divideByWrites(latencies.TotalCount(), r.Duration))
	}
}

func (r *run) compactUntil(ctx context.Context, endTime time.Time) error {
	for time.Until(endTime) > r.CompactionInterval {
		revision := r.keys.latestRevision.Load()
		if err := wait.SleepFor(ctx, r.CompactionInterval); err != nil {
			return err
		}
		if _, err := r.client.Compact(ctx, revision); err != nil {
			return fmt.Errorf("compact revision %d: %w", revision, err)
		}
		r.report.CompactionCount++
	}
	return nil
}

// verifyState compares each member's keys, and each watcher's events, with the responses.
func (r *run) verifyState(ctx context.Context, watchers *watcherGroup) error {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	if r.KillsMember {
		member := r.cluster.GetMembers()[r.Cluster.MemberCount-1]
		if err := member.Kill(); err != nil {
			return err
		}
		startTime := time.Now()
		if err := errors.Join(member.Start(), member.WaitUntilReady(ctx)); err != nil {
			return err
		}
		r.report.RestartSeconds = time.Since(startTime).Seconds()
	}
	r.logProgress("verifying the keys and the watchers")
	for index, endpoint := range r.config.Endpoints {
		client, err := r.config.DialOneMember(index)
		if err != nil {
			return err
		}
		err = r.keys.verifyKeys(ctx, client)
		if _ = client.Close(); err != nil {
			return fmt.Errorf("verify the keys of %s: %w", endpoint, err)
		}
	}
	var err error
	r.report.EventCount, err = watchers.waitForEvents(ctx)
	return err
}
