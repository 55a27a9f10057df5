package watch

import (
	"bytes"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// automaticWatchID in a create request lets the server choose the ID.
	automaticWatchID = 0
	// noWatchID marks a refused create request, and progress of the whole stream.
	noWatchID = -1

	// These reasons are etcd's.
	reasonEmptyRange       = "mvcc: watcher range is empty"
	reasonDuplicateWatchID = "mvcc: duplicate watch ID provided on the WatchStream"
)

type commandKind int

const (
	commandCreate commandKind = iota
	commandRefuse
	commandCancel
	commandProgress
)

// command is a validated request. Only a commandCreate holds memory of a size
// that the client chose, and its watcher's reservation pays for it.
type command struct {
	kind          commandKind
	watcher       *watcher
	keyRange      mvcc.KeyRange
	refusalReason string
	watchID       int64
}

func (c *command) release() {
	if c.watcher != nil {
		c.watcher.reservation.Release()
		c.watcher.stream.reservedWatcherCount.Add(-1)
	}
}

// runReceiver returns when the stream has ended, or after the client's
// half-close, which does not end it.
func (s *stream) runReceiver() {
	for {
		command, err := s.receiveCommand()
		if err != nil {
			if !errors.Is(err, io.EOF) {
				s.cancel(err)
			}
			return
		}
		if command == nil {
			continue
		}
		select {
		case s.commands <- command:
			s.wakeSender()
		case <-s.ctx.Done():
			command.release()
			return
		}
	}
}

// receiveCommand returns nil for a request of an unknown kind, which etcd also ignores.
func (s *stream) receiveCommand() (*command, error) {
	var request pb.WatchRequest
	reservation, err := s.transport.Receive(&request)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	switch {
	case request.GetCreateRequest() != nil:
		return s.prepareCreate(request.GetCreateRequest())
	case request.GetCancelRequest() != nil:
		return &command{kind: commandCancel, watchID: request.GetCancelRequest().WatchId}, nil
	case request.GetProgressRequest() != nil:
		return &command{kind: commandProgress}, nil
	}
	return nil, nil
}

// prepareCreate waits for the watcher's memory, while the sender continues to
// serve the running watchers.
func (s *stream) prepareCreate(request *pb.WatchCreateRequest) (*command, error) {
	if request.StartRevision < 0 {
		return &command{kind: commandRefuse, refusalReason: rpctypes.ErrCompacted.Error()}, nil
	}
	key := request.Key
	if len(key) == 0 {
		key = []byte{0}
	}
	keyRange := mvcc.NewKeyRange(key, request.RangeEnd)
	if keyRange.IsEmpty() {
		return &command{kind: commandRefuse, refusalReason: reasonEmptyRange}, nil
	}

	costBytes := int64(watcherOverheadBytes + len(keyRange.Start) + len(keyRange.End))
	reservation, err := s.hub.options.WatcherPool.Reserve(s.ctx, s.transport.GetClientID(), costBytes)
	// Clients retry a failed stream by themselves, but that would restart its other watches.
	// A watcher larger than the pool is refused at once, and a retry cannot succeed.
	if errors.Is(err, budget.ErrExhausted) && (s.reservedWatcherCount.Load() > 0 || costBytes > s.hub.options.WatcherPool.GetLimitBytes()) {
		return &command{kind: commandRefuse, refusalReason: rpctypes.ErrTooManyRequests.Error()}, nil
	}
	if err != nil {
		return nil, err
	}
	s.reservedWatcherCount.Add(1)
	return &command{kind: commandCreate, keyRange: cloneKeyRange(keyRange), watcher: &watcher{
		stream: s, reservation: reservation, id: request.WatchId, startRevision: mvcc.Revision(request.StartRevision),
		omitsPuts:        slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		omitsDeletes:     slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
		includesPrevious: request.PrevKv, acceptsFragments: request.Fragment, notifiesProgress: request.ProgressNotify,
	}}, nil
}

// cloneKeyRange returns a copy that does not retain the request.
func cloneKeyRange(keyRange mvcc.KeyRange) mvcc.KeyRange {
	end := bytes.Clone(keyRange.End)
	if keyRange.IsSingleKey() {
		return mvcc.KeyRange{Start: end[:len(end)-1], End: end}
	}
	return mvcc.KeyRange{Start: bytes.Clone(keyRange.Start), End: end}
}

func (s *stream) executeCommand(c *command) error {
	switch c.kind {
	case commandCreate:
		if c.watcher.id != automaticWatchID && s.watchers[c.watcher.id] != nil {
			c.release()
			return s.refuseCreate(reasonDuplicateWatchID)
		}
		return s.createWatcher(c.watcher, c.keyRange)
	case commandRefuse:
		return s.refuseCreate(c.refusalReason)
	case commandCancel:
		if w := s.watchers[c.watchID]; w != nil {
			return s.cancelWatcher(w, &pb.WatchResponse{Header: s.newCurrentHeader()})
		}
	case commandProgress:
		s.requestProgress()
	}
	return nil
}

func (s *stream) newCurrentHeader() *pb.ResponseHeader {
	current, _ := s.hub.options.Store.GetRevisions()
	return &pb.ResponseHeader{Revision: int64(current)}
}

func (s *stream) refuseCreate(reason string) error {
	return s.sendResponse(&pb.WatchResponse{Header: s.newCurrentHeader(), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason})
}

func (s *stream) createWatcher(w *watcher, keyRange mvcc.KeyRange) error {
	if w.id == automaticWatchID {
		for s.watchers[s.nextWatchID] != nil {
			s.nextWatchID++
		}
		w.id = s.nextWatchID
		s.nextWatchID++
	}
	s.watchers[w.id] = w
	current, compacted := s.hub.addWatcher(w, keyRange)
	s.addProgressWatcher(w, current)
	if err := s.sendResponse(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(current)}, WatchId: w.id, Created: true}); err != nil {
		// An eviction reports only the watches that the client knows.
		s.removeWatcher(w)
		return err
	}
	// Only a new watcher is held to the logical compaction revision. A running
	// one continues for as long as its events exist.
	if w.startRevision != 0 && w.startRevision < compacted {
		return s.cancelCompacted(w)
	}
	w.startsAtCompaction = w.includesPrevious && w.startRevision == compacted
	return nil
}

// cancelWatcher completes response as the cancellation of w, and sends it.
func (s *stream) cancelWatcher(w *watcher, response *pb.WatchResponse) error {
	response.WatchId, response.Canceled = w.id, true
	err := s.sendResponse(response)
	if err == nil {
		s.removeWatcher(w)
	}
	return err
}

func (s *stream) cancelCompacted(w *watcher) error {
	// The previous values of the compaction revision's own events can count as
	// compacted. The response always names a revision at which the watch can restart.
	_, compacted := s.hub.options.Store.GetRevisions()
	next, _ := w.getBacklog(compacted)
	compacted = max(compacted, next.Revision+1)
	s.hub.metrics.compactedWatchers.Inc()
	// Like etcd's, this response has no revision in its header.
	return s.cancelWatcher(w, &pb.WatchResponse{
		Header: &pb.ResponseHeader{}, CompactRevision: int64(compacted),
		CancelReason: "mvcc: required revision has been compacted; " + formatDeliveredRevision(w.getDeliveredRevision()),
	})
}
