package follow

import (
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// Reader reads the snapshots and changes of a live Levee cluster. Each call continues on another member after a
// transient failure, until its context ends. It is safe for concurrent use.
type Reader struct{ source *source }

// OpenReader connects to cluster, and prints retries and progress to output. It uses a standby only if no cluster that serves answers.
// The caller must call Close.
func OpenReader(ctx context.Context, cluster Cluster, output io.Writer) (*Reader, error) {
	connection, err := openConnection(string(changes.ArchivedRole), cluster, &reporter{output: output})
	if err != nil {
		return nil, err
	}
	connection.retriesExhaustion = true
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	source, err := identifySource(ctx, connection)
	if err == nil && source.wasFollowing.Load() {
		if index := slices.Index(cluster.Endpoints, FindServingEndpoint(ctx, cluster)); index >= 0 {
			connection.clusterID.Store(0)
			connection.memberIndex.Store(uint64(index))
			source, err = identifySource(ctx, connection)
		}
	}
	if err == nil && !source.isLevee {
		err = errors.New("--endpoints must name a Levee cluster of release 0.5.0 or later")
	}
	if err != nil {
		connection.close()
		return nil, err
	}
	return &Reader{source: source}, nil
}

// Close closes the connections.
func (r *Reader) Close() { r.source.close() }

// GetClusterID returns the ID that the cluster had at OpenReader. The reads of revisions fail once it has another.
func (r *Reader) GetClusterID() uint64 { return r.source.getClusterID() }

// GetHistoryID returns the history ID that the cluster had at OpenReader. Once it has another, DownloadSnapshot, ReadAuthChange
// and WatchRevisions return ErrHistoryIDChanged.
func (r *Reader) GetHistoryID() uint64 { return r.source.historyID.Load() }

// ReadRevision returns a revision that includes every write that was acknowledged before the call.
// It returns ErrHistoryDiverged if that is below a revision which r has read or watched.
func (r *Reader) ReadRevision(ctx context.Context) (mvcc.Revision, error) {
	return r.source.readRevision(ctx)
}

// ReadCompleteRevision is ReadRevision with the time of the call. For a standby, it is the time until which that has its source's writes.
func (r *Reader) ReadCompleteRevision(ctx context.Context) (CompleteRevision, error) {
	return r.source.readCompleteRevision(ctx)
}

// DownloadSnapshot writes a backup to path. After an error, the next call uses another member.
func (r *Reader) DownloadSnapshot(ctx context.Context, path string) error {
	err := r.source.downloadSnapshot(ctx, path)
	if err != nil {
		r.source.memberIndex.Add(1)
	}
	return err
}

// ListLeases includes every lease that was granted before the call and still exists.
func (r *Reader) ListLeases(ctx context.Context) ([]mvcc.LeaseID, error) {
	return r.source.listLeaseIDs(ctx)
}

// LimitConfirmedRevision returns the highest revision up to limit whose revokes the next ListLeases reflects. That is limit, except for a standby.
func (r *Reader) LimitConfirmedRevision(ctx context.Context, limit mvcc.Revision) (mvcc.Revision, error) {
	return r.source.limitConfirmedRevision(ctx, limit)
}

// ReadLeaseTTLs returns the granted TTL of each of ids in seconds, also after an error. It is zero if the lease is removed or was not read.
func (r *Reader) ReadLeaseTTLs(ctx context.Context, ids []mvcc.LeaseID) ([]int64, error) {
	return r.source.readLeaseTTLs(ctx, ids)
}

// MayBeProvisional reports whether a result of ReadLeaseTTLs can be the one that a standby has until it has copied the lease's TTL.
func (r *Reader) MayBeProvisional(ttlSeconds int64) bool {
	return r.source.mayBeProvisional(ttlSeconds)
}

// ReadAuthStatus returns a status that differs after every change of a user or a role.
func (r *Reader) ReadAuthStatus(ctx context.Context) (*pb.AuthStatusResponse, error) {
	return r.source.readAuthStatus(ctx)
}

// ReadAuthChange returns the changes.SetAuth of the current users and roles.
func (r *Reader) ReadAuthChange(ctx context.Context) (changes.Change, error) {
	return callUnary(ctx, r.source.connection, func(ctx context.Context, member *grpc.ClientConn) (changes.Change, error) {
		if err := r.source.checkMemberHistory(ctx, member); err != nil {
			return changes.Change{}, err
		}
		request, response := changes.Request{Header: changes.Header{Action: changes.ReadAuth}}, &wrapperspb.BytesValue{}
		err := member.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response)
		return changes.Change{Kind: changes.SetAuth, Value: response.Value}, err
	})
}

// ReadTenants returns the value of a changes.SetTenants.
func (r *Reader) ReadTenants(ctx context.Context) ([]byte, error) { return r.source.readTenants(ctx) }

// Revisions is the events of consecutive, whole revisions.
type Revisions struct {
	// Last is the highest of them. It has no event if the cluster has skipped to it.
	Last mvcc.Revision

	// fragments precede finalEvents.
	fragments   *spool
	finalEvents []*mvccpb.Event
}

// VisitEvents calls visit with each event in order. It may be called once.
func (r Revisions) VisitEvents(visit func(*mvccpb.Event) error) error {
	for {
		events := r.finalEvents
		file, _ := r.fragments.takeResponse()
		if file != nil {
			response, err := file.readResponse()
			if err != nil {
				return err
			}
			events = response.Events
		}
		for _, event := range events {
			if err := visit(event); err != nil {
				return err
			}
		}
		if file == nil {
			return nil
		}
	}
}

// WatchRevisions passes each revision from first on to consume once, which must visit the events. A slow consume leaves the backlog
// in the cluster's history. The fragments of a large revision wait in directory. It always returns an error, such as ErrHistoryCompacted.
func (r *Reader) WatchRevisions(ctx context.Context, first mvcc.Revision, directory string, consume func(Revisions) error) error {
	fragments := &spool{directory: directory, changed: wait.NewSignal()}
	defer fragments.close()
	watch := &intervalWatch{source: r.source, next: first, last: noLastRevision, writeResponse: func(response *pb.WatchResponse) error {
		if response.Fragment {
			return fragments.writeResponse(response)
		}
		return consume(Revisions{Last: mvcc.Revision(response.Header.Revision), fragments: fragments, finalEvents: response.Events})
	}}
	return r.source.retry(ctx, watch.receiveEvents)
}
