package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// A list reads the session's range at one revision, over any number of members.
type list struct {
	session *session
	// minModRevision, if not zero, selects the keys that changed after the session's position.
	minModRevision int64
	visit          func(*mvccpb.KeyValue) error
	// position is zero until a member has stated it.
	position Position
	// nextKey is the lowest key above those that were visited, and keyCount is their number.
	nextKey  []byte
	keyCount int64
	balancer balancer
}

// listFinisher is a Cache, or a View that embeds one.
type listFinisher interface{ setListComplete(bool) }

func (s *session) newList(minModRevision int64, visit func(*mvccpb.KeyValue) error) *list {
	return &list{session: s, minModRevision: minModRevision, visit: visit, nextKey: []byte(s.request.Key), balancer: balancer{client: s.client, probedKey: s.request.Key}}
}

func (s *session) listAllKeys(ctx context.Context) error {
	for {
		s.view.Reset()
		var event mvccpb.Event
		l := s.newList(0, func(keyValue *mvccpb.KeyValue) error {
			event.Kv = keyValue
			return s.applyEvent(&event)
		})
		var err error
		if s.request.PageSize > 0 {
			err = l.receivePages(ctx)
		} else {
			err = s.callWithRetries(ctx, l.receiveStream)
		}
		if err == nil {
			if finisher, isFinisher := s.view.(listFinisher); isFinisher {
				finisher.setListComplete(true)
				// A View that embeds the Cache can fail before it calls the Cache's Commit.
				defer finisher.setListComplete(false)
			}
			return s.commitPosition(l.position)
		} else if !requiresFullList(err) {
			return err
		}
		s.backOff(ctx, err)
	}
}

// newRequest returns the request for the rest of the list.
func (l *list) newRequest() *pb.RangeRequest {
	return &pb.RangeRequest{Key: bytes.Clone(l.nextKey), RangeEnd: []byte(l.session.request.RangeEnd), Revision: l.position.Revision, MinModRevision: l.minModRevision}
}

// adoptPosition takes the position that a response states. Only the first response's revision is that of the list.
func (l *list) adoptPosition(position Position) error {
	if position.Revision <= 0 {
		return fmt.Errorf("%w: a list has revision %d", ErrInvalidResponse, position.Revision)
	}
	if l.position == (Position{}) {
		l.position = position
	}
	if l.minModRevision != 0 {
		return l.session.position.checkClusterID(position.ClusterID)
	}
	return l.position.checkClusterID(position.ClusterID)
}

func (l *list) addKeyValue(keyValue *mvccpb.KeyValue) error {
	if bytes.Compare(keyValue.Key, l.nextKey) < 0 || !l.session.request.containsKey(keyValue.Key) {
		return fmt.Errorf("%w: listed key %q is outside [%q, %q)", ErrInvalidResponse, keyValue.Key, l.nextKey, l.session.request.RangeEnd)
	}
	l.nextKey = append(append(l.nextKey[:0], keyValue.Key...), lowestKey...)
	l.keyCount++
	l.session.backoff = 0
	return l.visit(keyValue)
}

// receiveStream reads the rest of the list, unless the balancer finds a better member first.
func (l *list) receiveStream(ctx context.Context, connection *grpc.ClientConn) error {
	betterEndpoint, err := runUntilMoved(ctx, func(ctx context.Context) error { return l.receiveChunks(ctx, connection) },
		func(ctx context.Context) string { return l.balancer.waitForBetterEndpoint(ctx, l.session.endpoint) })
	switch {
	case err == nil || !isRetryable(err):
		return err
	case l.keyCount > 0 && l.position == (Position{}):
		l.session.endpoint = l.session.client.getNextEndpoint(l.session.endpoint)
		return fmt.Errorf("%w: the server failed before it stated the list's revision: %s", ErrFullListRequired, err.Error())
	case betterEndpoint != "":
		return moveError{betterEndpoint}
	}
	return err
}

func (l *list) receiveChunks(ctx context.Context, connection *grpc.ClientConn) error {
	request, previousKeyCount := l.newRequest(), l.keyCount
	stream, info, err := l.session.client.openRangeStream(ctx, connection, request)
	switch {
	case err != nil:
	case info != nil:
		l.balancer.listCount.Store(int64(info.otherListCount) + 1)
		err = l.adoptPosition(info.position)
	case l.minModRevision != 0:
		err = errRollbackUndetectable
	}
	var last *pb.RangeResponse
	for err == nil {
		var message rawMessage
		if err = stream.RecvMsg(&message); errors.Is(err, io.EOF) {
			return l.checkLastChunk(request, last, l.keyCount-previousKeyCount)
		} else if err == nil {
			l.balancer.receivedBytes.Add(int64(message.buffers.Len()))
			l.balancer.isViewBusy.Store(true)
			last, err = message.decodeChunk(l.addKeyValue)
			l.balancer.isViewBusy.Store(false)
		}
	}
	return err
}

func (l *list) checkLastChunk(request *pb.RangeRequest, last *pb.RangeResponse, keyCount int64) error {
	position := getPosition(last.GetHeader())
	if err := l.adoptPosition(position); err != nil {
		return err
	}
	if request.Revision == 0 && position != l.position || last.More || l.minModRevision == 0 && last.Count != keyCount {
		return fmt.Errorf("%w: a stream of %d keys at revision %d ends with revision=%d, count=%d and more=%t",
			ErrInvalidResponse, keyCount, l.position.Revision, position.Revision, last.Count, last.More)
	}
	return nil
}

func (l *list) receivePages(ctx context.Context) error {
	s := l.session
	for totalCount := int64(0); ; s.rotateEndpoint() {
		request, previousKeyCount := l.newRequest(), l.keyCount
		request.Limit = s.request.PageSize
		var message rawMessage
		if err := s.callUnary(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
			return connection.Invoke(ctx, pb.KV_Range_FullMethodName, request, &message, s.client.getCallOptions()...)
		}); err != nil {
			return err
		}
		page, err := message.decodePage(l.addKeyValue)
		if err != nil {
			return err
		}
		if err := l.adoptPosition(getPosition(page.Header)); err != nil {
			return err
		}
		if request.Revision == 0 {
			totalCount = page.Count
		}
		keyCount, remainingCount := l.keyCount-previousKeyCount, totalCount-previousKeyCount
		if page.Count != remainingCount || keyCount != min(request.Limit, remainingCount) || page.More != (keyCount < remainingCount) {
			return fmt.Errorf("%w: a page with limit %d has %d of the remaining %d keys, count=%d and more=%t",
				ErrInvalidResponse, request.Limit, keyCount, remainingCount, page.Count, page.More)
		}
		if !page.More {
			return nil
		}
	}
}

func getPosition(header *pb.ResponseHeader) Position {
	return Position{ClusterID: header.GetClusterId(), Revision: header.GetRevision()}
}
