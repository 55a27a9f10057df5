package regression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
)

// https://github.com/etcd-io/etcd/issues/13766: a member had other data and revisions after a SIGKILL.
func TestMembersStayIdenticalAfterKills(t *testing.T) {
	t.Parallel()
	// The four clusters have 100 kills in all.
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := startScenario(t, 3, noEvictionFlag, noLagTimeoutFlag)
			members, firstRevision := s.GetMembers(), s.Observer.GetRevision()+1
			stopWrites := s.startLoops(6, func(ctx context.Context, index int) {
				key := s.GetKey("%d", rand.IntN(200))
				transaction := []history.Transaction{
					{Then: []history.Action{record.NewPut(key, 500)}},
					{Then: []history.Action{record.NewDelete(key)}},
					{Conditions: []history.Condition{{Key: key}}, Then: []history.Action{record.NewPut(key, 500), record.NewPut(key+"/created", 0)}, Else: []history.Action{record.NewGet(key)}},
				}[rand.IntN(3)]
				if s.getClient(members[index%len(members)]).WriteTransaction(ctx, transaction).Error != nil {
					time.Sleep(20 * time.Millisecond)
				}
			})
			random := rand.New(rand.NewPCG(seed, 0))
			for range 25 {
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				member := members[random.IntN(len(members))]
				require.NoError(t, s.KillMembers(member))
				if seed%2 == 1 {
					require.NoError(t, testbed.ClearWitness(member))
				}
				s.restartMembers(member)
			}
			stopWrites()
			lastRevision := s.putKey(members[0], "last")
			for _, member := range members {
				stream := s.openWatches(member, history.Watch{Keys: s.GetPrefixRange(""), StartRevision: firstRevision, ReturnsPrevious: true})
				events, _ := getEvents(s.receiveUntil(stream, lastRevision), 1)
				require.GreaterOrEqual(t, int64(len(events)), lastRevision-firstRevision+1)
			}
			s.RequirePromises()
		})
	}
}

// https://github.com/etcd-io/etcd/issues/17780: the revision decreased after a crash during a compaction.
func TestRevisionSurvivesCrashDuringCompaction(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("members=%d", memberCount), func(t *testing.T) {
			s, interceptor := startInterceptedScenario(t, memberCount)
			// Each step moves the crash one disk call later, until the compaction completes first.
			callIndex := int64(1)
			for ; !crashDuringCompaction(s, interceptor, callIndex); callIndex++ {
				require.Less(t, callIndex, int64(100), "the compaction never completes")
			}
			require.Greater(t, callIndex, int64(1), "no crash interrupted a compaction")
			s.RequirePromises()
		})
	}
}

// crashDuringCompaction kills all members before one member's disk call number
// callIndex, or after the physical compaction if it needs fewer calls.
func crashDuringCompaction(s *scenario, interceptor *diskInterceptor, callIndex int64) (isAcknowledged bool) {
	members := s.getMembersLeaderFirst()
	member := members[len(members)-1]
	var revision int64
	for _, name := range []string{"a", "b", "c"} {
		s.putKey(member, name)
	}
	for _, name := range []string{"a", "b", "c"} {
		revision = s.writeActions(member, record.NewDelete(s.GetKey("%s", name)))
	}
	require.NoError(s.t, s.Observer.WaitForRevision(s.newContext(), revision))

	compactContext, reachCrashPoint := context.WithCancel(s.newContext())
	defer reachCrashPoint()
	killContext, confirmKill := context.WithCancel(s.t.Context())
	defer confirmKill()
	var callCount atomic.Int64
	processID := member.GetProcessID()
	interceptor.setHook(func(callerID int) {
		if callerID == processID && callCount.Add(1) >= callIndex {
			reachCrashPoint()
			<-killContext.Done()
		}
	})
	isAcknowledged = s.getClient(member).CompactRevision(compactContext, revision, true).Error == nil
	require.NoError(s.t, s.KillMembers(members...))
	interceptor.setHook(nil)
	s.restartMembers(members...)

	for _, member := range members {
		current := s.readRange(member, history.ReadRequest{Keys: s.getKeyRange("a")})
		require.Equal(s.t, revision, current.GetHeaderRevision(), "crash before disk call %d", callIndex)
		if old := s.readRange(member, history.ReadRequest{Keys: s.getKeyRange("c"), Revision: revision - 1}); isAcknowledged {
			require.True(s.t, old.Error.IsCompacted())
		}
	}
	// A put that timed out and was repeated may take more than one revision, so this checks the first.
	s.putKey(member, fmt.Sprint("after/", callIndex))
	require.Equal(s.t, revision+1, s.readRange(member, history.ReadRequest{Keys: s.getKeyRange(fmt.Sprint("after/", callIndex))}).KeyValues[0].CreateRevision)
	return isAcknowledged
}
