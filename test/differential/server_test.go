package differential

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	callTimeout = 30 * time.Second
	// sentinelWatchID is always open, because etcd ignores a progress request on a stream without a watch.
	sentinelWatchID       = 1 << 40
	progressRetryInterval = 10 * time.Millisecond
)

// server is the client side of one of the two servers.
type server struct {
	connection *grpc.ClientConn
	keepAlives pb.Lease_LeaseKeepAliveClient
	watches    pb.Watch_WatchClient
	// watchResponses is closed, after watchError is set, when the watch stream ends.
	watchResponses chan *pb.WatchResponse
	watchError     error
	// transcripts holds what each watch ID received since the last comparison. How events are
	// grouped into responses depends on timing, so each event is a response of its own here.
	transcripts map[int64][]*pb.WatchResponse
}

// openStreams opens the server's streams, which end with ctx.
func openStreams(ctx context.Context, connection *grpc.ClientConn) (s *server, err error) {
	s = &server{connection: connection, watchResponses: make(chan *pb.WatchResponse, 1<<16), transcripts: map[int64][]*pb.WatchResponse{}}
	if s.keepAlives, err = pb.NewLeaseClient(connection).LeaseKeepAlive(ctx); err != nil {
		return nil, err
	}
	if s.watches, err = pb.NewWatchClient(connection).Watch(ctx); err != nil {
		return nil, err
	}
	go func() {
		defer close(s.watchResponses)
		for {
			response, err := s.watches.Recv()
			if s.watchError = err; err != nil {
				return
			}
			s.watchResponses <- response
		}
	}()
	return s, s.sendWatchRequest(newWatchCreate(&pb.WatchCreateRequest{Key: []byte("sentinel"), WatchId: sentinelWatchID}))
}

// invoke returns the normalized response to request, or the status of its failure. emptyResponse gives the response's type.
func (s *server) invoke(ctx context.Context, method string, request, emptyResponse proto.Message) proto.Message {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response := proto.Clone(emptyResponse)
	var err error
	switch method {
	case pb.KV_RangeStream_FullMethodName:
		err = s.mergeRangeStream(ctx, request.(*pb.RangeRequest), response)
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		if err = s.keepAlives.SendMsg(request); err == nil {
			err = s.keepAlives.RecvMsg(response)
		}
	default:
		err = s.connection.Invoke(ctx, method, request, response)
	}
	if status.Code(err) == codes.Internal {
		return status.New(codes.Internal, "").Proto() // The protobuf library varies the text of its errors.
	}
	if err != nil {
		return status.Convert(err).Proto()
	}
	normalizeResponse(request, response)
	return response
}

func (s *server) mergeRangeStream(ctx context.Context, request *pb.RangeRequest, merged proto.Message) error {
	stream, err := pb.NewKVClient(s.connection).RangeStream(ctx, request)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			proto.Merge(merged, chunk.RangeResponse)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func newWatchCreate(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

func newWatchCancel(watchID int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}}
}

// sendWatchRequest returns when the server has processed request. A request may
// have no response, so a create that must be rejected follows it.
func (s *server) sendWatchRequest(request *pb.WatchRequest) error {
	remainingCreateCount := 1
	if request.GetCreateRequest() != nil {
		remainingCreateCount++
	}
	if err := errors.Join(s.watches.Send(request), s.watches.Send(newWatchCreate(&pb.WatchCreateRequest{StartRevision: -1}))); err != nil {
		return err
	}
	return s.receiveUntil(nil, func(response *pb.WatchResponse) bool {
		if response.Created {
			remainingCreateCount--
		}
		return remainingCreateCount == 0
	})
}

// waitForCompactedWatch waits until the server has cancelled watchID for compaction.
func (s *server) waitForCompactedWatch(watchID int64) error {
	isCompacted := func(*pb.WatchResponse) bool {
		transcript := s.transcripts[watchID]
		return len(transcript) != 0 && transcript[len(transcript)-1].CompactRevision != 0
	}
	if isCompacted(nil) {
		return nil
	}
	return s.receiveUntil(nil, isCompacted)
}

// waitForWatches waits until every watch has received its events up to revision.
func (s *server) waitForWatches(revision int64) error {
	requestProgress := func() error {
		return s.watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	}
	if err := requestProgress(); err != nil {
		return err
	}
	return s.receiveUntil(requestProgress, func(response *pb.WatchResponse) bool {
		return response.WatchId == -1 && !response.Created && response.Header.GetRevision() == revision
	})
}

// receiveUntil records watch responses until isLast accepts one. It calls retry, unless that is nil, while it waits.
func (s *server) receiveUntil(retry func() error, isLast func(*pb.WatchResponse) bool) error {
	timeout := time.After(callTimeout)
	for {
		select {
		case response, isOpen := <-s.watchResponses:
			if !isOpen {
				return fmt.Errorf("watch stream ended: %w", s.watchError)
			}
			if s.recordWatchResponse(response); isLast(response) {
				return nil
			}
		case <-time.After(progressRetryInterval):
			if retry != nil {
				if err := retry(); err != nil {
					return err
				}
			}
		case <-timeout:
			return fmt.Errorf("the expected watch response did not arrive within %s", callTimeout)
		}
	}
}

func (s *server) recordWatchResponse(response *pb.WatchResponse) {
	transcript := s.transcripts[response.WatchId]
	for index := range response.Events {
		transcript = append(transcript, &pb.WatchResponse{Events: response.Events[index : index+1]})
	}
	if response.Created || response.Canceled {
		normalizeWatchStatus(response)
		transcript = append(transcript, response)
	}
	s.transcripts[response.WatchId] = transcript
}
