package record

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/bench/verify/history"
)

// WatchStream is an open Watch call. It is stalled while nobody calls
// ReceiveResponse. Only RequestProgress, HasReached and Cancel may be called
// concurrently.
type WatchStream struct {
	call   *activeCall
	stream pb.Watch_WatchClient
	// sendMutex serializes the sends on stream.
	sendMutex sync.Mutex
	record    history.WatchStream
	isEnded   bool
	// positionMutex protects the fields below against HasReached.
	positionMutex sync.Mutex
	// nextRevisions holds the start revision with which each watch would resume.
	nextRevisions []int64
	// isActive has an element for each answered create request.
	isActive []bool
}

// RequireLeader makes a member end the context's streams when it has no leader.
func RequireLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

// OpenWatchStream creates the watches on a new stream. The caller must call Close.
func (c *Client) OpenWatchStream(ctx context.Context, watches ...history.Watch) *WatchStream {
	s := &WatchStream{call: c.beginCall(ctx), record: history.WatchStream{Watches: slices.Clone(watches)}}
	for _, watch := range watches {
		s.nextRevisions = append(s.nextRevisions, watch.StartRevision)
	}
	var err error
	if s.stream, err = pb.NewWatchClient(c.connection).Watch(s.call.ctx); err != nil {
		s.endStream(err)
		return s
	}
	// The server may stop reading until its responses are received. This
	// goroutine ends with the stream.
	s.sendMutex.Lock()
	go func() {
		defer s.sendMutex.Unlock()
		for i, watch := range s.record.Watches {
			if s.stream.Send(buildCreateRequest(watch, int64(i+1))) != nil {
				return // Recv returns the stream's error.
			}
		}
	}()
	return s
}

func buildCreateRequest(watch history.Watch, watchID int64) *pb.WatchRequest {
	request := &pb.WatchCreateRequest{
		Key: []byte(watch.Keys.Start), RangeEnd: []byte(watch.Keys.End), StartRevision: watch.StartRevision,
		PrevKv: watch.ReturnsPrevious, Fragment: watch.AllowsFragments, ProgressNotify: true, WatchId: watchID,
	}
	if watch.OmitsPuts {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_NOPUT)
	}
	if watch.OmitsDeletes {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_NODELETE)
	}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

// RequestProgress sends a progress request, which the server may ignore.
func (s *WatchStream) RequestProgress() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.stream != nil {
		_ = s.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	}
}

// ReceiveResponse returns the next response, or false if the stream has ended.
func (s *WatchStream) ReceiveResponse() (history.WatchResponse, bool) {
	if s.isEnded {
		return history.WatchResponse{}, false
	}
	message, err := s.stream.Recv()
	if err != nil {
		s.endStream(err)
		return history.WatchResponse{}, false
	}
	response := history.WatchResponse{
		ReceiveTime: s.call.client.recorder.GetTime(), WatchID: message.WatchId, HeaderRevision: message.GetHeader().GetRevision(),
		IsCreated: message.Created, IsCanceled: message.Canceled, IsFragment: message.Fragment,
		CompactRevision: message.CompactRevision, CancelReason: message.CancelReason,
	}
	for _, event := range message.Events {
		response.Events = append(response.Events, convertEvent(event))
		s.call.client.recorder.observeRevision(event.Kv.GetModRevision())
	}
	s.call.client.recorder.observeRevision(response.HeaderRevision)
	s.record.Responses = append(s.record.Responses, response)
	s.advanceWatches(&response)
	return response, true
}

// advanceWatches tracks the positions from which a client resumes. It ignores
// malformed responses, which the checker reports.
func (s *WatchStream) advanceWatches(response *history.WatchResponse) {
	s.positionMutex.Lock()
	defer s.positionMutex.Unlock()
	index := int(response.WatchID - 1)
	switch {
	case response.IsCreated:
		if index = len(s.isActive); index < len(s.nextRevisions) {
			s.isActive = append(s.isActive, !response.IsCanceled)
			if s.nextRevisions[index] == 0 && !response.IsCanceled {
				s.nextRevisions[index] = response.HeaderRevision + 1
			}
		}
	case response.WatchID == history.BroadcastWatchID:
		for i, isActive := range s.isActive {
			if isActive {
				s.nextRevisions[i] = response.HeaderRevision + 1
			}
		}
	case index < 0 || index >= len(s.isActive) || response.IsFragment:
	case response.IsCanceled:
		s.isActive[index] = false
		s.nextRevisions[index] = max(s.nextRevisions[index], response.CompactRevision+1)
	case response.IsProgress():
		s.nextRevisions[index] = response.HeaderRevision + 1
	default:
		s.nextRevisions[index] = response.Events[len(response.Events)-1].KeyValue.ModRevision + 1
	}
}

// HasReached reports whether every watch has either ended or delivered
// everything up to revision.
func (s *WatchStream) HasReached(revision int64) bool {
	s.positionMutex.Lock()
	defer s.positionMutex.Unlock()
	for i, isActive := range s.isActive {
		if isActive && s.nextRevisions[i] <= revision {
			return false
		}
	}
	return len(s.isActive) == len(s.nextRevisions)
}

// GetResumedWatches returns the watches that continue this stream: after an
// eviction, from the revision that its error names, and after a compaction,
// from the revision after it.
func (s *WatchStream) GetResumedWatches() []history.Watch {
	watches := slices.Clone(s.record.Watches)
	for i := range watches {
		watches[i].StartRevision = s.nextRevisions[i]
		if s.record.Error != nil && i < len(s.isActive) && s.isActive[i] {
			if revision, isPresent := history.ParseLastDeliveredRevision(s.record.Error.Message); isPresent {
				watches[i].StartRevision = max(watches[i].StartRevision, revision+1)
			}
		}
	}
	return watches
}

// Cancel makes ReceiveResponse fail.
func (s *WatchStream) Cancel() { s.call.cancel() }

// Close ends the stream if it is still open, and returns its record.
func (s *WatchStream) Close() history.WatchStream {
	if !s.isEnded {
		s.call.cancel()
		s.endStream(context.Canceled)
	}
	return s.record
}

func (s *WatchStream) endStream(err error) {
	s.isEnded, s.record.Call = true, s.call.endCall(err)
	s.call.client.recorder.UpdateHistory(func(h *history.History) { h.WatchStreams = append(h.WatchStreams, s.record) })
}
