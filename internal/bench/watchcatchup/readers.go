package watchcatchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
)

// progressRequestInterval repeats a progress request, which etcd drops while a watch is behind.
const progressRequestInterval = 100 * time.Millisecond

var errWrongAnswer = errors.New("wrong answer")

// watch is one catch-up. runWatch sets the fields from eventCount on.
type watch struct {
	expected         *expectedRange
	includesPrevious bool
	startDelay       time.Duration

	eventCount int
	duration   time.Duration
	isCurrent  bool
}

// runWatch returns once w has every expected event, and then a progress notification without a further event.
func (s *session) runWatch(ctx context.Context, w *watch) (err error) {
	if err := wait.SleepFor(ctx, w.startDelay); err != nil {
		return err
	}
	startTime := time.Now()
	defer func() { w.duration = time.Since(startTime) }()
	connection, err := s.dialMember()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, connection.Close()) }()
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		return err
	}
	key, rangeEnd := s.keyspace.FormatRange(w.expected.keyRange)
	request := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd), StartRevision: s.loadRevision + 1, PrevKv: w.includesPrevious}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}); err != nil {
		return err
	}
	for isFirst := true; isFirst || w.eventCount < len(w.expected.events); isFirst = false {
		if err := w.receiveResponse(stream); err != nil {
			return err
		}
	}
	go func() {
		// The end of the connection fails Send.
		for stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil {
			time.Sleep(progressRequestInterval)
		}
	}()
	err = w.receiveResponse(stream)
	w.isCurrent = err == nil
	return err
}

func (w *watch) receiveResponse(stream pb.Watch_WatchClient) error {
	response, err := stream.Recv()
	if err != nil {
		return err
	}
	remaining := w.expected.events[w.eventCount:]
	if response.Canceled || len(response.Events) > len(remaining) {
		return fmt.Errorf("%w: the watch of %v got canceled=%t and %d events, expected at most %d", errWrongAnswer, w.expected.keyRange, response.Canceled, len(response.Events), len(remaining))
	}
	for index, event := range response.Events {
		expected := remaining[index]
		if key := w.expected.keys[expected.keyOffset]; !expected.matches(event, key, w.includesPrevious) {
			return fmt.Errorf("%w: event of %q at revision %d, expected %+v of %q", errWrongAnswer, event.Kv.GetKey(), event.Kv.GetModRevision(), expected, key)
		}
	}
	w.eventCount += len(response.Events)
	return nil
}

// startLists starts clientCount clients that list different prefixes, until stopLists returns their first error.
func (s *session) startLists(ctx context.Context, clientCount int, listedBytes *atomic.Int64) (stopLists func() error) {
	prefixes := make([]*expectedRange, s.keyspace.ObjectPrefixCount)
	for index := range prefixes {
		prefixes[index] = s.replayJournal(s.keyspace.GetPrefixRange(index), true)
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for clientIndex := range clientCount {
		group.Go(func() error {
			for index := clientIndex; ; index += clientCount {
				if err := s.listRange(ctx, prefixes[index%len(prefixes)], listedBytes); ctx.Err() != nil && !errors.Is(err, errWrongAnswer) {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

func (s *session) listRange(ctx context.Context, expected *expectedRange, listedBytes *atomic.Int64) (err error) {
	connection, err := s.dialMember()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, connection.Close()) }()
	key, rangeEnd := s.keyspace.FormatRange(expected.keyRange)
	stream, err := pb.NewKVClient(connection).RangeStream(ctx, &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)})
	offset := 0
	skipDeletedKeys := func() (hasKey bool) {
		for offset < len(expected.keys) && expected.finalVersions[offset].version == 0 {
			offset++
		}
		return offset < len(expected.keys)
	}
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = stream.Recv()
		for _, pair := range chunk.GetRangeResponse().GetKvs() {
			if !skipDeletedKeys() || !expected.finalVersions[offset].matches(pair, expected.keys[offset]) {
				return fmt.Errorf("%w: the list of %v has %q with mod_revision %d at offset %d", errWrongAnswer, expected.keyRange, pair.Key, pair.ModRevision, offset)
			}
			offset++
			listedBytes.Add(int64(len(pair.Key) + len(pair.Value)))
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if skipDeletedKeys() {
		return fmt.Errorf("%w: the list of %v lacks %q", errWrongAnswer, expected.keyRange, expected.keys[offset])
	}
	return nil
}
