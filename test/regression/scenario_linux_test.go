package regression

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	budgetBytes = verifytest.BudgetBytes
	// These flags override the testbed's short timeouts and small limits.
	noEvictionFlag   = "--watch-stall-timeout=10m"
	noLagTimeoutFlag = "--watch-lag-timeout=10m"
	longLogFlag      = "--log-retention-limit=4GiB"
)

// scenario is a recorded cluster, with helpers that fail the test on an error.
type scenario struct {
	*verifytest.Cluster
	*verify.Session
	t *testing.T
}

// startScenario also marks the test as parallel.
func startScenario(t *testing.T, memberCount int, arguments ...string) *scenario {
	t.Helper()
	t.Parallel()
	return newScenario(t, testbed.Options{MemberCount: memberCount, Arguments: arguments})
}

func startInterceptedScenario(t *testing.T, memberCount int) (*scenario, *diskInterceptor) {
	t.Helper()
	t.Parallel()
	interceptor := startDiskInterceptor(t)
	return newScenario(t, testbed.Options{Command: interceptor.command, MemberCount: memberCount}), interceptor
}

func newScenario(t *testing.T, options testbed.Options) *scenario {
	t.Helper()
	cluster := verifytest.StartCluster(t, options)
	return &scenario{Cluster: cluster, Session: cluster.Session, t: t}
}

func (s *scenario) newContext() context.Context { return verifytest.NewContext(s.t) }

func (s *scenario) getClient(member *localcluster.Member) *record.Client {
	return s.GetClient(member.ClientURL)
}

func (s *scenario) getClients(members ...*localcluster.Member) (clients []*record.Client) {
	for _, member := range members {
		clients = append(clients, s.getClient(member))
	}
	return clients
}

// getMembersLeaderFirst returns all members, starting with the leader.
func (s *scenario) getMembersLeaderFirst() []*localcluster.Member {
	s.t.Helper()
	leader, err := s.FindLeader(s.newContext())
	require.NoError(s.t, err)
	members := s.GetMembers()
	index := slices.Index(members, leader)
	members[0], members[index] = members[index], members[0]
	return members
}

// waitUntil polls isDone.
func (s *scenario) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	for ctx := s.newContext(); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.NoError(s.t, ctx.Err(), "wait until %s", description)
	}
}

// restartMembers kills and starts the members, and waits until all members serve.
func (s *scenario) restartMembers(members ...*localcluster.Member) {
	s.t.Helper()
	require.NoError(s.t, s.KillMembers(members...))
	require.NoError(s.t, s.StartMembers(members...))
	require.NoError(s.t, s.WaitUntilReady(s.newContext()))
}

// retryWrite repeats the actions, with new values, until the member acknowledges them.
func (s *scenario) retryWrite(member *localcluster.Member, actions ...history.Action) (revision int64, err error) {
	err = s.RetryCall(s.t.Context(), s.getClients(member), func(ctx context.Context, client *record.Client) *history.Error {
		write := client.WriteActions(ctx, actions...)
		revision = write.HeaderRevision
		return write.Error
	})
	return revision, err
}

func (s *scenario) writeActions(member *localcluster.Member, actions ...history.Action) (revision int64) {
	s.t.Helper()
	revision, err := s.retryWrite(member, actions...)
	require.NoError(s.t, err)
	return revision
}

func (s *scenario) putKey(member *localcluster.Member, name string) (revision int64) {
	s.t.Helper()
	return s.writeActions(member, record.NewPut(s.GetKey("%s", name), 100))
}

// bulkLoad is writeCount puts that cycle through keyCount keys under "bulk/".
type bulkLoad struct{ writeCount, keyCount, valueSizeBytes int }

func (s *scenario) writeBulk(member *localcluster.Member, load bulkLoad) {
	s.t.Helper()
	group, ctx := errgroup.WithContext(s.t.Context())
	group.SetLimit(min(64, max(4, (2<<20)/load.valueSizeBytes)))
	for i := 0; i < load.writeCount && ctx.Err() == nil; i++ {
		group.Go(func() error {
			_, err := s.retryWrite(member, record.NewPut(s.GetKey("bulk/%06d", i%load.keyCount), load.valueSizeBytes))
			return err
		})
	}
	require.NoError(s.t, group.Wait())
}

// startLoops repeats runStep on goroutineCount goroutines. The returned function
// cancels the steps' context and waits for them.
func (s *scenario) startLoops(goroutineCount int, runStep func(ctx context.Context, goroutineIndex int)) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var goroutines sync.WaitGroup
	for index := range goroutineCount {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				runStep(ctx, index)
			}
		})
	}
	stop = func() {
		cancel()
		goroutines.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// startPuts writes new keys through the member, with interval between two puts.
func (s *scenario) startPuts(member *localcluster.Member, valueSizeBytes int, interval time.Duration) (acknowledgedCount *atomic.Int64, stop func()) {
	acknowledgedCount = new(atomic.Int64)
	return acknowledgedCount, s.startLoops(1, func(ctx context.Context, _ int) {
		if s.getClient(member).WriteActions(ctx, record.NewPut(s.GetKey("puts/%06d", acknowledgedCount.Load()), valueSizeBytes)).Error == nil {
			acknowledgedCount.Add(1)
		}
		time.Sleep(interval)
	})
}

// compactRevision returns when the member has removed the data physically.
func (s *scenario) compactRevision(member *localcluster.Member, revision int64) {
	s.t.Helper()
	require.NoError(s.t, s.Observer.WaitForRevision(s.newContext(), revision))
	require.NoError(s.t, s.RetryCall(s.t.Context(), s.getClients(member), func(ctx context.Context, client *record.Client) *history.Error {
		if err := client.CompactRevision(ctx, revision, true).Error; !err.IsCompacted() {
			return err
		}
		return nil
	}))
}

func (s *scenario) readRange(member *localcluster.Member, request history.ReadRequest) history.Read {
	s.t.Helper()
	var read history.Read
	require.NoError(s.t, s.RetryCall(s.t.Context(), s.getClients(member), func(ctx context.Context, client *record.Client) *history.Error {
		if read = client.ReadRange(ctx, request); !read.Error.IsCompacted() {
			return read.Error
		}
		return nil
	}))
	return read
}

func (s *scenario) getKeyRange(name string) history.KeyRange {
	return history.KeyRange{Start: s.GetKey("%s", name)}
}

// openWatches returns a stream on a connection of its own, after its first
// created response. The stream is stalled until the test receives from it.
func (s *scenario) openWatches(member *localcluster.Member, watches ...history.Watch) *record.WatchStream {
	s.t.Helper()
	client := s.OpenClient(member.ClientURL)
	s.t.Cleanup(client.Close)
	stream := client.OpenWatchStream(s.t.Context(), watches...)
	response, _ := stream.ReceiveResponse()
	require.True(s.t, response.IsCreated && !response.IsCanceled, "first response: %+v", response)
	return stream
}

// receiveUntil receives until each watch has ended or reached revision, and closes the stream.
func (s *scenario) receiveUntil(stream *record.WatchStream, revision int64) history.WatchStream {
	s.t.Helper()
	ctx := s.newContext()
	defer s.startLoops(1, func(context.Context, int) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			stream.Cancel()
		}
		stream.RequestProgress()
	})()
	for isOpen := true; isOpen && !stream.HasReached(revision); {
		_, isOpen = stream.ReceiveResponse()
	}
	closed := stream.Close()
	require.NoError(s.t, ctx.Err(), "the watches did not reach revision %d", revision)
	return closed
}

// getEvents returns one watch's events, and its cancellation if it has one.
func getEvents(stream history.WatchStream, watchID int64) (events []history.Event, cancellation history.WatchResponse) {
	for _, response := range stream.Responses {
		if response.WatchID == watchID {
			if events = append(events, response.Events...); response.IsCanceled {
				cancellation = response
			}
		}
	}
	return events, cancellation
}

// readMetric retries, because a loaded member may answer late.
func (s *scenario) readMetric(member *localcluster.Member, name string) (value float64) {
	s.t.Helper()
	s.waitUntil(member.Name+" reports "+name, func() bool {
		var err error
		value, err = testbed.ReadMetric(member, name)
		return err == nil
	})
	return value
}

// writePastRetention writes new keys through the members that run, until their
// logs no longer hold what a member that has just stopped needs.
func (s *scenario) writePastRetention(members ...*localcluster.Member) {
	s.t.Helper()
	const writtenMetric, sizeMetric = "levee_log_written_bytes_total", "levee_log_size_bytes"
	// The margin covers what was in flight to the stopped member.
	const marginBytes = 8 << 20
	// These writes compress to 25 MiB of log: over the testbed's retention limit of 16 MiB plus four segments.
	// Segments are deleted in the background, so the test then waits without writing.
	const maxWriteCount = 192
	for _, member := range members {
		initialBytes := s.readMetric(member, writtenMetric)
		hasDeleted := func() bool {
			return s.readMetric(member, sizeMetric)+marginBytes < s.readMetric(member, writtenMetric)-initialBytes
		}
		for writeCount := 0; writeCount < maxWriteCount && !hasDeleted(); writeCount++ {
			s.writeActions(member, record.NewPut(s.GetKey("retention/%d", s.GetNewestRevision()), 256<<10))
		}
		s.waitUntil(member.Name+" deletes log segments", hasDeleted)
	}
}
