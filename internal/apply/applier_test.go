package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/consensus"
	"levee.example/levee/internal/lease"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/raftlog"
	"levee.example/levee/internal/version"
)

const testMemberID = 7

// testMember is a one-member cluster that commits each proposal at once.
type testMember struct {
	*Executor
	t      testing.TB
	log    *raftlog.Log
	timers *lease.Timers

	mutex                 sync.Mutex
	term                  uint64
	commands              [][]byte
	linearizableReadCount int
}

func newTestMember(t testing.TB) *testMember {
	fileSystem := vfs.NewMem()
	log, err := raftlog.Open(raftlog.Options{FS: fileSystem, Directory: "log"})
	require.NoError(t, err)
	store, err := mvcc.Open(mvcc.Options{FS: fileSystem, Directory: "store", Log: log})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	writer := store.BeginWrite()
	require.NoError(t, errors.Join(writer.UpgradeFormat(version.MaxFormat), writer.Commit(mvcc.AppliedState{})))
	m := &testMember{t: t, log: log, timers: lease.NewTimers(0), term: 1}
	applier, err := NewApplier(Options{Store: store, LeaseTimers: m.timers})
	require.NoError(t, err)
	m.Executor = NewExecutor(ExecutorOptions{Node: m, Applier: applier})
	return m
}

// appendEntry appends one entry that holds commands to the log.
func (m *testMember) appendEntry(isLocal bool, commands ...[]byte) consensus.CommittedEntry {
	index := m.log.GetLastIndex() + 1
	entry := &raftpb.Entry{Index: &index, Term: new(m.term), Data: bytes.Join(commands, nil)}
	require.NoError(m.t, m.log.Append([]*raftpb.Entry{entry}, raftlog.State{Term: m.term, Commit: index}))
	require.NoError(m.t, m.log.Sync())
	stored, err := m.log.ReadEntries(index, index+1, 0)
	require.NoError(m.t, err)
	committed, position := consensus.CommittedEntry{Index: index, Term: m.term}, stored[0].DataPosition
	for _, command := range commands {
		committed.Requests = append(committed.Requests, consensus.Request{Data: command, Position: position, IsLocal: isLocal})
		position = position.Add(len(command))
	}
	return committed
}

func (m *testMember) Propose(_ context.Context, command []byte) (any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = append(m.commands, command)
	entry := m.appendEntry(true, command)
	err := m.applier.Apply([]consensus.CommittedEntry{entry})
	return entry.Requests[0].Result, err
}

func (m *testMember) WaitLinearizable(context.Context) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.linearizableReadCount++
	return nil
}

func (m *testMember) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, testMemberID, 1 }

func (m *testMember) tryTxn(request *pb.TxnRequest) (*TxnResult, error) {
	if err := ValidateTxn(request, maxTestOperationCount); err != nil {
		return nil, err
	}
	result, err := m.ExecuteTxn(m.t.Context(), 0, request)
	if err == nil {
		m.t.Cleanup(result.Release)
	}
	return result, err
}

func (m *testMember) runTxn(request *pb.TxnRequest) *TxnResult {
	m.t.Helper()
	result, err := m.tryTxn(request)
	require.NoError(m.t, err)
	return result
}

func (m *testMember) requireRejection(expected error, request *pb.TxnRequest) {
	m.t.Helper()
	before := m.formatCurrentState()
	_, err := m.tryTxn(request)
	require.Equal(m.t, expected, err)
	require.Equal(m.t, before, m.formatCurrentState())
}

func (m *testMember) grantLease(id mvcc.LeaseID) lease.Grant {
	_, err := m.GrantLease(m.t.Context(), id, 10)
	require.NoError(m.t, err)
	return lease.Grant{ID: id, LogIndex: m.log.GetLastIndex()}
}

// formatState lists the keys at readPoint as key=value@revision, with /lease if they have one.
func (m *testMember) formatState(readPoint mvcc.Sequence) string {
	var versions []mvcc.Version
	require.NoError(m.t, m.store.VisitVersions(mvcc.KeyRange{}, readPoint, func(version *mvcc.Version) bool {
		versions = append(versions, version.Clone())
		return true
	}))
	var formatted []string
	require.NoError(m.t, m.store.ReadValues(versions, func(index int, value []byte) {
		version := versions[index]
		formatted = append(formatted, strings.TrimSuffix(fmt.Sprintf("%s=%s@%d/%d", version.Key, value, version.Sequence.Revision, version.Lease), "/0"))
	}))
	return strings.Join(formatted, " ")
}

func (m *testMember) formatCurrentState() string {
	current, _ := m.store.GetRevisions()
	return fmt.Sprintf("%d: %s", current, m.formatState(mvcc.AtRevision(current)))
}

func newLeasedPut(key string, id mvcc.LeaseID) *pb.RequestOp {
	return wrapPut(&pb.PutRequest{Key: []byte(key), Lease: int64(id)})
}

func newModCompare(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func newValueCompare(key, rangeEnd string, result pb.Compare_CompareResult, value string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), RangeEnd: []byte(rangeEnd), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}

func newCompareAndSwap(key string, revision int64, value string) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{newModCompare(key, revision)}, Success: []*pb.RequestOp{newPut(key, value)}, Failure: []*pb.RequestOp{newRange(key, 0)}}
}

func TestOperationsSeeEarlierWritesButComparesDoNot(t *testing.T) {
	m := newTestMember(t)
	m.runTxn(newTxn(newPut("a", "1"), newPut("b", "1")))
	nested := &pb.TxnRequest{Compare: []*pb.Compare{newModCompare("a", 2)}, Success: []*pb.RequestOp{newDelete("b", "z"), newRange("a", 0)}}
	result := m.runTxn(newTxn(newRange("a", 0), newDelete("0", ""), newPut("a", "2"), wrapTxn(nested), newRange("a", 2)))

	var revisions []mvcc.Revision
	var states []string
	nestedResult := result.Operations[3].Txn
	for _, operation := range append(result.Operations, nestedResult.Operations...) {
		revisions, states = append(revisions, operation.Revision), append(states, m.formatState(operation.ReadPoint))
	}
	require.Equal(t, []mvcc.Revision{2, 2, 3, 3, 3, 3, 3}, revisions)
	const before, afterPut = "a=1@2 b=1@2", "a=2@3 b=1@2"
	require.Equal(t, []string{before, before, before, afterPut, before, afterPut, "a=2@3"}, states)
	require.True(t, nestedResult.Succeeded)
	require.EqualValues(t, 1, nestedResult.Operations[0].DeletedCount)
	require.EqualValues(t, 3, result.Revision)
	require.EqualValues(t, 3, m.runTxn(newTxn(newDelete("b", ""))).Revision, "deleting nothing takes no revision")
}

func TestComparesAgreeInsideAndOutsideLog(t *testing.T) {
	m := newTestMember(t)
	// Enough keys for several steps of a range compare. Only the last has another value.
	for batch := range 25 {
		var puts []*pb.RequestOp
		for index := range 100 {
			puts = append(puts, newPut(fmt.Sprintf("k%02d%02d", batch, index), "m"))
		}
		m.runTxn(newTxn(puts...))
	}
	m.runTxn(newTxn(newPut("l", "n")))
	for compare, expected := range map[*pb.Compare]bool{
		newModCompare("k0000", 2):                                    true,
		newModCompare("k0000", 3):                                    false,
		newModCompare("missing", 0):                                  true,
		newValueCompare("missing", "", pb.Compare_NOT_EQUAL, "x"):    false,
		newValueCompare("x", "y", pb.Compare_EQUAL, ""):              false,
		newValueCompare("l", "", pb.Compare_NOT_EQUAL, "nn"):         true,
		newValueCompare("l", "", pb.Compare_LESS, "nn"):              true,
		newValueCompare("k", "l", pb.Compare_EQUAL, "m"):             true,
		newValueCompare("k", "\x00", pb.Compare_EQUAL, "m"):          false,
		newValueCompare("k", "\x00", pb.Compare_GREATER, "l"):        true,
		{Key: []byte("z"), RangeEnd: []byte("a")}:                    true,
		{Key: []byte("l"), TargetUnion: &pb.Compare_Lease{Lease: 1}}: false,
		{Key: []byte("l"), Target: 9, Result: pb.Compare_EQUAL}:      true,
		{Key: []byte("l"), Target: pb.Compare_CREATE, Result: -1}:    true,
		{Key: []byte("l"), Target: pb.Compare_LEASE, Result: 0}:      true,
		{Key: []byte("l"), Target: 9, Result: pb.Compare_NOT_EQUAL}:  false,
		{Key: []byte("k"), RangeEnd: []byte("l"), Result: 1 /* > */}: true,
	} {
		for _, operation := range []*pb.RequestOp{newRange("a", 0), newDelete("a", "")} {
			request := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{operation}}
			require.Equal(t, expected, m.runTxn(request).Succeeded, "%v", request)
		}
	}
}

func TestFailedStateCheckChangesNothing(t *testing.T) {
	m := newTestMember(t)
	m.runTxn(newTxn(newPut("a", "1")))
	m.runTxn(newTxn(newPut("a", "2")))
	_, err := m.Compact(t.Context(), 3, false)
	require.NoError(t, err)
	keepValue := func(key string) *pb.RequestOp { return wrapPut(&pb.PutRequest{Key: []byte(key), IgnoreValue: true}) }
	m.requireRejection(rpctypes.ErrGRPCLeaseNotFound, newTxn(newPut("b", ""), wrapTxn(newTxn(newLeasedPut("c", 1)))))
	m.requireRejection(rpctypes.ErrGRPCKeyNotFound, newTxn(newPut("b", ""), keepValue("c"), newRange("a", 9)))
	m.requireRejection(rpctypes.ErrGRPCKeyNotFound, newTxn(newDelete("a", "\x00"), keepValue("a")))
	m.requireRejection(rpctypes.ErrGRPCFutureRev, newTxn(newPut("b", ""), newRange("a", 4)))
	m.requireRejection(rpctypes.ErrGRPCCompacted, newTxn(newPut("b", ""), newRange("a", 2)))
	m.requireRejection(rpctypes.ErrGRPCCompacted, newTxn(newRange("a", -1)))

	m.runTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newDelete("b", "\x00"), keepValue("a")}, Failure: []*pb.RequestOp{keepValue("c")}})
	require.Equal(t, "4: a=2@4", m.formatCurrentState())
}

func TestCompact(t *testing.T) {
	m := newTestMember(t)
	for _, step := range []struct {
		revision mvcc.Revision
		expected error
	}{{-1, rpctypes.ErrGRPCCompacted}, {0, nil}, {0, rpctypes.ErrGRPCCompacted}, {2, rpctypes.ErrGRPCFutureRev}, {1, nil}} {
		_, err := m.Compact(t.Context(), step.revision, false)
		require.Equal(t, step.expected, err, "revision %d", step.revision)
	}
}

func TestCompactionKeepsKeyRecreatedInItsRevision(t *testing.T) {
	m := newTestMember(t)
	m.runTxn(newTxn(newPut("b", "1")))
	_, err := m.Compact(t.Context(), m.runTxn(newTxn(newDelete("a", "\x00"), newPut("b", "2"))).Revision, true)
	require.NoError(t, err)
	require.NoError(t, m.store.Defragment(t.Context()))
	require.Equal(t, "3: b=2@3", m.formatCurrentState())
}

func TestResultOutlivesCompaction(t *testing.T) {
	m := newTestMember(t)
	m.runTxn(newTxn(newPut("a", "1")))
	m.runTxn(newTxn(newPut("a", "2")))
	result := m.runTxn(newTxn(newRange("a", 2), newPut("a", "3")))
	m.runTxn(newTxn(newPut("a", "4")))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := m.Compact(ctx, 5, true)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, "a=1@2", m.formatState(result.Operations[0].ReadPoint))
	result.Release()
	require.NoError(t, m.store.WaitForReclamation(t.Context(), 5))
}

func TestReadOnlyTxnBypassesLog(t *testing.T) {
	m := newTestMember(t)
	serializable := wrapRange(&pb.RangeRequest{Key: []byte("a"), Serializable: true})
	m.runTxn(newTxn(serializable))
	require.Zero(t, m.linearizableReadCount)
	m.runTxn(newTxn(serializable, newRange("a", 0)))
	m.runTxn(newTxn(wrapTxn(newTxn(newRange("a", 0)))))
	m.runTxn(&pb.TxnRequest{Compare: []*pb.Compare{newModCompare("a", 0)}})
	require.Equal(t, 3, m.linearizableReadCount)
	require.Empty(t, m.commands)
}

func TestOnlyLargeComparesWaitForSlot(t *testing.T) {
	m := newTestMember(t)
	m.runTxn(newTxn(newPut("small", "value"), newPut("large", strings.Repeat("v", maxSmallValueBytes+1))))
	smallValue := &pb.Compare{Key: []byte("small"), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER}
	largeValue := &pb.Compare{Key: []byte("large"), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER}
	keyRange := &pb.Compare{Key: []byte("a"), RangeEnd: []byte("z"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}
	require.True(t, m.runTxn(&pb.TxnRequest{Compare: []*pb.Compare{largeValue, keyRange, largeValue}}).Succeeded)

	require.True(t, m.largeCompareSlots.TryAcquire(largeCompareSlotCount), "a finished Txn still has a slot")
	require.True(t, m.runTxn(&pb.TxnRequest{Compare: []*pb.Compare{smallValue, newModCompare("large", 2)}}).Succeeded)
	for _, large := range []*pb.Compare{largeValue, keyRange} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := m.ExecuteTxn(ctx, 0, &pb.TxnRequest{Compare: []*pb.Compare{large}})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestRemoveLeases(t *testing.T) {
	m := newTestMember(t)
	first, second, withoutKeys := m.grantLease(1), m.grantLease(-2), m.grantLease(3)
	_, err := m.GrantLease(t.Context(), 1, 10)
	require.Equal(t, rpctypes.ErrGRPCLeaseExist, err)
	m.runTxn(newTxn(newLeasedPut("a", 1), newLeasedPut("b", 1), newLeasedPut("c", -2), newLeasedPut("d", 1)))
	m.runTxn(newTxn(newPut("a", "detached"), wrapPut(&pb.PutRequest{Key: []byte("b"), Value: []byte("kept"), IgnoreLease: true})))

	m.term = 2
	_, _, err = m.RemoveLeases(t.Context(), 1, []lease.Grant{first})
	require.ErrorIs(t, err, lease.ErrStaleTerm)
	require.Equal(t, "3: a=detached@3 b=kept@3/1 c=@2/-2 d=@2/1", m.formatCurrentState())

	_, removedCount, err := m.RemoveLeases(t.Context(), 2, []lease.Grant{first, withoutKeys, second, first})
	require.NoError(t, err)
	require.Equal(t, 3, removedCount)
	require.Equal(t, "5: a=detached@3", m.formatCurrentState())
	require.Zero(t, m.timers.GetCount())

	m.grantLease(1)
	_, removedCount, err = m.RemoveLeases(t.Context(), 2, []lease.Grant{first})
	require.NoError(t, err)
	require.Zero(t, removedCount, "a removal must not affect a later grant of the same ID")
}

// A second Applier on the same store stands for a snapshot installation.
func TestApplierReloadsReplacedState(t *testing.T) {
	m := newTestMember(t)
	grant := m.grantLease(1)
	other, err := NewApplier(Options{Store: m.store, LeaseTimers: lease.NewTimers(0)})
	require.NoError(t, err)
	alarm := Alarm{Type: pb.AlarmType_NOSPACE, Member: 3}
	require.NoError(t, other.Apply([]consensus.CommittedEntry{m.appendEntry(false,
		encodeRemoveLeasesCommand(1, []lease.Grant{grant}), encodeGrantLeaseCommand(2, 10), encodeGrantLeaseCommand(3, 10), encodeAlarmCommand(commandActivateAlarm, alarm))}))

	m.requireRejection(rpctypes.ErrGRPCNoSpace, newTxn(newPut("a", "")))
	require.Equal(t, []Alarm{alarm}, m.GetAlarms())
	require.Equal(t, 2, m.timers.GetCount())
}

func generateTxn(random *rand.Rand, depth int) *pb.TxnRequest {
	generateKey := func() string { return string(rune('a' + random.IntN(12))) }
	request := &pb.TxnRequest{}
	for range random.IntN(3) {
		request.Compare = append(request.Compare, newValueCompare(generateKey(), "", pb.Compare_CompareResult(random.IntN(4)), "1"))
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range random.IntN(4 - depth) {
			choices := []*pb.RequestOp{
				newPut(generateKey(), strings.Repeat(fmt.Sprint(random.IntN(3)), 1+300*random.IntN(2))), newPut(generateKey(), "1"),
				newLeasedPut(generateKey(), 1), wrapPut(&pb.PutRequest{Key: []byte(generateKey()), IgnoreValue: true, IgnoreLease: true, PrevKv: true}),
				newDelete(generateKey(), []string{"", "", "\x00", generateKey()}[random.IntN(4)]), newRange(generateKey(), random.Int64N(50)),
				wrapTxn(generateTxn(random, depth+1)),
			}
			*branch = append(*branch, choices[random.IntN(len(choices))])
		}
	}
	return request
}

func TestBatchingAndLocalityDoNotChangeState(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		origin, replica := newTestMember(t), newTestMember(t)
		// A lease row holds the log index of its grant, so both logs start with that entry.
		origin.grantLease(1)
		replica.grantLease(1)
		for range 1000 {
			_, _ = origin.tryTxn(generateTxn(random, 0)) // Rejected commands are replayed too.
		}
		for commands := origin.commands[1:]; len(commands) != 0; {
			var entries []consensus.CommittedEntry
			for range 1 + random.IntN(20) {
				commandCount := random.IntN(min(len(commands), 40) + 1)
				entries, commands = append(entries, replica.appendEntry(false, commands[:commandCount]...)), commands[commandCount:]
			}
			require.NoError(t, replica.applier.Apply(entries))
		}
		require.Equal(t, origin.formatCurrentState(), replica.formatCurrentState(), "seed %d", seed)
		require.Equal(t, origin.store.GetStateHash(), replica.store.GetStateHash(), "seed %d", seed)
		current, _ := origin.store.GetRevisions()
		require.Greater(t, current, mvcc.Revision(200))
		for revision := mvcc.Revision(1); revision < current; revision++ {
			require.Equal(t, origin.formatState(mvcc.AtRevision(revision)), replica.formatState(mvcc.AtRevision(revision)), "seed %d", seed)
		}
	}
}
