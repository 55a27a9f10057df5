package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Position identifies one state of one cluster. A restored cluster has another ClusterID.
type Position struct {
	ClusterID uint64
	Revision  int64
}

// View receives the contents of a key range. Its methods run on the goroutine of List or Mirror, which returns their first error.
type View interface {
	// Reset begins a full list. Only the keys that are applied after it belong to the next Commit.
	Reset()
	// Apply passes a listed key as a PUT, or a change. event and everything that it refers
	// to are valid only during the call, because they lie in a receive buffer.
	Apply(event *mvccpb.Event) error
	// Commit states that the view now equals the range at position. It may repeat a position.
	Commit(position Position) error
}

// KeyedView is a View that needs no full list after a compaction. It receives one PUT for each changed key, and one
// DELETE for each deleted key. Those events have no PrevKv, and a DELETE has the revision of the following Commit.
type KeyedView interface {
	View
	// GetKeys returns each key of the last Commit once, in any order.
	GetKeys() iter.Seq[string]
}

// Request selects a key range, and how it is read.
type Request struct {
	// Key and RangeEnd have etcd's meaning: an empty RangeEnd selects Key alone, and "\x00" all keys from Key on.
	Key, RangeEnd string
	// PageSize, if not zero, makes a full list use Range requests with that limit, on the members in turn.
	// It is for etcd before 3.7, which lacks RangeStream.
	PageSize int64
	// OnRetry, if not nil, receives each error from which the call recovers, on the call's goroutine.
	OnRetry func(error)

	// The remaining fields apply only to Mirror.

	// ResumePosition, if not zero, is the position at which the view is exact already, such as one
	// in the program's own database. Mirror commits it again, and continues without a full list if it can.
	ResumePosition Position
	// CheckpointPath, if not empty, is a file in which Mirror saves the view, which must be a PersistentView. A later Mirror
	// loads it, commits its position, and fetches only what has changed. Each Mirror needs its own path.
	CheckpointPath string
	// CheckpointInterval is how often the file is replaced, apart from when Mirror returns. The default is 1 minute.
	CheckpointInterval time.Duration
	// IncludesPreviousValues sets PrevKv in the events of the watch.
	IncludesPreviousValues bool
	// ProgressInterval is how often an idle range commits the current revision. The default is 5 s.
	ProgressInterval time.Duration
}

// NewPrefixRequest returns a request for the keys that start with prefix.
func NewPrefixRequest(prefix string) Request {
	return Request{Key: prefix, RangeEnd: clientv3.GetPrefixRangeEnd(prefix)}
}

// List passes one linearizable list to view, in key order, and commits it. It retries transient errors until
// ctx ends. Others, such as ErrInvalidResponse, end the call.
func (c *Client) List(ctx context.Context, request Request, view View) error {
	return c.runSession(ctx, request, view, (*session).listAllKeys)
}

// Mirror lists the range, and then keeps view current. It returns when ctx ends, the client is
// closed, view fails, or after an error that no retry can repair. The result is never nil.
func (c *Client) Mirror(ctx context.Context, request Request, view View) error {
	if request.CheckpointPath != "" {
		return c.runSession(ctx, request, view, (*session).mirrorWithCheckpoints)
	}
	return c.runSession(ctx, request, view, (*session).mirrorRange)
}

func (s *session) mirrorRange(ctx context.Context) (err error) {
	s.isMirror = true
	if s.request.ResumePosition != (Position{}) {
		err = s.commitPosition(s.request.ResumePosition)
	} else if !s.isViewCommitted {
		err = s.listAllKeys(ctx)
	}
	for err == nil {
		err = s.callWithRetries(ctx, watchCall, s.watchRange)
		// A resynchronization starts from the last commit, so the view must not have a part of a later revision.
		if keyed, isKeyed := s.view.(KeyedView); isKeyed && s.uncommittedEventCount == 0 && errors.Is(err, rpctypes.ErrCompacted) {
			s.backOff(ctx, err)
			err = s.resynchronize(ctx, keyed)
		}
		if requiresFullList(err) {
			s.backOff(ctx, err)
			err = s.listAllKeys(ctx)
		}
	}
	return err
}
