// Package execute runs the requests that this member receives. It refuses what must be refused, proposes
// writes as commands of package apply, and evaluates a Txn without writes locally.
//
// Errors that a client causes are etcd's rpctypes errors, unwrapped.
package execute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

// Node is the part of consensus.Node that the Executor uses.
type Node interface {
	ProposeWithOptions(ctx context.Context, data []byte, options consensus.ProposalOptions) (result any, err error)
	VisitUnappliedRequests(ctx context.Context, term uint64, visit func(data []byte)) error
	WaitLinearizable(ctx context.Context) error
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
}

// DefaultMaxKeyBytes is the default of Options.MaxKeyBytes.
const DefaultMaxKeyBytes = 8 << 10

// ErrKeyTooLarge means that a request was refused, because it puts a key above Options.MaxKeyBytes.
var ErrKeyTooLarge = errors.New("key is too large")

// Options configures an Executor. Node, Applier and Store are required.
type Options struct {
	Node Node
	// Applier is the state machine of Node, and Store is its store.
	Applier *apply.Applier
	Store   *mvcc.Store
	// Scheduler runs the compares of read-only Txns.
	Scheduler *admission.Scheduler
	// MaxKeyBytes limits the key of a Put. The index keeps the first and the last key of each of its
	// files in memory, so keys must stay far smaller than a file.
	MaxKeyBytes int
	// GetSmallestBudgetBytes returns the lowest memory budget of any member. If it is nil, only Store limits the keys.
	GetSmallestBudgetBytes func() int64
	// Space is nil if nothing limits the data.
	Space SpaceLimit
	// Backlog, if not nil, limits the unapplied writes.
	Backlog *BacklogMonitor
	// MaxProposedBytes, if not zero, is the size of the commands that Node replicates at one time.
	MaxProposedBytes int64
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Executor runs the requests that this member receives. It is safe for concurrent use.
type Executor struct {
	node    Node
	applier *apply.Applier
	store   *mvcc.Store
	space   SpaceLimit
	logger  *slog.Logger

	getSmallestBudgetBytes func() int64
	maxKeyBytes            int
	scheduler              *admission.Scheduler
	// writeGate holds the cost of the unapplied Txns, and largeTxnGate the one whose cost is unknown.
	writeGate, largeTxnGate *admission.Gate
	backlog                 *BacklogMonitor
	abandonedWrites         abandonedWrites
}

// NewExecutor returns an Executor.
func NewExecutor(options Options) *Executor {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	writeGate := newWriteGate(options.Backlog, options.MaxProposedBytes)
	largeTxnGate := admission.NewGate(admission.GateOptions{Window: 1})
	writeGate.RegisterMetrics(options.Registerer, "write")
	largeTxnGate.RegisterMetrics(options.Registerer, "large_txn")
	return &Executor{
		node:    options.Node,
		applier: options.Applier,
		store:   options.Store,
		space:   options.Space,
		logger:  options.Logger,

		getSmallestBudgetBytes: options.GetSmallestBudgetBytes,
		maxKeyBytes:            cmp.Or(options.MaxKeyBytes, DefaultMaxKeyBytes),
		scheduler:              cmp.Or(options.Scheduler, admission.NewScheduler(1)),
		writeGate:              writeGate,
		largeTxnGate:           largeTxnGate,
		backlog:                options.Backlog,
		abandonedWrites:        abandonedWrites{node: options.Node, gate: writeGate},
	}
}

// ExecuteTxn runs request, which has passed ValidateTxn. A request without
// writes bypasses the log. The caller must release the result.
func (e *Executor) ExecuteTxn(ctx context.Context, client budget.ClientID, request *pb.TxnRequest) (*apply.TxnResult, error) {
	summary := apply.SummarizeTxn(request)
	summary.SetRole(getTxnRole(ctx))
	command := apply.EncodeTxnCommand(request, summary)
	switch {
	case summary.HasPut:
		if err := waitForExpansion(ctx, func() bool { return e.hasPutWithReusedLease(request) }); err != nil {
			return nil, err
		}
		if err := e.admitPuts(ctx, summary.LargestPutKeyBytes, len(command)); err != nil {
			return nil, err
		}
	case !summary.HasDelete:
		return e.executeReadOnlyTxn(ctx, client, command, summary.UnboundedReads, apply.IsSerializable(request))
	}
	result, err := e.proposeTxn(ctx, client, command, &summary)
	if err == nil && summary.HasDelete {
		if err := e.countDeletedKeys(ctx, client, result); err != nil {
			result.Release()
			return nil, err
		}
	}
	return result, err
}

// admitPuts refuses or delays a command of sizeBytes that has Puts.
func (e *Executor) admitPuts(ctx context.Context, largestKeyBytes, sizeBytes int) error {
	if err := e.checkKeySize(largestKeyBytes); err != nil {
		return err
	}
	return e.admitStoredPuts(ctx, largestKeyBytes, sizeBytes)
}

// admitStoredPuts is admitPuts without --max-key-bytes, which does not apply to keys that another cluster has accepted.
func (e *Executor) admitStoredPuts(ctx context.Context, largestKeyBytes, sizeBytes int) error {
	if err := e.admitGrowth(ctx, int64(sizeBytes)); err != nil {
		return err
	}
	if err := e.admitKey(largestKeyBytes); err != nil {
		return err
	}
	return e.store.AdmitWrite(ctx, sizeBytes)
}

// Compact discards the history before revision, and returns the store's
// revision. If isPhysical, it waits until this member has reclaimed the history.
func (e *Executor) Compact(ctx context.Context, revision mvcc.Revision, isPhysical bool) (mvcc.Revision, error) {
	result, err := proposeCommand[apply.CommandResult](ctx, e.node, apply.EncodeCompactCommand(revision))
	if err == nil && isPhysical {
		err = e.store.WaitForReclamation(ctx, revision)
	}
	return result.Revision, err
}

// proposeCommand commits command with the permit of ctx, and returns its result or its rejection.
func proposeCommand[Result any](ctx context.Context, node Node, command []byte) (Result, error) {
	return proposeWithOptions[Result](ctx, node, command, consensus.ProposalOptions{})
}

func proposeWithOptions[Result any](ctx context.Context, node Node, command []byte, options consensus.ProposalOptions) (Result, error) {
	if err := apply.ValidateProposal(command); err != nil {
		return convertResult[Result](nil, err)
	}
	return convertResult[Result](node.ProposeWithOptions(ctx, apply.AddPermit(command, auth.GetPermit(ctx)), options))
}

func convertResult[Result any](applied any, err error) (result Result, _ error) {
	if err != nil {
		return result, err
	}
	switch typed := applied.(type) {
	case error:
		return result, typed
	case Result:
		return typed, nil
	default:
		return result, fmt.Errorf("command has a result of type %T, expected %T", applied, result)
	}
}
