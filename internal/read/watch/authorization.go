package watch

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
)

// errPermissionsChanged ends a stream whose client then resumes every watch, of which only the forbidden ones are refused.
var errPermissionsChanged = fmt.Errorf("%w: the user's permissions have changed; resume the watches", ErrAborted)

// Authorizer decides which keys a stream may watch. A denial is the text of a status, or "" for allowed keys.
type Authorizer interface {
	// AuthorizeWatch can block. A denial leaves the stream's other watches running, and an error ends it.
	AuthorizeWatch(keys mvcc.KeyRange) (denial string, err error)
	// IsRevoked reports whether TakeRevocation would. It is safe for concurrent use, and does not block.
	IsRevoked() bool
	// TakeRevocation reports whether the user has lost a permission since the previous call. It does not block.
	// needsCredentials means that the stream was authorized without any, and cannot continue.
	TakeRevocation() (isRevoked, needsCredentials bool)
	// ReauthorizeWatch decides again on keys that AuthorizeWatch has allowed. It does not block.
	ReauthorizeWatch(keys mvcc.KeyRange) (denial string)
}

// revocationState belongs to the sender. Once a stream has it, a queued create request can have been authorized before a revocation.
type revocationState struct {
	// forbiddenWatchers have yet to receive their cancellations, which precede every other response.
	forbiddenWatchers []forbiddenWatcher
}

func (s *Stream) hasForbiddenWatchers() bool {
	return s.revocation != nil && len(s.revocation.forbiddenWatchers) > 0
}

type forbiddenWatcher struct {
	*watcher
	denial string
}

// CheckRevocations makes the streams whose users have lost a permission authorize their watches again. A stream with events does so by itself.
func (h *Hub) CheckRevocations() {
	h.visitStreams(func(s *Stream) {
		if s.authorizer != nil && s.authorizer.IsRevoked() {
			s.wakeSender()
		}
	})
}

// authorizeCreate returns no refusal and no denial if the stream may watch keys. grpc-proxy resumes its watches with their
// first credentials, and drops a refusal. If those have become invalid or have lost the permission, the watch is therefore created, and then canceled with denial.
func (s *Stream) authorizeCreate(request *pb.WatchCreateRequest, keys mvcc.KeyRange) (refusal *command, denial string, err error) {
	if s.authorizer == nil {
		return nil, "", nil
	}
	denial, err = s.authorizer.AuthorizeWatch(keys)
	if denial == "" || s.mayDropDenial(s.isProxyRequest(request)) && request.StartRevision != 0 {
		return nil, denial, err
	}
	return &command{kind: commandDeny, refusalReason: denial}, "", nil
}

// ShouldEndAtDenial reports whether the denial of a new watch should end the stream: its client would drop a refusal, and has no other watch.
func (s *Stream) ShouldEndAtDenial() bool {
	return s.dropsRefusals && s.reservedWatcherCount.Load() == 0
}

// denyWatch returns etcd's refusal. python3-etcd3 takes that for a watch with noWatchID, and reports only a compaction of a watch, which therefore follows.
func (s *Stream) denyWatch(denial string) *pb.WatchResponse {
	if s.dropsRefusals {
		s.prependCommand(&command{kind: commandCancelDenied, refusalReason: denial})
	}
	return s.newRefusal(denial)
}

// createAuthorizedWatcher executes a commandCreate, unless a revocation has overtaken it.
func (s *Stream) createAuthorizedWatcher(c *command) *pb.WatchResponse {
	denial := c.refusalReason
	if denial == "" && s.revocation != nil && s.authorizer != nil {
		denial = s.authorizer.ReauthorizeWatch(c.keyRange)
	}
	if denial != "" && !s.mayDropDenial(c.watcher.isProxy) {
		c.release()
		return s.denyWatch(denial)
	}
	// grpc-proxy sends the watches of all users with the token of one, so a client that may list the keys repeats a
	// watch without a permission. deliverBatch cancels that one after delayCancellation, which paces the client.
	if denial != "" && c.refusalReason != rpctypes.ErrGRPCPermissionDenied.Error() {
		s.queueForbiddenWatcher(c.watcher, denial)
	}
	return s.createWatcher(c.watcher, c.keyRange, c.firstRevision)
}

// queueForbiddenWatcher makes the cancellation of w the next step. It requires that hasForbiddenWatchers is false.
func (s *Stream) queueForbiddenWatcher(w *watcher, denial string) {
	s.revocation = &revocationState{forbiddenWatchers: []forbiddenWatcher{{w, denial}}}
}

// checkRevocation precedes each step outside a large revision. A round reads its revision in an earlier step than
// any of its events, so no watcher gets an event that was committed after it became forbidden.
func (s *Stream) checkRevocation() {
	if s.authorizer == nil || s.hasForbiddenWatchers() {
		return
	}
	isRevoked, needsCredentials := s.authorizer.TakeRevocation()
	if needsCredentials {
		s.End(errPermissionsChanged)
	}
	if !isRevoked || needsCredentials {
		return
	}
	s.revocation = new(revocationState)
	for _, w := range s.watchers {
		if denial := s.authorizer.ReauthorizeWatch(w.group.keyRange); denial != "" {
			s.revocation.forbiddenWatchers = append(s.revocation.forbiddenWatchers, forbiddenWatcher{w, denial})
		}
	}
	if s.hasForbiddenWatchers() && s.needsEndOfStream() {
		s.End(errPermissionsChanged)
	}
}

// needsEndOfStream reports whether the client would miss the cancellation of a forbidden watcher.
// etcd cancels a running watch only as compacted. At any other reason clientv3 closes the channel without
// an error, and python3-etcd3 does nothing. A caller of the gateway may wait for the end of the response.
func (s *Stream) needsEndOfStream() bool {
	forbidden := s.revocation.forbiddenWatchers
	switch s.clientKind {
	case Patroni:
		return false // writeResponse ends its stream.
	case NonGRPCClient:
		return len(forbidden) == len(s.watchers)
	default:
		return !s.reportsCancellations && slices.ContainsFunc(forbidden, func(w forbiddenWatcher) bool { return !s.mayDropDenial(w.isProxy) })
	}
}

// cancelNextForbidden is a step of any state outside a large revision.
func (s *Stream) cancelNextForbidden() (waitReason, error) {
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	state := s.revocation
	forbidden := state.forbiddenWatchers[0]
	if state.forbiddenWatchers = state.forbiddenWatchers[1:]; len(state.forbiddenWatchers) == 0 {
		state.forbiddenWatchers = nil
	}
	s.removeWatcher(forbidden.watcher)
	s.notifiedWatchers = slices.DeleteFunc(s.notifiedWatchers, func(w *watcher) bool { return w.isRemoved })
	response := &pb.WatchResponse{Header: s.newCurrentHeader(), WatchId: forbidden.id, Canceled: true, CancelReason: forbidden.denial}
	if forbidden.isProxy {
		// A compaction is the only error that grpc-proxy forwards.
		response.CompactRevision = response.Header.Revision
	}
	return waitNone, s.writeResponse(p, response)
}
