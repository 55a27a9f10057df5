package api

import (
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/server/rpc"
)

// movesPagesKey is the metadata of a client that has one connection for each member, and sends a page elsewhere after errMemberSlower.
const movesPagesKey = "levee-moves-pages"

// watchMoveInterval limits how often a lagging member interrupts the watches of a client that has no other.
const watchMoveInterval = 30 * time.Second

var (
	errMemberSlower  = status.Error(codes.Unavailable, "levee: other members serve lists faster; use another member")
	errMemberLagging = errors.New("this member is far behind the others; use another member")
)

// spreadList returns the refusal of a list that another member should serve, or nil. Only clientv3 is known to repeat one.
func (s *Server) spreadList(stream Stream, request *pb.RangeRequest, isStreamed bool) error {
	call, isGRPC := unwrapStream(stream).(*rpc.Stream)
	switch {
	case !isGRPC || !isList(request) || !hasClientV3Metadata(call) || getFollowRole(call) != "":
	case isStreamed:
		// Package client moves its streams by itself, and its repetition would return to this member.
		if request.Limit <= 0 && len(call.GetMetadata(listInfoKey)) == 0 && s.Balancer.RefuseStream(call.GetClientID(), request) {
			return refuseStream(call, errMemberSlower)
		}
	case request.Limit > 0 && request.Revision > 0 && s.Balancer.RefusePage(call.GetClientID(), request):
		if len(call.GetMetadata(movesPagesKey)) > 0 {
			return errMemberSlower
		}
		return errRedirected
	}
	return nil
}

// spreadWatch returns the refusal of a new watch stream that another member should serve, or nil.
func (s *Server) spreadWatch(stream Stream) error {
	if !isClientV3(stream) || getFollowRole(stream) != "" || len(stream.GetMetadata(orderedProgressKey)) > 0 ||
		!s.Balancer.RefuseWatch(stream.GetClientID(), s.Executor.IsLagging(s.stopping)) {
		return nil
	}
	waitForWatchRequest(stream)
	return errMemberSlower
}

// newLaggingWatchMover returns a function that runs periodically. It ends the streams of clientv3 while the member is far behind a majority.
func (s *Server) newLaggingWatchMover() (moveWatches func()) {
	moves := &rate.Sometimes{Interval: watchMoveInterval}
	return func() {
		if s.Executor.IsLagging(s.stopping) {
			moves.Do(func() {
				s.Logger.Warn("ending the watches of clientv3, because the member is far behind the others; check its CPU limit and its disk")
				s.WatchHub.MoveStreams(errMemberLagging)
			})
		}
	}
}

// sendRange answers a Range or a RangeStream with send, unless another member should.
func (s *Server) sendRange(stream Stream, request *pb.RangeRequest, isStreamed bool, send func(scan.Stream) error) error {
	if err := s.spreadList(stream, request, isStreamed); err != nil {
		return err
	}
	output := scan.Stream(stream)
	if isList(request) {
		metered := s.Balancer.MeterList(stream)
		defer metered.Close()
		output = metered
	}
	if err := s.prepareRange(stream, request); err != nil {
		return err
	}
	return send(output)
}

// isList reports whether the response to request can have many keys.
func isList(request *pb.RangeRequest) bool {
	return len(request.RangeEnd) > 0 && request.Limit != 1 && !request.CountOnly
}

// unwrapStream returns the stream of the transport.
func unwrapStream(stream Stream) Stream {
	if guarded, isWrapped := stream.(*guardedStream); isWrapped {
		stream = guarded.Stream
	}
	if redirecting, isWrapped := stream.(redirectingStream); isWrapped {
		stream = redirecting.Stream
	}
	return stream
}

// redirectsStreams reports whether the member can use up the only repetition of a RangeStream.
func (s *Server) redirectsStreams() bool {
	return s.redirection.isDelayed.Load() || s.CheckServable() != nil || s.Executor.CheckPrimary() != nil
}
