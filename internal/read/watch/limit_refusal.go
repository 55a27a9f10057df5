package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// newLimitRefusal refuses request for a reason that etcd does not have: a limit, or lack of memory. The stream's
// other watches continue. A client with stopsAfterRefusal gets a creation and then a cancellation, which need no watcher.
func (s *Stream) newLimitRefusal(request *pb.WatchCreateRequest, reason string) *command {
	if !s.stopsAfterRefusal {
		return &command{kind: commandRefuse, refusalReason: reason}
	}
	return &command{kind: commandCreateRefused, refusalReason: reason, watchID: request.WatchId, firstRevision: mvcc.Revision(request.StartRevision)}
}

// createRefusedWatch executes a commandCreateRefused, and makes its cancellation the next command.
func (s *Stream) createRefusedWatch(c *command) *pb.WatchResponse {
	if s.isDuplicateWatchID(c.watchID) {
		return s.newRefusal(reasonDuplicateWatchID)
	}
	c.kind, c.watchID = commandCancelRefused, s.assignWatchID(c.watchID)
	s.prependCommand(c)
	current, _ := s.hub.options.Store.GetRevisions()
	return &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(s.getCreatedRevision(c.firstRevision, current))}, WatchId: c.watchID, Created: true}
}
