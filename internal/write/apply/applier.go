package apply

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/changes"
	"levee.example/levee/internal/write/lease"
)

// Options configures an Applier. Store and LeaseTimers are required.
type Options struct {
	Store *mvcc.Store
	// LeaseTimers is kept equal to the store's set of leases.
	LeaseTimers *lease.Timers
	// RecordHash receives the state hash after each entry, and after each Reload.
	RecordHash func(index uint64, hash mvcc.StateHash)
}

// Applier executes committed commands. It implements consensus.StateMachine.
//
// The Result of a local request is an error for a rejected command, a *TxnResult
// for a Txn, and a CommandResult otherwise.
type Applier struct {
	store       *mvcc.Store
	leaseTimers *lease.Timers
	recordHash  func(index uint64, hash mvcc.StateHash)
	// alarms mirrors mvcc.TableAlarms. The set is immutable; only the apply goroutine replaces it.
	alarms  atomic.Pointer[alarmSet]
	auth    authMirror
	tenants tenant.Registry
	// publishedFollowStatus is followStatus at the last commit.
	publishedFollowStatus atomic.Pointer[changes.Status]
	// followStatusGeneration is the store's generation from which publishedFollowStatus was loaded.
	followStatusGeneration atomic.Uint32
	finishedLoadCount      atomic.Uint64
	cutoverFences          chan struct{}

	// The remaining fields belong to the apply goroutine.

	// applied is the entry that alarms and leaseTimers reflect. It differs from
	// the store's only after a snapshot installation.
	applied   raftlog.EntryID
	evaluator evaluator
	collector keyCollector
	// followStatus mirrors a record of tableFollow.
	followStatus changes.Status
	// leaseWriters is indexed by the lease ID, modulo its length.
	leaseWriters [leaseWriterCount]leaseWriter
}

// CommandResult is the outcome of a command other than a Txn.
type CommandResult struct {
	// Revision is the store's revision after the command.
	Revision mvcc.Revision
	// AffectedCount is the number of leases or alarms that the command removed, or of alarms that it raised.
	AffectedCount int
}

// NewApplier loads the alarms and leases of options.Store.
func NewApplier(options Options) (*Applier, error) {
	if options.RecordHash == nil {
		options.RecordHash = func(uint64, mvcc.StateHash) {}
	}
	a := &Applier{
		store:       options.Store,
		leaseTimers: options.LeaseTimers,
		recordHash:  options.RecordHash,
		auth:        authMirror{store: options.Store, changes: make(chan struct{}, 1)},
		evaluator:   evaluator{leases: options.LeaseTimers},
		collector:   keyCollector{keys: make([][]byte, 0, mvcc.MaxPrefetchKeyCount)},
	}
	a.cutoverFences = make(chan struct{}, 1)
	return a, a.Reload()
}

// Reload rebuilds the alarms, users, roles and lease timers from the store. It must be called
// after the store is replaced, and never concurrently with Apply.
func (a *Applier) Reload() error {
	applied, _ := a.GetAppliedState()
	alarms, err := readAlarms(a.store)
	if err != nil {
		return fmt.Errorf("load alarms: %w", err)
	}
	if err := a.leaseTimers.Load(a.store, applied.Term); err != nil {
		return fmt.Errorf("load leases: %w", err)
	}
	if _, err := a.auth.loadState(); err != nil {
		return err
	}
	if err := a.tenants.LoadTenants(a.store); err != nil {
		return err
	}
	clear(a.leaseWriters[:])
	if err := a.loadFollowStatus(); err != nil {
		return err
	}
	a.publishAlarms(alarms)
	a.applied = applied
	a.recordHash(applied.Index, a.store.GetStateHash())
	return nil
}

// GetAppliedState returns the last applied entry and the last stored cluster state.
func (a *Applier) GetAppliedState() (applied raftlog.EntryID, clusterState []byte) {
	state := a.store.GetAppliedState()
	return raftlog.EntryID{Index: state.Index, Term: state.Term}, state.ClusterState
}

// GetFirstNeededSegment returns the oldest log segment that the store needs.
func (a *Applier) GetFirstNeededSegment() raftlog.SegmentID { return a.store.GetFirstNeededSegment() }

// Apply executes entries. It publishes their effects at the end, and after each compaction, whose space the
// later ones may need. After an error the store is unusable, and the process must end.
func (a *Applier) Apply(entries []consensus.CommittedEntry) error {
	if len(entries) == 0 {
		return nil
	}
	if applied, _ := a.GetAppliedState(); applied != a.applied {
		if err := a.Reload(); err != nil {
			return err
		}
	}
	for len(entries) > 0 {
		entryCount := cmp.Or(slices.IndexFunc(entries, hasCompaction)+1, len(entries))
		if err := a.applyAndCommit(entries[:entryCount]); err != nil {
			return err
		}
		entries = entries[entryCount:]
	}
	return nil
}

func hasCompaction(entry consensus.CommittedEntry) bool {
	return slices.ContainsFunc(entry.Requests, func(request consensus.Request) bool {
		kind, _, _ := openCommand(request.Data) // applyRequest reports the error.
		return kind == commandCompact
	})
}

func (a *Applier) applyAndCommit(entries []consensus.CommittedEntry) error {
	writer := a.store.BeginWrite()
	clusterState, err := a.applyEntries(writer, entries)
	if err != nil {
		writer.Abort()
		return err
	}
	defer a.publishFollowStatus()
	return writer.Commit(mvcc.AppliedState{Index: a.applied.Index, Term: a.applied.Term, ClusterState: clusterState})
}

// applyEntries returns the last cluster state in entries, or nil. It applies the requests in
// groups, and the keys of one group are looked up while the preceding one is applied.
func (a *Applier) applyEntries(writer *mvcc.Writer, entries []consensus.CommittedEntry) (clusterState []byte, err error) {
	a.evaluator.state, a.evaluator.writer = writer, writer
	unchecked := requestCursor{entries: entries}
	nextGroupSize, err := a.prefetchGroup(writer, &unchecked)
	if err != nil {
		return nil, err
	}
	remainingCount := 0
	for _, entry := range entries {
		if entry.Term != a.applied.Term {
			a.leaseTimers.StartTerm(entry.Term)
		}
		a.applied = raftlog.EntryID{Index: entry.Index, Term: entry.Term}
		for index := range entry.Requests {
			if remainingCount == 0 {
				remainingCount = nextGroupSize
				if nextGroupSize, err = a.prefetchGroup(writer, &unchecked); err != nil {
					return nil, err
				}
			}
			remainingCount--
			request := &entry.Requests[index]
			result, err := a.applyRequest(writer, request)
			if err != nil {
				return nil, fmt.Errorf("apply entry %d: %w", entry.Index, err)
			}
			if request.IsLocal {
				request.Result = result
			}
		}
		if entry.ClusterState != nil {
			clusterState = entry.ClusterState
			if err := a.applyClusterChange(writer, entry); err != nil {
				return nil, fmt.Errorf("apply entry %d: %w", entry.Index, err)
			}
		}
		a.recordHash(entry.Index, writer.GetStateHash())
	}
	return clusterState, nil
}

// requestCursor is the request at requestIndex in the first of entries.
type requestCursor struct {
	entries      []consensus.CommittedEntry
	requestIndex int
}

// prefetchGroup checks the next Txn commands of cursor, and starts to look up their keys. It
// returns the number of requests that it covered, which is zero only at the end.
func (a *Applier) prefetchGroup(writer *mvcc.Writer, cursor *requestCursor) (requestCount int, err error) {
	defer a.collector.clearKeys()
	for len(cursor.entries) > 0 && len(a.collector.keys) < mvcc.MaxPrefetchKeyCount/2 {
		entry := &cursor.entries[0]
		if cursor.requestIndex == len(entry.Requests) {
			*cursor = requestCursor{entries: cursor.entries[1:]}
			continue
		}
		if err := a.collector.addCommand(entry.Requests[cursor.requestIndex].Data); err != nil {
			return 0, fmt.Errorf("decode entry %d: %w", entry.Index, err)
		}
		cursor.requestIndex++
		requestCount++
	}
	writer.StartPrefetch(a.collector.keys)
	return requestCount, nil
}

// applyRequest returns a rejection as result, and an error only if apply cannot continue.
func (a *Applier) applyRequest(writer *mvcc.Writer, request *consensus.Request) (result any, err error) {
	kind, fields, err := openCommand(request.Data)
	if err != nil {
		return nil, err
	}
	if a.alarms.Load().isCorrupt && !slices.Contains([]commandKind{commandActivateAlarm, commandDeactivateAlarm, commandChangeAuth, commandAddTokenKey}, kind) {
		return rpctypes.ErrGRPCCorrupt, nil
	}
	if rejection, err := a.checkPermit(writer, kind, fields); rejection != nil || err != nil {
		return rejection, err
	}
	if rejection := a.checkPhase(writer.GetFormat(), kind); rejection != nil {
		return rejection, nil //nolint:nilerr // A rejection is a result.
	}
	switch kind {
	case commandFollow:
		clear(a.leaseWriters[:]) // The command can attach any key to any lease.
		return a.applyFollow(writer, fields, request)
	case commandTxn:
		return a.applyTxn(writer, fields, request)
	case commandCompact:
		return applyCompact(writer, fields)
	case commandChangeTenant:
		return a.applyTenantChange(writer, fields)
	case commandGrantLease, commandGrantTenantLease:
		return a.applyGrantLease(writer, fields, kind == commandGrantTenantLease)
	case commandRemoveLeases:
		return a.applyRemoveLeases(writer, fields)
	case commandActivateAlarm, commandDeactivateAlarm:
		return a.applyAlarm(writer, fields, kind == commandActivateAlarm)
	case commandChangeAuth:
		return a.applyAuthChange(writer, fields)
	case commandAddTokenKey:
		return a.applyTokenKey(writer, fields)
	default:
		return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformedCommand, kind)
	}
}

func (a *Applier) applyTxn(writer *mvcc.Writer, fields decoder, request *consensus.Request) (any, error) {
	var t transaction
	if hasPut := fields.readTxnCommand(&t); hasPut && a.alarms.Load().isOutOfSpace {
		return rpctypes.ErrGRPCNoSpace, nil
	} else if hasPut {
		if rejection := a.checkQuotaVersion(fields.data); rejection != nil {
			return rejection, nil //nolint:nilerr // A rejection is a result.
		}
	}
	if rejection, err := checkServiceKey(writer, &t); rejection != nil || err != nil {
		return rejection, err
	}
	e := &a.evaluator
	e.commandPosition, e.growth = request.Position, a.tenants.BeginTxnGrowth(writer)
	if err := e.planRootTransaction(&t); err != nil || e.rejection != nil {
		return e.rejection, err
	}
	if e.growth != nil {
		if rejection, err := recordGrowth(writer, e.growth, fields.data); rejection != nil || err != nil {
			return rejection, err
		}
	}
	if err := writer.CrossRevisionGap(); err != nil {
		return nil, err
	}
	var result *TxnResult
	if request.IsLocal {
		result = new(TxnResult)
	}
	if err := e.executeTransaction(&t, result); err != nil {
		return nil, err
	}
	revision := writer.EndRevision()
	if err := updateServiceKeys(writer, &t, e.choices[0].succeeded); err != nil {
		return nil, err
	}
	if result == nil {
		return nil, nil
	}
	result.Revision = revision
	if e.hasReads {
		var err error
		if result.pin, err = a.store.AcquirePin(e.oldestReadRevision); err != nil {
			return nil, fmt.Errorf("pin uncompacted revision %d: %w", e.oldestReadRevision, err)
		}
	}
	return result, nil
}

// EncodeCompactCommand returns the command that discards the history before revision.
func EncodeCompactCommand(revision mvcc.Revision) []byte {
	return appendSigned(beginCommand(nil, commandCompact), int64(revision))
}

func applyCompact(writer *mvcc.Writer, fields decoder) (any, error) {
	revision := mvcc.Revision(fields.readSigned())
	if !fields.isComplete() {
		return nil, ErrMalformedCommand
	}
	err := writer.Compact(revision)
	switch {
	case errors.Is(err, mvcc.ErrCompacted):
		return rpctypes.ErrGRPCCompacted, nil
	case errors.Is(err, mvcc.ErrFutureRevision):
		return rpctypes.ErrGRPCFutureRev, nil
	}
	return newCommandResult(writer, 0), err
}

func newCommandResult(writer *mvcc.Writer, affectedCount int) CommandResult {
	revision, _ := writer.GetRevisions()
	return CommandResult{Revision: revision, AffectedCount: affectedCount}
}
