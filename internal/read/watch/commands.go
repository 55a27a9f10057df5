package watch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// automaticWatchID in a create request lets the server choose the ID.
	automaticWatchID = 0
	// noWatchID marks a refused create request, and progress of the whole stream.
	noWatchID = -1
	// maxQueuedCommandCount bounds the requests that were received and not yet answered.
	maxQueuedCommandCount = 8

	// These reasons are etcd's.
	reasonEmptyRange       = "mvcc: watcher range is empty"
	reasonDuplicateWatchID = "mvcc: duplicate watch ID provided on the WatchStream"
)

type commandKind int

const (
	commandCreate commandKind = iota
	commandRefuse
	commandDeny
	commandCancelDenied
	commandCancel
	commandProgress
)

// command is a validated request. Only a commandCreate holds memory of a size
// that the client chose, and its watcher's reservation covers it.
type command struct {
	kind     commandKind
	watcher  *watcher
	keyRange mvcc.KeyRange
	// firstRevision is the result of skipUnchangedHistory.
	firstRevision mvcc.Revision
	// refusalReason, in a commandCreate, cancels the watcher as soon as it is created.
	refusalReason string
	watchID       int64
}

func (c *command) release() {
	if c.watcher != nil {
		c.watcher.stream.releaseWatcherCharges(c.watcher)
	}
}

// HandleRequest receives one request and queues it for the sender. The client's half-close does not end the stream.
func (s *Stream) HandleRequest() error {
	command, err := s.receiveCommand()
	if errors.Is(err, io.EOF) {
		return nil
	}
	if command == nil {
		return err
	}
	return s.queueCommand(command)
}

func (s *Stream) queueCommand(command *command) error {
	defer s.wakeSender()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.commands) >= maxQueuedCommandCount && !s.isEnded {
		s.waitForSenderLocked()
	}
	if command.kind == commandCancel {
		s.pendingCancelCount++
	}
	s.commands = append(s.commands, command)
	return s.err
}

func (s *Stream) waitForSenderLocked() {
	// Nothing else notices the end of the transport during this wait.
	stop := context.AfterFunc(s.transport.Context(), func() { s.fail(s.transport.Context().Err()) })
	s.changed.Wait()
	stop()
}

// receiveCommand returns nil for a request of an unknown kind, which etcd also ignores, and for one that it passes to startProxyCreate.
func (s *Stream) receiveCommand() (*command, error) {
	var request pb.WatchRequest
	reservation, err := s.transport.Receive(&request)
	if err != nil {
		return nil, err
	}
	if create := request.GetCreateRequest(); create != nil {
		s.pendingEviction.Store(nil)
		// Clients match the responses to their create requests by order.
		s.proxyCreate.Wait()
		if s.needsProxyCreate(create) {
			s.startProxyCreate(create, reservation)
			return nil, nil
		}
	}
	defer reservation.Release()
	switch {
	case request.GetCreateRequest() != nil:
		return s.prepareCreate(request.GetCreateRequest(), s.hub.options.WatcherPool.Reserve)
	case request.GetCancelRequest() != nil:
		return &command{kind: commandCancel, watchID: request.GetCancelRequest().WatchId}, nil
	case request.GetProgressRequest() != nil:
		return &command{kind: commandProgress}, nil
	}
	return nil, nil
}

// reserveFunction is Reserve or ReserveWithoutTimeout of Options.WatcherPool.
type reserveFunction func(ctx context.Context, client budget.ClientID, sizeBytes int64) (*budget.Reservation, error)

// prepareCreate waits for the watcher's memory, while the sender continues to
// serve the running watchers.
func (s *Stream) prepareCreate(request *pb.WatchCreateRequest, reserveBytes reserveFunction) (*command, error) {
	if request.StartRevision < 0 {
		return &command{kind: commandRefuse, refusalReason: rpctypes.ErrCompacted.Error()}, nil
	}
	key := request.Key
	if len(key) == 0 {
		key = []byte{0}
	}
	keyRange := mvcc.NewKeyRange(key, request.RangeEnd)
	refusal, denial, err := s.authorizeCreate(request, keyRange)
	if refusal != nil || err != nil {
		return refusal, err
	}
	if keyRange.IsEmpty() {
		return &command{kind: commandRefuse, refusalReason: reasonEmptyRange}, nil
	}

	isForeign, err := s.isForeignRevision(mvcc.Revision(request.StartRevision))
	if err != nil {
		return nil, err
	}
	isProxy := s.isProxyRequest(request)
	firstRevision, err := s.skipUnchangedHistory(keyRange, mvcc.Revision(request.StartRevision))
	if err != nil {
		return nil, err
	}
	costBytes := int64(watcherOverheadBytes + len(keyRange.Start) + len(keyRange.End))
	reservation, err := reserveBytes(s.transport.Context(), s.transport.GetClientID(), costBytes)
	// Clients retry a failed stream by themselves, but that would restart its other watches.
	// A watcher larger than the pool is refused at once, and a retry cannot succeed.
	if errors.Is(err, budget.ErrExhausted) && !s.dropsRefusals && (s.reservedWatcherCount.Load() > 0 || costBytes > s.hub.options.WatcherPool.GetLimitBytes()) {
		return &command{kind: commandRefuse, refusalReason: rpctypes.ErrTooManyRequests.Error()}, nil
	}
	if err != nil {
		return nil, err
	}
	if denial == "" {
		if denial, err = s.countWatcher(); err != nil {
			reservation.Release()
			return nil, err
		}
	}
	// grpc-proxy drops a refusal, so its watch is created and then canceled.
	if denial != "" && !s.mayDropDenial(isProxy) {
		reservation.Release()
		return &command{kind: commandRefuse, refusalReason: denial}, nil
	}
	if isProxy {
		s.hasProxyWatcher.Store(true)
	}
	if s.reservedWatcherCount.Add(1) > 1 || isProxy {
		s.isShared.Store(true)
	}
	if denial == "" && s.mayBeBackup(keyRange) {
		s.hub.backupSlots.addStream(s)
	}
	return &command{kind: commandCreate, keyRange: cloneKeyRange(keyRange), firstRevision: firstRevision, refusalReason: denial, watcher: &watcher{
		stream: s, reservation: reservation, id: request.WatchId, startRevision: mvcc.Revision(request.StartRevision),
		acceptsFragments: request.Fragment, notifiesProgress: request.ProgressNotify, isProxy: isProxy, hasForeignRevision: isForeign, isDenied: denial != "",
		filter: history.Filter{
			OmitsPuts:        slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
			OmitsDeletes:     slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
			IncludesPrevious: request.PrevKv,
		},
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

// executeNextCommand is a step of stateCommands.
func (s *Stream) executeNextCommand() (waitReason, error) {
	s.mutex.Lock()
	hasCommand := len(s.commands) > 0
	s.mutex.Unlock()
	if !hasCommand || s.round.commandCount == maxQueuedCommandCount {
		s.beginRound()
		return waitNone, nil
	}
	// A command takes effect only once its response can be written, so an eviction reports the watches that the client knows.
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	s.round.commandCount++
	if response := s.executeCommand(s.takeCommand()); response != nil {
		// Running watches keep their stream, because their resumption could fail.
		if s.stopsAfterRefusal && response.Created && response.Canceled && s.reservedWatcherCount.Load() == 0 {
			defer s.End(errWatchRefused)
		}
		return waitNone, s.writeResponse(p, response)
	}
	p.discard()
	return waitNone, nil
}

// prependCommand gives the running command a second response. Only the sender may call it.
func (s *Stream) prependCommand(c *command) {
	defer s.wakeSender()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commands = slices.Insert(s.commands, 0, c)
}

func (s *Stream) takeCommand() *command {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.commands[0]
	s.commands = slices.Delete(s.commands, 0, 1)
	s.changed.Broadcast()
	return c
}

// executeCommand returns the response to c, or nil if it has none yet.
func (s *Stream) executeCommand(c *command) *pb.WatchResponse {
	switch c.kind {
	case commandCreate:
		if s.isDuplicateWatchID(c.watcher.id) {
			c.release()
			return s.newRefusal(reasonDuplicateWatchID)
		}
		return s.createAuthorizedWatcher(c)
	case commandRefuse:
		return s.newRefusal(c.refusalReason)
	case commandDeny:
		return s.denyWatch(c.refusalReason)
	case commandCancelDenied:
		header := s.newCurrentHeader()
		return &pb.WatchResponse{Header: header, WatchId: noWatchID, Canceled: true, CancelReason: c.refusalReason, CompactRevision: header.Revision}
	case commandCancel:
		defer s.finishCancel()
		if w := s.watchers[c.watchID]; w != nil {
			if s.pendingEviction.Load() != nil {
				revision := w.getEvictionRevision(s.hub.getPublishedRevision())
				s.canceledRevision = &revision
			}
			s.removeWatcher(w)
			return &pb.WatchResponse{Header: s.newCurrentHeader(), WatchId: w.id, Canceled: true}
		}
	case commandProgress:
		s.requestProgress()
	}
	return nil
}

func (s *Stream) newCurrentHeader() *pb.ResponseHeader {
	current, _ := s.hub.options.Store.GetRevisions()
	return &pb.ResponseHeader{Revision: int64(current)}
}

func (s *Stream) newRefusal(reason string) *pb.WatchResponse {
	return &pb.WatchResponse{Header: s.newCurrentHeader(), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason}
}

func (s *Stream) isDuplicateWatchID(requestedID int64) bool {
	return requestedID != automaticWatchID && s.watchers[requestedID] != nil
}

func (s *Stream) assignWatchID(requestedID int64) int64 {
	if requestedID != automaticWatchID {
		return requestedID
	}
	for s.watchers[s.nextWatchID] != nil {
		s.nextWatchID++
	}
	s.nextWatchID++
	return s.nextWatchID - 1
}

func (s *Stream) createWatcher(w *watcher, keyRange mvcc.KeyRange, firstRevision mvcc.Revision) *pb.WatchResponse {
	w.id = s.assignWatchID(w.id)
	s.watchers[w.id] = w
	current, compacted := s.hub.addWatcher(w, keyRange, firstRevision)
	s.addProgressWatcher(w, current)
	// Only a new watcher is held to the logical compaction revision. A running
	// one continues for as long as its events exist.
	w.isCompacted = w.isDenied || w.hasForeignRevision || (firstRevision != 0 && firstRevision < max(compacted, s.getGapEnd(w)))
	// etcd sends an event of the compaction revision without its previous value.
	// Kubernetes' storage suite requires the watch to fail. grpc-proxy sets prev_kv whether or not its client did.
	if !w.isProxy {
		w.filter.CompactedRevision = compacted
	} else if w.isCompacted {
		s.delayCancellation(w)
	}
	return &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(s.getCreatedRevision(w.startRevision, current))}, WatchId: w.id, Created: true}
}

// getGapEnd returns the end of the revision gap in which w resumes, or zero. Such a client has seen changes that this store lacks.
func (s *Stream) getGapEnd(w *watcher) mvcc.Revision {
	gap, _ := s.hub.options.Store.GetRevisionGaps().Find(w.startRevision - 1)
	return gap.End
}

func (s *Stream) cancelCompacted(w *watcher) (waitReason, error) {
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	// The previous values of the compaction revision's own events can count as
	// compacted. The response always names a revision at which the watch can restart.
	current, compacted := s.hub.options.Store.GetRevisions()
	compacted = max(compacted, w.getQuery(compacted).From.Revision+1, s.getGapEnd(w))
	if w.hasForeignRevision {
		compacted = current
	}
	s.hub.metrics.compactedWatchers.Inc()
	s.removeWatcher(w)
	// Like etcd's, this response has no revision in its header.
	return waitNone, s.writeResponse(p, &pb.WatchResponse{
		Header: &pb.ResponseHeader{}, WatchId: w.id, Canceled: true, CompactRevision: int64(compacted),
		CancelReason: "mvcc: required revision has been compacted; " + formatDeliveredRevision(w.getDeliveredRevision()),
	})
}
