package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// movesPagesKey is the metadata that lets a member refuse a page with errMemberSlower. It refuses one page at most twice.
const movesPagesKey = "levee-moves-pages"

var errMemberSlower = status.Error(codes.Unavailable, "levee: other members serve lists faster; use another member")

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
	// historyID is zero until a member has stated it.
	historyID uint64
}

// listFinisher is a Cache, or a View that embeds one.
type listFinisher interface{ setListComplete(bool) }

func (s *session) newList(minModRevision int64, visit func(*mvccpb.KeyValue) error) *list {
	return &list{session: s, minModRevision: minModRevision, visit: visit, nextKey: []byte(s.request.Key)}
}

// resetView returns the function that passes a listed key-value to the view.
func (s *session) resetView() func(*mvccpb.KeyValue) error {
	s.isViewCommitted = false
	s.view.Reset()
	var event mvccpb.Event
	return func(keyValue *mvccpb.KeyValue) error {
		event.Kv = keyValue
		return s.applyEvent(&event)
	}
}

// commitList commits the key-values since resetView.
func (s *session) commitList(position Position, historyID uint64) error {
	if finisher, isFinisher := s.view.(listFinisher); isFinisher {
		finisher.setListComplete(true)
		// A View that embeds the Cache can fail before it calls the Cache's Commit.
		defer finisher.setListComplete(false)
	}
	s.historyID = historyID
	return s.commitPosition(position)
}

func (s *session) listAllKeys(ctx context.Context) error {
	for {
		l := s.newList(0, s.resetView())
		var err error
		if s.request.PageSize > 0 {
			err = l.receivePages(ctx)
		} else {
			err = s.callWithRetries(ctx, listCall, l.receiveStream)
		}
		if err == nil {
			err = s.commitList(l.position, l.historyID)
			// The list supersedes a checkpoint, also if a restore has lowered the cluster's revision.
			if setter, isSetter := s.view.(startRevisionSetter); isSetter && err == nil {
				setter.setStartRevision(0)
			}
			return err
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

// adoptInfo is adoptPosition for the listInfo of a stream.
func (l *list) adoptInfo(info *listInfo) error {
	if err := checkHistoryID(l.historyID, info.historyID); err != nil {
		return cmp.Or(l.adoptPosition(info.position), err)
	}
	if l.position == (Position{}) {
		l.historyID = info.historyID
	}
	return l.adoptPosition(info.position)
}

// receiveStream reads the rest of the list.
func (l *list) receiveStream(ctx context.Context, call *memberCall) error {
	if l.keyCount > 0 && l.position == (Position{}) {
		return fmt.Errorf("%w: the server failed before it stated the list's revision", ErrFullListRequired)
	}
	request, previousKeyCount := l.newRequest(), l.keyCount
	stream, info, err := l.session.client.openRangeStream(ctx, call.connection, request)
	switch {
	case err != nil:
	case info != nil:
		call.listCount.Store(int64(info.otherListCount) + 1)
		err = l.adoptInfo(info)
	case l.minModRevision != 0:
		err = errRollbackUndetectable
	}
	var last *pb.RangeResponse
	for err == nil {
		var message rawMessage
		if err = call.receiveMessage(stream, &message); errors.Is(err, io.EOF) {
			return l.checkLastChunk(request, last, l.keyCount-previousKeyCount)
		} else if err == nil {
			call.isViewBusy.Store(true)
			last, err = message.decodeChunk(l.addKeyValue)
			call.isViewBusy.Store(false)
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
	if s.isMirror {
		// A page has no listInfo.
		if err := s.callWithRetries(ctx, unaryCall, func(ctx context.Context, call *memberCall) error {
			info, err := s.client.fetchListInfo(ctx, call.connection, s.request.Key)
			if err == nil {
				l.historyID = info.historyID
			}
			return err
		}); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	for totalCount := int64(0); ; s.rotateEndpoint() {
		request, previousKeyCount := l.newRequest(), l.keyCount
		request.Limit = s.request.PageSize
		var (
			message rawMessage
			isMoved bool
		)
		if err := s.callWithRetries(ctx, unaryCall, func(ctx context.Context, call *memberCall) error {
			err := call.connection.Invoke(metadata.AppendToOutgoingContext(ctx, movesPagesKey, "1"), pb.KV_Range_FullMethodName, request, &message, s.client.getCallOptions()...)
			if isMoved = errors.Is(err, errMemberSlower); isMoved {
				return nil
			}
			return err
		}); err != nil {
			return err
		} else if isMoved {
			continue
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

// rotateEndpoint selects the next endpoint whose last unary call has not failed, if there is one.
func (s *session) rotateEndpoint() {
	for range len(s.hasFailed) + 1 {
		if s.endpoint = s.client.getNextEndpoint(s.endpoint); !s.hasFailed[s.endpoint] {
			return
		}
	}
}

func getPosition(header *pb.ResponseHeader) Position {
	return Position{ClusterID: header.GetClusterId(), Revision: header.GetRevision()}
}
