package roofline

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
)

const (
	// batchBytes leaves room for a header in 32 KiB, above which grpc-go's client clears a 1 MiB buffer for a message.
	batchBytes = 32<<10 - 64
	// sendInterval lets a busy stream's batches fill.
	sendInterval = 40 * time.Millisecond
)

// delivery is either a response, or whole revisions that may have events for a watcher.
type delivery struct {
	response *pb.WatchResponse
	watcher  *watcher
	events   []*event
}

type watchStream struct {
	serverCall
	// wakeup holds a value if the queue may have grown.
	wakeup wait.Signal
	mutex  sync.Mutex
	queue  []delivery
}

func (s *watchStream) enqueue(added delivery) {
	s.mutex.Lock()
	s.queue = append(s.queue, added)
	s.mutex.Unlock()
	s.wakeup.Notify()
}

func (s *server) serveWatch(call serverCall) error {
	stream := &watchStream{serverCall: call, wakeup: wait.NewSignal()}
	ctx, cancel := context.WithCancel(call.Context())
	defer cancel()
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer call.Interrupt()
	receiver.Go(func() {
		defer cancel()
		for requestIndex := int64(0); ; requestIndex++ {
			request := &pb.WatchRequest{}
			if err := call.receiveMessage(request); err != nil {
				s.store.removeStream(stream)
				return
			}
			s.store.applyWatchRequest(stream, request, requestIndex)
		}
	})
	for {
		select {
		case <-stream.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := stream.sendQueue(); err != nil {
			return err
		}
		time.Sleep(sendInterval)
	}
}

func (s *store) removeStream(stream *watchStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchers.removeWatchers(func(candidate *watcher) bool { return candidate.stream == stream })
}

// applyWatchRequest gives newID to a watcher that request creates.
func (s *store) applyWatchRequest(stream *watchStream, request *pb.WatchRequest, newID int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header := newHeader(s.revision)
	switch create, cancel := request.GetCreateRequest(), request.GetCancelRequest(); {
	case create != nil:
		added := &watcher{
			id: newID, keys: newKeyRange(create.Key, create.RangeEnd), startRevision: cmp.Or(create.StartRevision, s.revision+1),
			usesPrevious: create.PrevKv, stream: stream,
		}
		s.watchers.addWatcher(added)
		firstIndex, _ := slices.BinarySearchFunc(s.events, added.startRevision, func(e *event, revision int64) int { return cmp.Compare(e.revision, revision) })
		stream.enqueue(delivery{response: &pb.WatchResponse{Header: header, WatchId: newID, Created: true}})
		stream.enqueue(delivery{watcher: added, events: s.events[firstIndex:]})
	case cancel != nil:
		s.watchers.removeWatchers(func(candidate *watcher) bool { return candidate.stream == stream && candidate.id == cancel.WatchId })
		stream.enqueue(delivery{response: &pb.WatchResponse{Header: header, WatchId: cancel.WatchId, Canceled: true}})
	default:
		stream.enqueue(delivery{response: &pb.WatchResponse{Header: header, WatchId: clientv3.InvalidWatchID}})
	}
}

// eventBatch is a watch response under construction.
type eventBatch struct {
	watcher   *watcher
	revision  int64
	sizeBytes int
	buffers   [][]byte
}

func (s *watchStream) sendQueue() (err error) {
	s.mutex.Lock()
	queue := s.queue
	s.queue = nil
	s.mutex.Unlock()
	var batch eventBatch
	sendBatch := func() {
		if batch.watcher != nil && err == nil {
			err = s.sendMessage(append(batch.buffers, mustEncode(&pb.WatchResponse{Header: newHeader(batch.revision), WatchId: batch.watcher.id}))...)
		}
		batch = eventBatch{}
	}
	for _, next := range queue {
		if next.response != nil {
			sendBatch()
			err = cmp.Or(err, s.sendMessage(mustEncode(next.response)))
		}
		for _, event := range next.events {
			if !next.watcher.keys.containsKey(event.key) {
				continue
			}
			encoded := event.getEncoding(next.watcher.usesPrevious)
			if next.watcher != batch.watcher || event.revision != batch.revision && batch.sizeBytes+len(encoded) > batchBytes {
				sendBatch()
			}
			batch = eventBatch{next.watcher, event.revision, batch.sizeBytes + len(encoded), append(batch.buffers, encoded)}
		}
	}
	sendBatch()
	return err
}
