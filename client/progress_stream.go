package client

import (
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// routedProgressInterval is below maxSilence, so the answers take the place of health checks.
const routedProgressInterval = maxSilence - candidateInterval

// A progressStream is a watch stream of clientv3. clientv3 resumes a watch after the last revision that it has received, which may be
// compacted by then. So the stream requests progress, withholds the answers, and passes each idle watch's latest on before an error.
type progressStream struct {
	grpc.ClientStream
	// receiveErr is returned after the withheld progress. It belongs to the caller of RecvMsg.
	receiveErr error
	// sendMutex orders the requests of the program and of requestProgress.
	sendMutex    sync.Mutex
	isSendClosed bool

	// mutex protects the fields below.
	mutex   sync.Mutex
	watches map[int64]*watchProgress
	// passesProgress is set once the program has requested progress itself.
	passesProgress bool
}

type watchProgress struct {
	// isRequested means that a progress request has followed the watch's creation. etcd's answer to an earlier one may not cover it.
	isRequested bool
	// withheld is nil unless it is newer than the watch's last response.
	withheld *pb.ResponseHeader
}

// newProgressStream takes the result of opening a watch stream.
func newProgressStream(opened grpc.ClientStream, err error) (grpc.ClientStream, error) {
	if err != nil {
		return nil, err
	}
	return &progressStream{ClientStream: opened}, nil
}

// requestProgress runs until the stream ends. Without its requests, nothing is withheld.
func (s *progressStream) requestProgress() {
	if !hasOrderedProgress(s) {
		return
	}
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for ctx := s.Context(); sleepFor(ctx, routedProgressInterval); {
		s.mutex.Lock()
		for _, watch := range s.watches {
			watch.isRequested = true
		}
		s.mutex.Unlock()
		s.sendMutex.Lock()
		hasEnded := s.isSendClosed || s.ClientStream.SendMsg(request) != nil
		if s.sendMutex.Unlock(); hasEnded {
			return
		}
	}
}

func (s *progressStream) SendMsg(message any) error {
	if request, isRequest := message.(*pb.WatchRequest); isRequest && request.GetProgressRequest() != nil {
		s.mutex.Lock()
		s.passesProgress = true
		s.mutex.Unlock()
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.ClientStream.SendMsg(message)
}

func (s *progressStream) CloseSend() error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isSendClosed = true
	return s.ClientStream.CloseSend()
}

func (s *progressStream) RecvMsg(message any) error {
	response, isResponse := message.(*pb.WatchResponse)
	if !isResponse {
		return s.ClientStream.RecvMsg(message)
	}
	for s.receiveErr == nil {
		if s.receiveErr = s.ClientStream.RecvMsg(response); s.receiveErr == nil && s.recordResponse(response) {
			return nil
		}
	}
	if status.Code(s.receiveErr) == codes.Unavailable && s.takeWithheldProgress(response) {
		return nil
	}
	return s.receiveErr
}

// recordResponse reports whether the program receives response.
func (s *progressStream) recordResponse(response *pb.WatchResponse) (isPassed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case response.Canceled:
		delete(s.watches, response.WatchId)
	case response.WatchId == clientv3.InvalidWatchID && len(response.Events) == 0:
		for _, watch := range s.watches {
			if watch.withheld = nil; watch.isRequested && !s.passesProgress {
				watch.withheld = response.Header
			}
		}
		return s.passesProgress
	case s.watches[response.WatchId] != nil:
		s.watches[response.WatchId].withheld = nil
	case response.Created:
		if s.watches == nil {
			s.watches = map[int64]*watchProgress{}
			go s.requestProgress()
		}
		s.watches[response.WatchId] = new(watchProgress)
	}
	return true
}

// takeWithheldProgress sets response to the progress of one watch, and reports whether there was one.
func (s *progressStream) takeWithheldProgress(response *pb.WatchResponse) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for watchID, watch := range s.watches {
		if delete(s.watches, watchID); watch.withheld != nil {
			response.Reset()
			response.WatchId, response.Header = watchID, watch.withheld
			return true
		}
	}
	return false
}
