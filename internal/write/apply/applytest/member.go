// Package applytest runs requests through an execute.Executor and an apply.Applier, without consensus.
package applytest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/execute"
	"levee.example/levee/internal/write/lease"
)

// MemberID is the node ID of every Member.
const MemberID = 7

// Member is a one-member cluster that commits each proposal at once.
type Member struct {
	*execute.Executor
	Store   *mvcc.Store
	Applier *apply.Applier
	Timers  *lease.Timers
	// FullMember is the result of ReserveBytes.
	FullMember consensus.NodeID

	t   testing.TB
	log *raftlog.Log

	// mutex protects the fields below while requests run.
	mutex sync.Mutex
	// Term is the term of the next entry.
	Term                  uint64
	Commands              [][]byte
	LinearizableReadCount int
	// ApplyError is the first error of Apply, at which a real member exits.
	ApplyError error
}

// NewMember returns a Member with an empty store in memory. It is closed when the test ends.
func NewMember(t testing.TB) *Member {
	fileSystem := vfs.NewMem()
	log, err := raftlog.Open(raftlog.Options{FS: fileSystem, Directory: "log"})
	require.NoError(t, err)
	store, err := mvcc.Open(mvcc.Options{FS: fileSystem, Directory: "store", Log: log})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	writer := store.BeginWrite()
	require.NoError(t, errors.Join(writer.UpgradeFormat(version.MaxFormat), writer.Commit(mvcc.AppliedState{})))
	m := &Member{t: t, Store: store, log: log, Timers: lease.NewTimers(0), Term: 1}
	m.Applier, err = apply.NewApplier(apply.Options{Store: store, LeaseTimers: m.Timers})
	require.NoError(t, err)
	m.Executor = execute.NewExecutor(execute.Options{Node: m, Applier: m.Applier, Store: store, Space: m})
	return m
}

// AppendEntry appends one entry that holds commands to the log.
func (m *Member) AppendEntry(isLocal bool, commands ...[]byte) consensus.CommittedEntry {
	index := m.log.GetLastIndex() + 1
	entry := &raftpb.Entry{Index: &index, Term: new(m.Term), Data: bytes.Join(commands, nil)}
	require.NoError(m.t, m.log.Append([]*raftpb.Entry{entry}, raftlog.State{Term: m.Term, Commit: index}))
	require.NoError(m.t, m.log.Sync())
	stored, err := m.log.ReadEntries(index, index+1, 0)
	require.NoError(m.t, err)
	committed, position := consensus.CommittedEntry{Index: index, Term: m.Term}, stored[0].DataPosition
	for _, command := range commands {
		committed.Requests = append(committed.Requests, consensus.Request{Data: command, Position: position, IsLocal: isLocal})
		position = position.Add(len(command))
	}
	return committed
}

// Propose appends and applies command.
func (m *Member) Propose(_ context.Context, command []byte) (any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Commands = append(m.Commands, command)
	entry := m.AppendEntry(true, command)
	err := m.Applier.Apply([]consensus.CommittedEntry{entry})
	m.ApplyError = cmp.Or(m.ApplyError, err)
	return entry.Requests[0].Result, err
}

// ProposeWithOptions implements execute.Node.
func (m *Member) ProposeWithOptions(ctx context.Context, command []byte, _ consensus.ProposalOptions) (any, error) {
	return m.Propose(ctx, command)
}

// VisitUnappliedRequests implements execute.Node. There are none, because Propose applies its command at once.
func (m *Member) VisitUnappliedRequests(context.Context, uint64, func([]byte)) error { return nil }

// WaitLinearizable implements execute.Node.
func (m *Member) WaitLinearizable(context.Context) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.LinearizableReadCount++
	return nil
}

// ReserveBytes implements execute.SpaceLimit.
func (m *Member) ReserveBytes(context.Context, int64) (consensus.NodeID, error) {
	return m.FullMember, nil
}

// GetHeader implements execute.Node.
func (m *Member) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, MemberID, 1 }

// TryTxn validates and executes request. The result is released when the test ends.
func (m *Member) TryTxn(request *pb.TxnRequest) (*apply.TxnResult, error) {
	if err := apply.ValidateTxn(request, MaxOperationCount); err != nil {
		return nil, err
	}
	result, err := m.ExecuteTxn(m.t.Context(), 0, request)
	if err == nil {
		m.t.Cleanup(result.Release)
	}
	return result, err
}

// RunTxn is TryTxn for a request that must succeed.
func (m *Member) RunTxn(request *pb.TxnRequest) *apply.TxnResult {
	m.t.Helper()
	result, err := m.TryTxn(request)
	require.NoError(m.t, err)
	return result
}

// RequireRejection requires that request fails with expected and changes nothing.
func (m *Member) RequireRejection(expected error, request *pb.TxnRequest) {
	m.t.Helper()
	before := m.FormatCurrentState()
	_, err := m.TryTxn(request)
	require.Equal(m.t, expected, err)
	require.Equal(m.t, before, m.FormatCurrentState())
}

// RequireGrant grants the lease id.
func (m *Member) RequireGrant(id mvcc.LeaseID) lease.Grant {
	_, err := m.GrantLease(m.t.Context(), id, 10)
	require.NoError(m.t, err)
	return lease.Grant{ID: id, LogIndex: m.log.GetLastIndex()}
}

// FormatState lists the keys at readPoint as key=value@revision, with /lease if they have one.
func (m *Member) FormatState(readPoint mvcc.Sequence) string {
	var versions []mvcc.Version
	require.NoError(m.t, m.Store.VisitVersions(mvcc.KeyRange{}, readPoint, func(version *mvcc.Version) bool {
		versions = append(versions, version.Clone())
		return true
	}))
	var formatted []string
	require.NoError(m.t, m.Store.ReadValues(versions, func(index int, value []byte) {
		version := versions[index]
		formatted = append(formatted, strings.TrimSuffix(fmt.Sprintf("%s=%s@%d/%d", version.Key, value, version.Sequence.Revision, version.Lease), "/0"))
	}))
	return strings.Join(formatted, " ")
}

// FormatCurrentState returns the current revision and its FormatState.
func (m *Member) FormatCurrentState() string {
	current, _ := m.Store.GetRevisions()
	return fmt.Sprintf("%d: %s", current, m.FormatState(mvcc.AtRevision(current)))
}

// RequireDeactivation clears alarm, which must be active.
func (m *Member) RequireDeactivation(alarm apply.Alarm) {
	wasActive, err := m.DeactivateAlarm(m.t.Context(), alarm)
	require.NoError(m.t, err)
	require.True(m.t, wasActive)
}
