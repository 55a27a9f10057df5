package divergence

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
)

const fakeHashDuration = 20 * time.Second

// migratedMember describes a member whose contents are uncompared. The first member leads.
type migratedMember struct {
	isStopped, isCopy, isStale bool
	extraHashDuration          time.Duration
	// firstError is the result of the first hash.
	firstError error
	// comparisonInterval is zero, or else the contents are not uncompared, and isCopy applies until they are confirmed.
	comparisonInterval time.Duration
}

type fakeContents struct {
	migratedMember
	isUncompared atomic.Bool
	hashCount    atomic.Int64
	comparedTime atomic.Pointer[time.Time]
}

func (s *fakeContents) GetComparisonState() (datadir.ComparisonState, error) {
	isUncompared := s.isUncompared.Load()
	if comparedTime := s.comparedTime.Load(); comparedTime != nil {
		return datadir.ComparisonState{ComparedTime: *comparedTime}, nil
	} else if s.comparisonInterval > 0 {
		return datadir.ComparisonState{IsCopy: s.isCopy}, nil
	}
	return datadir.ComparisonState{IsUncompared: isUncompared, IsCopy: isUncompared && s.isCopy}, nil
}

func (s *fakeContents) MarkCompared(datadir.Generation) error {
	s.isUncompared.Store(false)
	s.comparedTime.Store(new(time.Now()))
	return nil
}

func (*fakeContents) GetRevisions() (current, compacted mvcc.Revision) {
	return mvcc.Revision(time.Now().Unix()), -1
}

func (s *fakeContents) ComputeHistoryHash(ctx context.Context, _, revision mvcc.Revision) (uint32, error) {
	if s.hashCount.Add(1) == 1 && s.firstError != nil {
		return 0, s.firstError
	}
	if s.isStale {
		revision = -revision
	}
	return uint32(revision), wait.SleepFor(ctx, fakeHashDuration+s.extraHashDuration)
}

// comparisonOutcome lists members by their indexes.
type comparisonOutcome struct {
	confirmed, diverged []int
	wasDisputed         bool
	// snapshotDelay is the time until the leader may first send a snapshot, rounded to 10 s.
	snapshotDelay   time.Duration
	leaderHashCount int64
}

func simulateComparison(t *testing.T, members []migratedMember, duration time.Duration) (outcome comparisonOutcome) {
	cluster := &fakeCluster{}
	for index := range members {
		cluster.members = append(cluster.members, consensus.Member{ID: consensus.NodeID(index + 1)})
	}
	ctx, cancel := context.WithCancel(t.Context())
	checkers, storages, results := make([]*Checker, len(members)), make([]fakeStorage, len(members)), make([]error, len(members))
	var running sync.WaitGroup
	for index, member := range members {
		checkers[index], storages[index].migratedMember = NewChecker(slog.New(slog.DiscardHandler), nil), member
		storages[index].isUncompared.Store(true)
		require.NoError(t, checkers[index].LoadState(&storages[index]))
		checkers[index].SchedulePeriodicComparisons(member.comparisonInterval, func() bool { return true })
		if checkers[index].RecordHash(1, 1); !member.isStopped {
			running.Go(func() {
				results[index] = checkers[index].CompareHashes(ctx, fakeNode{cluster, cluster.members[index].ID})
			})
		}
	}
	hasSent := false
	for elapsed := time.Duration(0); elapsed < duration; elapsed += reportInterval {
		if !hasSent {
			outcome.snapshotDelay = elapsed.Round(10 * time.Second)
			hasSent = checkers[0].CheckSendable() == nil
		}
		outcome.wasDisputed = outcome.wasDisputed || checkers[0].CheckServable() != nil
		time.Sleep(reportInterval)
	}
	cancel()
	running.Wait()
	for index, result := range results {
		if errors.Is(result, ErrDiverged) {
			outcome.diverged = append(outcome.diverged, index)
		}
		if !storages[index].isUncompared.Load() {
			outcome.confirmed = append(outcome.confirmed, index)
		}
	}
	outcome.leaderHashCount = storages[0].hashCount.Load()
	return outcome
}

func TestMigratedContentsAreComparedOnce(t *testing.T) {
	stale, stopped, copied := migratedMember{isStale: true}, migratedMember{isStopped: true}, migratedMember{isCopy: true}
	for name, test := range map[string]struct {
		members  []migratedMember
		expected comparisonOutcome
	}{
		"equal":          {[]migratedMember{{}, {}, {}}, comparisonOutcome{confirmed: []int{0, 1, 2}, snapshotDelay: fakeHashDuration}},
		"stale follower": {[]migratedMember{{}, stale, {}}, comparisonOutcome{confirmed: []int{0, 2}, diverged: []int{1}, snapshotDelay: fakeHashDuration}},
		"a slow voter decides": {
			[]migratedMember{{}, stale, {extraHashDuration: fakeHashDuration}},
			comparisonOutcome{confirmed: []int{0, 2}, diverged: []int{1}, snapshotDelay: 2 * fakeHashDuration},
		},
		"no majority can hash":     {[]migratedMember{{}, stopped, copied}, comparisonOutcome{}},
		"unanimous copies":         {[]migratedMember{{}, copied, copied}, comparisonOutcome{confirmed: []int{0, 1, 2}, snapshotDelay: fakeHashDuration}},
		"tie with a stopped voter": {[]migratedMember{{}, stale, stopped}, comparisonOutcome{wasDisputed: true, snapshotDelay: time.Minute}},
		"a copy adds no vote":      {[]migratedMember{stale, {isStale: true, isCopy: true}, {}}, comparisonOutcome{wasDisputed: true, snapshotDelay: time.Minute}},
		"a hash that never ends": {
			[]migratedMember{{}, {extraHashDuration: time.Hour}, stopped}, comparisonOutcome{snapshotDelay: maxSnapshotDelay},
		},
		"a failed hash is repeated": {
			[]migratedMember{{}, {firstError: errors.New("read error")}, stopped}, comparisonOutcome{confirmed: []int{0, 1}, snapshotDelay: roundTimeout + fakeHashDuration},
		},
		"a compacted range is replaced": {
			[]migratedMember{{}, {}, {isStale: true, firstError: mvcc.ErrCompacted}},
			comparisonOutcome{confirmed: []int{0, 1}, diverged: []int{2}, snapshotDelay: fakeHashDuration, leaderHashCount: 2},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.expected.leaderHashCount = max(test.expected.leaderHashCount, 1)
			// A dispute delays the snapshot for the whole simulation.
			duration := test.expected.snapshotDelay
			if !test.expected.wasDisputed {
				duration += time.Minute
			}
			require.Equal(t, test.expected, simulateComparison(t, test.members, duration), name)
		})
	}
}

func TestContentsAreComparedPeriodically(t *testing.T) {
	const interval = 6 * time.Minute
	stale, stopped := migratedMember{isStale: true}, migratedMember{isStopped: true}
	for name, test := range map[string]struct {
		members  []migratedMember
		expected comparisonOutcome
	}{
		"equal":          {[]migratedMember{{}, {}, {}}, comparisonOutcome{confirmed: []int{0, 1, 2}, leaderHashCount: 2}},
		"a sole member":  {[]migratedMember{{}}, comparisonOutcome{}},
		"stale follower": {[]migratedMember{{}, stale, {}}, comparisonOutcome{confirmed: []int{0, 2}, diverged: []int{1}, leaderHashCount: 2}},
		"the stale follower finishes last": {
			[]migratedMember{{}, {}, {isStale: true, extraHashDuration: time.Minute}}, comparisonOutcome{confirmed: []int{0, 1}, diverged: []int{2}, leaderHashCount: 2},
		},
		"a tie suspends no member": {[]migratedMember{{}, stale, stopped}, comparisonOutcome{leaderHashCount: 7}},
		"a copy adds no vote":      {[]migratedMember{stale, {isStale: true, isCopy: true}, {}}, comparisonOutcome{leaderHashCount: 7}},
		"a compacted range is tried again": {
			[]migratedMember{{}, {firstError: mvcc.ErrCompacted}, stopped}, comparisonOutcome{confirmed: []int{0, 1}, leaderHashCount: 3},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			for index := range test.members {
				test.members[index].comparisonInterval = interval
			}
			require.Equal(t, test.expected, simulateComparison(t, test.members, 10*time.Minute), name)
		})
	}
}
