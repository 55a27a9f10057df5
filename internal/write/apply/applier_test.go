package apply_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/lease"
)

func TestOperationsSeeEarlierWritesButComparesDoNot(t *testing.T) {
	m := applytest.NewMember(t)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "1"), applytest.NewPut("b", "1")))
	nested := &pb.TxnRequest{Compare: []*pb.Compare{applytest.NewModCompare("a", 2)}, Success: []*pb.RequestOp{applytest.NewDelete("b", "z"), applytest.NewRange("a", 0)}}
	result := m.RunTxn(applytest.NewTxn(applytest.NewRange("a", 0), applytest.NewDelete("0", ""), applytest.NewPut("a", "2"), applytest.WrapTxn(nested), applytest.NewRange("a", 2)))

	var revisions []mvcc.Revision
	var states []string
	nestedResult := result.Operations[3].Txn
	for _, operation := range append(result.Operations, nestedResult.Operations...) {
		revisions, states = append(revisions, operation.Revision), append(states, m.FormatState(operation.ReadPoint))
	}
	require.Equal(t, []mvcc.Revision{2, 2, 3, 3, 3, 3, 3}, revisions)
	const before, afterPut = "a=1@2 b=1@2", "a=2@3 b=1@2"
	require.Equal(t, []string{before, before, before, afterPut, before, afterPut, "a=2@3"}, states)
	require.True(t, nestedResult.Succeeded)
	require.EqualValues(t, 1, nestedResult.Operations[0].Deleted.KeyCount)
	require.EqualValues(t, 3, result.Revision)
	require.EqualValues(t, 3, m.RunTxn(applytest.NewTxn(applytest.NewDelete("b", ""))).Revision, "deleting nothing takes no revision")
}

func TestComparesAgreeInsideAndOutsideLog(t *testing.T) {
	m := applytest.NewMember(t)
	// Enough keys for several steps of a range compare. Only the last has another value.
	for batch := range 25 {
		var puts []*pb.RequestOp
		for index := range 100 {
			puts = append(puts, applytest.NewPut(fmt.Sprintf("k%02d%02d", batch, index), "m"))
		}
		m.RunTxn(applytest.NewTxn(puts...))
	}
	m.RunTxn(applytest.NewTxn(applytest.NewPut("l", "n")))
	for compare, expected := range map[*pb.Compare]bool{
		applytest.NewModCompare("k0000", 2):                                 true,
		applytest.NewModCompare("k0000", 3):                                 false,
		applytest.NewModCompare("missing", 0):                               true,
		applytest.NewValueCompare("missing", "", pb.Compare_NOT_EQUAL, "x"): false,
		applytest.NewValueCompare("x", "y", pb.Compare_EQUAL, ""):           false,
		applytest.NewValueCompare("l", "", pb.Compare_NOT_EQUAL, "nn"):      true,
		applytest.NewValueCompare("l", "", pb.Compare_LESS, "nn"):           true,
		applytest.NewValueCompare("k", "l", pb.Compare_EQUAL, "m"):          true,
		applytest.NewValueCompare("k", "\x00", pb.Compare_EQUAL, "m"):       false,
		applytest.NewValueCompare("k", "\x00", pb.Compare_GREATER, "l"):     true,
		{Key: []byte("z"), RangeEnd: []byte("a")}:                           true,
		{Key: []byte("l"), TargetUnion: &pb.Compare_Lease{Lease: 1}}:        false,
		{Key: []byte("l"), Target: 9, Result: pb.Compare_EQUAL}:             true,
		{Key: []byte("l"), Target: pb.Compare_CREATE, Result: -1}:           true,
		{Key: []byte("l"), Target: pb.Compare_LEASE, Result: 0}:             true,
		{Key: []byte("l"), Target: 9, Result: pb.Compare_NOT_EQUAL}:         false,
		{Key: []byte("k"), RangeEnd: []byte("l"), Result: 1 /* > */}:        true,
	} {
		for _, operation := range []*pb.RequestOp{applytest.NewRange("a", 0), applytest.NewDelete("a", "")} {
			request := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{operation}}
			require.Equal(t, expected, m.RunTxn(request).Succeeded, "%v", request)
		}
	}
}

func TestFailedStateCheckChangesNothing(t *testing.T) {
	m := applytest.NewMember(t)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "1")))
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "2")))
	_, err := m.Compact(t.Context(), 3, false)
	require.NoError(t, err)
	keepValue := func(key string) *pb.RequestOp {
		return applytest.WrapPut(&pb.PutRequest{Key: []byte(key), IgnoreValue: true})
	}
	m.RequireRejection(rpctypes.ErrGRPCLeaseNotFound, applytest.NewTxn(applytest.NewPut("b", ""), applytest.WrapTxn(applytest.NewTxn(applytest.NewLeasedPut("c", 1)))))
	m.RequireRejection(rpctypes.ErrGRPCKeyNotFound, applytest.NewTxn(applytest.NewPut("b", ""), keepValue("c"), applytest.NewRange("a", 9)))
	m.RequireRejection(rpctypes.ErrGRPCKeyNotFound, applytest.NewTxn(applytest.NewDelete("a", "\x00"), keepValue("a")))
	m.RequireRejection(rpctypes.ErrGRPCFutureRev, applytest.NewTxn(applytest.NewPut("b", ""), applytest.NewRange("a", 4)))
	m.RequireRejection(rpctypes.ErrGRPCCompacted, applytest.NewTxn(applytest.NewPut("b", ""), applytest.NewRange("a", 2)))
	m.RequireRejection(rpctypes.ErrGRPCCompacted, applytest.NewTxn(applytest.NewRange("a", -1)))

	m.RunTxn(&pb.TxnRequest{Success: []*pb.RequestOp{applytest.NewDelete("b", "\x00"), keepValue("a")}, Failure: []*pb.RequestOp{keepValue("c")}})
	require.Equal(t, "4: a=2@4", m.FormatCurrentState())
}

func TestCompact(t *testing.T) {
	m := applytest.NewMember(t)
	for _, step := range []struct {
		revision mvcc.Revision
		expected error
	}{{-1, rpctypes.ErrGRPCCompacted}, {0, nil}, {0, rpctypes.ErrGRPCCompacted}, {2, rpctypes.ErrGRPCFutureRev}, {1, nil}} {
		_, err := m.Compact(t.Context(), step.revision, false)
		require.Equal(t, step.expected, err, "revision %d", step.revision)
	}
}

func TestCompactionKeepsKeyRecreatedInItsRevision(t *testing.T) {
	m := applytest.NewMember(t)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("b", "1")))
	_, err := m.Compact(t.Context(), m.RunTxn(applytest.NewTxn(applytest.NewDelete("a", "\x00"), applytest.NewPut("b", "2"))).Revision, true)
	require.NoError(t, err)
	require.NoError(t, m.Store.Defragment(t.Context()))
	require.Equal(t, "3: b=2@3", m.FormatCurrentState())
}

func TestResultOutlivesCompaction(t *testing.T) {
	m := applytest.NewMember(t)
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "1")))
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "2")))
	result := m.RunTxn(applytest.NewTxn(applytest.NewRange("a", 2), applytest.NewPut("a", "3")))
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "4")))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := m.Compact(ctx, 5, true)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, "a=1@2", m.FormatState(result.Operations[0].ReadPoint))
	result.Release()
	require.NoError(t, m.Store.WaitForReclamation(t.Context(), 5))
}

func TestRemoveLeases(t *testing.T) {
	m := applytest.NewMember(t)
	first, second, withoutKeys := m.RequireGrant(1), m.RequireGrant(-2), m.RequireGrant(3)
	_, err := m.GrantLease(t.Context(), 1, 10)
	require.Equal(t, rpctypes.ErrGRPCLeaseExist, err)
	m.RunTxn(applytest.NewTxn(applytest.NewLeasedPut("a", 1), applytest.NewLeasedPut("b", 1), applytest.NewLeasedPut("c", -2), applytest.NewLeasedPut("d", 1)))
	m.RunTxn(applytest.NewTxn(applytest.NewPut("a", "detached"), applytest.WrapPut(&pb.PutRequest{Key: []byte("b"), Value: []byte("kept"), IgnoreLease: true})))

	m.Term = 2
	_, _, err = m.RemoveLeases(t.Context(), 1, []lease.Grant{first})
	require.ErrorIs(t, err, lease.ErrStaleTerm)
	require.Equal(t, "3: a=detached@3 b=kept@3/1 c=@2/-2 d=@2/1", m.FormatCurrentState())

	_, removedCount, err := m.RemoveLeases(t.Context(), 2, []lease.Grant{first, withoutKeys, second, first})
	require.NoError(t, err)
	require.Equal(t, 3, removedCount)
	require.Equal(t, "5: a=detached@3", m.FormatCurrentState())
	require.Zero(t, m.Timers.GetCount())

	m.RequireGrant(1)
	_, removedCount, err = m.RemoveLeases(t.Context(), 2, []lease.Grant{first})
	require.NoError(t, err)
	require.Zero(t, removedCount, "a removal must not affect a later grant of the same ID")
}

// A second Applier on the same store stands for a snapshot installation.
func TestApplierReloadsReplacedState(t *testing.T) {
	m := applytest.NewMember(t)
	grant := m.RequireGrant(1)
	other, err := apply.NewApplier(apply.Options{Store: m.Store, LeaseTimers: lease.NewTimers(0)})
	require.NoError(t, err)
	alarm := apply.Alarm{Type: pb.AlarmType_NOSPACE, Member: 3}
	require.NoError(t, other.Apply([]consensus.CommittedEntry{m.AppendEntry(false,
		apply.EncodeRemoveLeasesCommand(1, []lease.Grant{grant}), apply.EncodeGrantLeaseCommand(2, 10), apply.EncodeGrantLeaseCommand(3, 10), apply.EncodeActivateAlarmCommand(alarm))}))

	m.RequireRejection(rpctypes.ErrGRPCNoSpace, applytest.NewTxn(applytest.NewPut("a", "")))
	require.Equal(t, []apply.Alarm{alarm}, m.GetAlarms())
	require.Equal(t, 2, m.Timers.GetCount())
}

func generateTxn(random *rand.Rand, depth int) *pb.TxnRequest {
	generateKey := func() string { return string(rune('a' + random.IntN(12))) }
	request := &pb.TxnRequest{}
	for range random.IntN(3) {
		request.Compare = append(request.Compare, applytest.NewValueCompare(generateKey(), "", pb.Compare_CompareResult(random.IntN(4)), "1"))
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range random.IntN(4 - depth) {
			choices := []*pb.RequestOp{
				applytest.NewPut(generateKey(), strings.Repeat(fmt.Sprint(random.IntN(3)), 1+300*random.IntN(2))), applytest.NewPut(generateKey(), "1"),
				applytest.NewLeasedPut(generateKey(), 1), applytest.WrapPut(&pb.PutRequest{Key: []byte(generateKey()), IgnoreValue: true, IgnoreLease: true, PrevKv: true}),
				applytest.NewDelete(generateKey(), []string{"", "", "\x00", generateKey()}[random.IntN(4)]), applytest.NewRange(generateKey(), random.Int64N(50)),
				applytest.WrapTxn(generateTxn(random, depth+1)),
			}
			*branch = append(*branch, choices[random.IntN(len(choices))])
		}
	}
	return request
}

func TestBatchingAndLocalityDoNotChangeState(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		origin, replica := applytest.NewMember(t), applytest.NewMember(t)
		// A lease row holds the log index of its grant, so both logs start with that entry.
		origin.RequireGrant(1)
		replica.RequireGrant(1)
		for range 1000 {
			_, _ = origin.TryTxn(generateTxn(random, 0)) // Rejected commands are replayed too.
		}
		for commands := origin.Commands[1:]; len(commands) != 0; {
			var entries []consensus.CommittedEntry
			for range 1 + random.IntN(20) {
				commandCount := random.IntN(min(len(commands), 40) + 1)
				entries, commands = append(entries, replica.AppendEntry(false, commands[:commandCount]...)), commands[commandCount:]
			}
			require.NoError(t, replica.Applier.Apply(entries))
		}
		require.Equal(t, origin.FormatCurrentState(), replica.FormatCurrentState(), "seed %d", seed)
		require.Equal(t, origin.Store.GetStateHash(), replica.Store.GetStateHash(), "seed %d", seed)
		current, _ := origin.Store.GetRevisions()
		require.Greater(t, current, mvcc.Revision(200))
		for revision := mvcc.Revision(1); revision < current; revision++ {
			require.Equal(t, origin.FormatState(mvcc.AtRevision(revision)), replica.FormatState(mvcc.AtRevision(revision)), "seed %d", seed)
		}
	}
}
