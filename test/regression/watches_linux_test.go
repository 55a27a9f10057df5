package regression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

// https://github.com/etcd-io/etcd/issues/22264: a watcher far behind blocked writes.
func TestWatchCatchUpDoesNotBlockWrites(t *testing.T) {
	s := startScenario(t, 1, noEvictionFlag, noLagTimeoutFlag)
	member, firstRevision := s.GetMembers()[0], s.Observer.GetRevision()+1
	backlog := bulkLoad{writeCount: 100_000, keyCount: 1000, valueSizeBytes: 500}
	s.writeBulk(member, backlog)
	require.NoError(t, s.Observer.WaitForRevision(s.newContext(), s.GetNewestRevision()))
	before, err := member.GetUsage()
	require.NoError(t, err)

	// Puts complete at every stage of the catch-up, while it waits for the client.
	stream := s.openWatches(member, history.Watch{Keys: s.GetPrefixRange(""), StartRevision: firstRevision})
	putCount, stopPuts := s.startPuts(member, 100, time.Millisecond)
	for offset := 0; offset < backlog.writeCount; offset += backlog.writeCount / 10 {
		for !stream.HasReached(firstRevision + int64(offset)) {
			_, isOpen := stream.ReceiveResponse()
			require.True(t, isOpen)
		}
		expectedCount := putCount.Load() + 20
		s.waitUntil("puts complete during the catch-up", func() bool { return putCount.Load() >= expectedCount })
	}
	stopPuts()
	lastRevision := s.putKey(member, "last")
	events, _ := getEvents(s.receiveUntil(stream, lastRevision), 1)
	require.GreaterOrEqual(t, int64(len(events)), lastRevision-firstRevision+1)

	after, err := member.GetUsage()
	require.NoError(t, err)
	require.Less(t, after.DiskReadBytes-before.DiskReadBytes, int64(10*backlog.writeCount*backlog.valueSizeBytes), "disk reads must be linear in the backlog")
	s.RequirePromises()
}

// https://github.com/etcd-io/etcd/issues/17529: a watcher on a congested stream skipped revisions.
func TestCompactionWhileStreamIsBlocked(t *testing.T) {
	t.Parallel()
	for name, isEvicted := range map[string]bool{"compacted": false, "evicted": true} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 3)
			member := s.GetMembers()[0]
			watches := slices.Repeat([]history.Watch{{Keys: s.GetPrefixRange(""), StartRevision: s.Observer.GetRevision() + 1}}, 800)
			if isEvicted {
				watches = watches[:1]
			}
			stream := s.openWatches(member, watches...)
			for !stream.HasReached(0) {
				_, isOpen := stream.ReceiveResponse()
				require.True(t, isOpen)
			}
			// This is more than the member's cache of events holds.
			s.writeBulk(member, bulkLoad{writeCount: 2000, keyCount: 10, valueSizeBytes: 8 << 10})
			s.waitUntil("the stream is stalled", func() bool { return s.readMetric(member, "levee_watch_stalls_total") > 0 })
			s.compactRevision(member, s.GetNewestRevision())
			s.receiveUntil(stream, s.putKey(member, "last"))
			if counts := s.RequirePromises(); isEvicted {
				require.EqualValues(t, 1, counts[check.Evictions])
			} else {
				require.EqualValues(t, len(watches), counts[check.CompactedWatches])
			}
		})
	}
}

// https://github.com/etcd-io/etcd/issues/15220: a progress notification overtook events.
func TestProgressIsOrderedWithEvents(t *testing.T) {
	s := startScenario(t, 3, noEvictionFlag, noLagTimeoutFlag)
	members, firstRevision := s.GetMembers(), s.Observer.GetRevision()+1
	s.writeBulk(members[0], bulkLoad{writeCount: 10_000, keyCount: 100, valueSizeBytes: 100})
	stopWrites := s.startLoops(8, func(ctx context.Context, index int) {
		s.getClient(members[index%len(members)]).WriteActions(ctx, record.NewPut(s.GetKey("%d", index), 100))
	})
	watches := []history.Watch{{Keys: s.GetPrefixRange(""), StartRevision: firstRevision}}
	var events []history.Event
	random, ctx := rand.New(rand.NewPCG(1, 0)), s.newContext()
	for connectionCount, progressCount := 0, 0; connectionCount < 30 || progressCount < 100; connectionCount++ {
		require.NoError(t, ctx.Err(), "%d progress notifications arrived", progressCount)
		streamContext, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(200))*time.Millisecond)
		stream := s.getClient(members[random.IntN(len(members))]).OpenWatchStream(streamContext, watches...)
		stopRequests := s.startLoops(1, func(context.Context, int) {
			stream.RequestProgress()
			time.Sleep(time.Millisecond)
		})
		for response, isOpen := stream.ReceiveResponse(); isOpen; response, isOpen = stream.ReceiveResponse() {
			if events = append(events, response.Events...); response.IsProgress() {
				progressCount++
			}
		}
		cancel()
		stopRequests()
		watches = stream.GetResumedWatches()
	}
	stopWrites()
	lastRevision := s.putKey(members[0], "last")
	remainingEvents, _ := getEvents(s.receiveUntil(s.openWatches(members[0], watches...), lastRevision), 1)
	events = append(events, remainingEvents...)
	require.GreaterOrEqual(t, int64(len(events)), lastRevision-firstRevision+1)
	for i, event := range events {
		require.Equal(t, firstRevision+int64(i), event.KeyValue.ModRevision)
	}
	s.RequirePromises()
}

// https://github.com/etcd-io/etcd/issues/18089: a watch from the compaction revision omitted its deletion.
func TestWatchFromCompactedDeletion(t *testing.T) {
	s := startScenario(t, 3)
	members := s.GetMembers()
	s.putKey(members[0], "a")
	deleteRevision := s.writeActions(members[0], record.NewDelete(s.GetKey("a")))
	putRevision := s.putKey(members[0], "b")
	s.compactRevision(members[0], deleteRevision)
	for range 2 {
		for _, member := range members {
			s.readRange(member, history.ReadRequest{Keys: s.getKeyRange("b")}) // Waits until the member has applied the compaction.
			stream := s.receiveUntil(s.openWatches(member,
				history.Watch{Keys: s.GetPrefixRange(""), StartRevision: deleteRevision},
				history.Watch{Keys: s.GetPrefixRange(""), StartRevision: deleteRevision - 1}), putRevision)
			events, _ := getEvents(stream, 1)
			require.Len(t, events, 2)
			require.True(t, events[0].IsDelete)
			events, cancellation := getEvents(stream, 2)
			require.Empty(t, events)
			require.Equal(t, deleteRevision, cancellation.CompactRevision)
		}
		s.restartMembers(members...)
	}
	s.RequirePromises()
}

// https://github.com/etcd-io/etcd/issues/10681: an event lacked prev_kv after a compaction.
func TestPreviousValueSurvivesCompaction(t *testing.T) {
	t.Parallel()
	for _, isDelete := range []bool{false, true} {
		for _, filler := range []bulkLoad{{writeCount: 10_000, keyCount: 1, valueSizeBytes: 2 << 10}, {writeCount: 200, keyCount: 1, valueSizeBytes: 100 << 10}} {
			t.Run(fmt.Sprintf("delete=%t,filler=%dB", isDelete, filler.valueSizeBytes), func(t *testing.T) {
				s := startScenario(t, 3, noEvictionFlag, noLagTimeoutFlag)
				member, change := s.GetMembers()[0], record.NewPut(s.GetKey("key"), 100)
				if isDelete {
					change = record.NewDelete(s.GetKey("key"))
				}
				previousRevision := s.putKey(member, "key")
				watch := history.Watch{Keys: s.getKeyRange("key"), StartRevision: previousRevision + 1, ReturnsPrevious: true}
				// The second watch fills the stream, so the first one's event stays in the member.
				stalled := s.openWatches(member, watch, history.Watch{Keys: s.GetPrefixRange("bulk/"), StartRevision: watch.StartRevision})
				s.writeBulk(member, filler)
				watch.StartRevision = s.writeActions(member, change)
				s.compactRevision(member, watch.StartRevision)

				streams := []history.WatchStream{s.receiveUntil(s.openWatches(member, watch), watch.StartRevision), s.receiveUntil(stalled, watch.StartRevision)}
				for _, stream := range streams {
					if events, cancellation := getEvents(stream, 1); !cancellation.IsCanceled {
						require.Len(t, events, 1, "the stream ended with: %v", stream.Error)
						require.Equal(t, previousRevision, events[0].Previous.ModRevision)
					}
				}
				s.RequirePromises()
			})
		}
	}
}

// https://github.com/etcd-io/etcd/issues/8411: watchers missed the changes that arrived in a snapshot.
func TestWatchAcrossSnapshotInstallation(t *testing.T) {
	t.Parallel()
	for name, isCompacted := range map[string]bool{"history retained": false, "history compacted": true} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 3, noEvictionFlag, noLagTimeoutFlag)
			members := s.getMembersLeaderFirst()
			leader, follower := members[0], members[2]
			firstRevision := s.putKey(follower, "first") + 1
			futureRevision := firstRevision + 20
			watches := []history.Watch{{Keys: s.GetPrefixRange("")}, {Keys: s.GetPrefixRange(""), StartRevision: futureRevision}}
			streams := []*record.WatchStream{s.openWatches(follower, watches[0]), s.openWatches(follower, watches[1])}

			s.Network.Isolate(follower.Index)
			s.writePastRetention(members[:2]...)
			require.Greater(t, s.GetNewestRevision(), futureRevision)
			if isCompacted {
				s.compactRevision(leader, s.GetNewestRevision())
			}
			lastRevision := s.putKey(leader, "last")
			s.Network.ResetConnections()
			s.Network.Heal()

			for i, startRevision := range []int64{firstRevision, futureRevision} {
				events, cancellation := getEvents(s.receiveUntil(streams[i], lastRevision), 1)
				if isCompacted {
					require.Positive(t, cancellation.CompactRevision)
				} else {
					require.Len(t, events, int(lastRevision-startRevision+1))
				}
			}
			s.RequirePromises()
			require.Positive(t, s.readMetric(follower, installedSnapshotsMetric))
		})
	}
}
