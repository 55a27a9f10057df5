package divergence

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

func TestHistoryReturnsOnlyRecordedHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	h, expected := new(history), map[uint64]mvcc.StateHash{}
	var current sample
	for step := range 10 * historyCapacity {
		if current.Index++; step == historyCapacity {
			current.Index += 100 // A snapshot was installed.
		}
		if step > 10 && random.IntN(2) == 0 {
			current.Hash = mvcc.StateHash(random.Uint64())
		}
		h.addSample(current)
		expected[current.Index] = current.Hash
		index := random.Uint64N(current.Index + 2)
		if actual := h.findSample(index); actual != (sample{}) {
			require.Equal(t, sample{index, expected[index]}, actual)
		}
	}
	oldestGuaranteed := current.Index - historyCapacity + 1
	require.Equal(t, expected[oldestGuaranteed], h.findSample(oldestGuaranteed).Hash)
	require.Zero(t, h.findSample(current.Index+1))
	require.Zero(t, h.findSample(2*historyCapacity))
}

// fakeMember applies one entry per step. The first member leads.
type fakeMember struct {
	isLearner, isStopped, isCopy bool
	// hashOffset is added to the correct hashes.
	hashOffset uint64
	// lagStepCount is the number of steps by which the member applies each entry late.
	lagStepCount uint64
}

type fakeStorage struct {
	fakeContents
	isDisputed, isCopy bool
}

func (s *fakeStorage) IsMarkedDisputed() (bool, error)   { return s.isDisputed, nil }
func (s *fakeStorage) SetDisputed(isDisputed bool) error { s.isDisputed = isDisputed; return nil }
func (s *fakeStorage) IsUnconfirmedCopy() (bool, error)  { return s.isCopy, nil }

func (s *fakeStorage) ConfirmCopy(index uint64) error {
	s.isCopy = s.isCopy && index == 0
	return nil
}

type fakeCluster struct {
	members       []consensus.Member
	mutex         sync.Mutex
	leaderHandler consensus.LeaderCallHandler
	isReplaying   atomic.Bool
}

type fakeNode struct {
	*fakeCluster
	id consensus.NodeID
}

func (n fakeNode) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, n.id, 1 }
func (n fakeNode) GetMembers() []consensus.Member                { return n.members }

func (n fakeNode) GetStatus() consensus.Status {
	return consensus.Status{HasAppliedTerm: !n.isReplaying.Load()}
}

func (n fakeNode) HandleLeaderCalls(handler consensus.LeaderCallHandler) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.id == n.members[0].ID {
		n.leaderHandler = handler
	}
}

func (n fakeNode) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.leaderHandler(ctx, request)
}

// simulateCluster returns the indexes of the members that found themselves diverged, and whether the last member sees a dispute.
func simulateCluster(t *testing.T, members []fakeMember) (divergedIndexes []int, isDisputed bool) {
	cluster := &fakeCluster{}
	for index, member := range members {
		cluster.members = append(cluster.members, consensus.Member{ID: consensus.NodeID(index + 1), IsLearner: member.isLearner})
	}
	ctx, cancel := context.WithCancel(t.Context())
	checkers, results := make([]*Checker, len(members)), make([]error, len(members))
	var running sync.WaitGroup
	for index, member := range members {
		if checkers[index] = NewChecker(slog.New(slog.DiscardHandler), nil); !member.isStopped {
			require.NoError(t, checkers[index].LoadState(&fakeStorage{isCopy: member.isCopy}))
			running.Go(func() {
				results[index] = checkers[index].CompareHashes(ctx, fakeNode{cluster, cluster.members[index].ID})
			})
		}
	}
	for step := range uint64(300) {
		for index, member := range members {
			if step > member.lagStepCount {
				appliedIndex := step - member.lagStepCount
				checkers[index].RecordHash(appliedIndex, mvcc.StateHash(1000*appliedIndex+member.hashOffset))
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	running.Wait()
	for index, result := range results {
		if errors.Is(result, ErrDiverged) {
			divergedIndexes = append(divergedIndexes, index)
		}
	}
	return divergedIndexes, checkers[len(checkers)-1].CheckSendable() != nil
}

func TestOnlyMemberThatMajorityContradictsStops(t *testing.T) {
	diverged, divergedLearner := fakeMember{hashOffset: 1}, fakeMember{hashOffset: 1, isLearner: true}
	for name, test := range map[string]struct {
		members         []fakeMember
		expectedIndexes []int
		expectsDispute  bool
	}{
		"equal members with different lags": {members: []fakeMember{{}, {lagStepCount: 7}, {lagStepCount: 150}}},
		"follower":                          {members: []fakeMember{{}, diverged, {}}, expectedIndexes: []int{1}},
		"leader":                            {members: []fakeMember{diverged, {}, {}}, expectedIndexes: []int{0}},
		"follower that always lags":         {members: []fakeMember{{}, {hashOffset: 1, lagStepCount: 150}, {}}, expectedIndexes: []int{1}},
		"two of five":                       {members: []fakeMember{diverged, diverged, {}, {}, {}}, expectedIndexes: []int{0, 1}},
		"learners do not vote":              {members: []fakeMember{diverged, divergedLearner, divergedLearner, {}, {}}, expectedIndexes: []int{0, 1, 2}},
		"tie with a stopped voter":          {members: []fakeMember{{}, {isStopped: true}, diverged}, expectsDispute: true},
		"two against two":                   {members: []fakeMember{{}, {}, diverged, diverged}, expectsDispute: true},
		"a copy adds no vote":               {members: []fakeMember{diverged, {hashOffset: 1, isCopy: true}, {}}, expectsDispute: true},
		"originals outvote a copy":          {members: []fakeMember{{}, {hashOffset: 1, isCopy: true}, {}}, expectedIndexes: []int{1}},
		"unanimous copies stop a learner":   {members: []fakeMember{{isCopy: true}, divergedLearner, {isCopy: true}}, expectedIndexes: []int{1}},
		"all differ":                        {members: []fakeMember{{}, diverged, {hashOffset: 2}}, expectsDispute: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			divergedIndexes, isDisputed := simulateCluster(t, test.members)
			require.Equal(t, test.expectedIndexes, divergedIndexes, name)
			require.Equal(t, test.expectsDispute, isDisputed, name)
		})
	}
}

func TestOldAgreementDoesNotEndTheSuspensionOfAnEarlierProcess(t *testing.T) {
	checker := NewChecker(slog.New(slog.DiscardHandler), nil)
	require.NoError(t, checker.LoadState(&fakeStorage{isDisputed: true}))
	checker.RecordHash(1, 100)
	checker.RecordHash(2, 200)
	require.NoError(t, checker.handleResponse(response{RequestedIndex: 2, Agreed: sample{Index: 1, Hash: 100}}))
	require.ErrorIs(t, checker.CheckServable(), ErrSuspended)
	checker.RecordHash(3, 300)
	require.NoError(t, checker.handleResponse(response{RequestedIndex: 3, Agreed: sample{Index: 2, Hash: 200}}))
	require.NoError(t, checker.CheckServable())
}

func TestAgreementDuringAReplayDoesNotEndTheSuspensionOfAnEarlierProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, checker := &fakeCluster{members: []consensus.Member{{ID: 1}}}, NewChecker(slog.New(slog.DiscardHandler), nil)
		require.NoError(t, checker.LoadState(&fakeStorage{isDisputed: true}))
		cluster.isReplaying.Store(true)
		checker.RecordHash(1, 100)
		go func() { assert.NoError(t, checker.CompareHashes(t.Context(), fakeNode{cluster, 1})) }()
		time.Sleep(roundTimeout)
		require.ErrorIs(t, checker.CheckServable(), ErrSuspended)
		checker.RecordHash(2, 200)
		cluster.isReplaying.Store(false)
		time.Sleep(roundTimeout)
		require.NoError(t, checker.CheckServable())
	})
}
