package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"levee.example/levee/client/compression/masked"
)

const (
	minBackoff, maxBackoff    = 100 * time.Millisecond, 5 * time.Second
	defaultProgressInterval   = 5 * time.Second
	defaultCheckpointInterval = time.Minute
	// lowestKey is also the range end that means no upper bound.
	lowestKey = "\x00"
)

var (
	// ErrInvalidResponse means that a response was malformed, or contradicted the request or an earlier response.
	ErrInvalidResponse = errors.New("invalid response")
	// ErrFullListRequired is passed to Request.OnRetry if what was received so far cannot be continued, such as after a restore.
	ErrFullListRequired = errors.New("a full list is required")
)

// viewError has no Unwrap, so that no error of a View is mistaken for one of the server.
type viewError struct{ error }

// A session is one call of List or Mirror.
type session struct {
	client  *Client
	request Request
	view    View
	// position is that of the last commit.
	position Position
	endpoint string
	// backoff is the longest delay after the last error, or zero if the session has made progress since.
	backoff time.Duration
	// hasFailed has the outcome of the last unary call to each endpoint.
	hasFailed map[string]bool
	// acceptsFragments is set once a revision has been too large for one message.
	acceptsFragments bool
	// uncommittedEventCount counts the events of the watch that the view has received since the last commit.
	uncommittedEventCount int
	// isViewCommitted means that the view's last call was a successful Commit.
	isViewCommitted bool
	// isMirror means that a watch follows the list.
	isMirror bool
	// saver is nil without a CheckpointPath. historyID is listInfo.historyID for the view's contents, or zero if that is unknown.
	saver     *checkpointSaver
	historyID uint64
}

func (c *Client) runSession(ctx context.Context, request Request, view View, run func(*session, context.Context) error) error {
	if err := request.applyDefaults(); err != nil {
		return err
	}
	// Without a required leader, a watch on a member that is cut off from the others would wait silently.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	defer context.AfterFunc(c.Ctx(), cancel)()
	if !c.config.DisablesCompression {
		ctx = metadata.AppendToOutgoingContext(ctx, "grpc-accept-encoding", masked.Name)
	}
	c.discoverEndpoints(ctx)
	return unwrapViewError(run(&session{client: c, request: request, view: view, endpoint: c.getNextEndpoint(""), hasFailed: map[string]bool{}}, ctx))
}

// applyDefaults validates the request, and makes both ends of its range explicit.
func (r *Request) applyDefaults() error {
	switch {
	case r.Key == "" && r.RangeEnd == "":
		return errors.New("the request has neither Key nor RangeEnd")
	case r.RangeEnd > lowestKey && r.Key >= r.RangeEnd:
		return fmt.Errorf("the request's Key %q must be below its RangeEnd %q", r.Key, r.RangeEnd)
	case r.PageSize < 0 || r.ProgressInterval < 0 || r.ResumePosition.Revision < 0:
		return fmt.Errorf("the request's PageSize (%d), ProgressInterval (%s) and ResumePosition.Revision (%d) must not be negative",
			r.PageSize, r.ProgressInterval, r.ResumePosition.Revision)
	case r.CheckpointInterval < 0:
		return fmt.Errorf("the request's CheckpointInterval (%s) must not be negative", r.CheckpointInterval)
	case r.CheckpointPath != "" && r.ResumePosition != (Position{}):
		return errors.New("the request has both CheckpointPath and ResumePosition")
	}
	r.Key, r.RangeEnd = cmp.Or(r.Key, lowestKey), cmp.Or(r.RangeEnd, r.Key+lowestKey)
	r.CheckpointInterval = cmp.Or(r.CheckpointInterval, defaultCheckpointInterval)
	r.ProgressInterval = cmp.Or(r.ProgressInterval, defaultProgressInterval)
	return nil
}

func (r *Request) containsKey(key []byte) bool {
	return string(key) >= r.Key && (r.RangeEnd == lowestKey || string(key) < r.RangeEnd)
}

func wrapViewError(err error) error {
	if err != nil {
		return viewError{err}
	}
	return nil
}

func unwrapViewError(err error) error {
	if failure, isFromView := errors.AsType[viewError](err); isFromView {
		return failure.error
	}
	return err
}

func (s *session) applyEvent(event *mvccpb.Event) error {
	s.isViewCommitted = false
	return wrapViewError(s.view.Apply(event))
}

func (s *session) commitPosition(position Position) error {
	s.position, s.uncommittedEventCount = position, 0
	err := s.view.Commit(position)
	if s.isViewCommitted = err == nil; err == nil && s.saver != nil {
		s.reportError(s.saver.saveIfDue(s.getCheckpointHeader()))
	}
	return wrapViewError(err)
}

// reportError ignores nil.
func (s *session) reportError(err error) {
	if err != nil && s.request.OnRetry != nil {
		s.request.OnRetry(err)
	}
}

// An attempt makes calls to one member. Its context ends when it returns.
type attempt func(context.Context, *memberCall) error

// callMember returns a moveError if the connection has ended the attempt.
func (s *session) callMember(ctx context.Context, kind callKind, previousMove moveError, run attempt) error {
	member, err := s.client.getConnection(s.endpoint)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := &memberCall{
		memberConnection: member, kind: kind, key: s.request.Key, cancel: cancel, previousMove: previousMove,
		startTime: time.Now(), sinceMessage: stopwatch{origin: time.Now()},
	}
	member.addCall(call)
	defer member.removeCall(call)
	err = s.client.callWithToken(ctx, member.connection, func(ctx context.Context) error { return run(ctx, call) })
	if err == nil {
		member.recordAnswer()
	}
	// gRPC keeps only the text of a decompressor's error.
	if status.Code(err) == codes.Internal && strings.Contains(err.Error(), errMalformedCompression.Error()) {
		return fmt.Errorf("%w: %s", ErrInvalidResponse, err.Error())
	}
	if move, isMove := errors.AsType[moveError](context.Cause(ctx)); isMove && err != nil && isRetryable(err) {
		return move
	}
	return err
}

// callWithRetries repeats run on one member after another, until its result is not retryable.
func (s *session) callWithRetries(ctx context.Context, kind callKind, run attempt) error {
	isReauthenticating := false
	for previousMove := (moveError{}); ; {
		err := s.callMember(ctx, kind, previousMove, run)
		if kind == unaryCall {
			s.hasFailed[s.endpoint] = err != nil
		}
		move, isMove := errors.AsType[moveError](err)
		// A rejected token is replaced once on the same member. The next endpoint may be a standby's, whose token this member would reject again.
		isReauthenticating = !isReauthenticating && errors.As(err, new(rejectedTokenError))
		switch {
		case err == nil || errors.As(err, new(viewError)):
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case isMove:
			s.endpoint, previousMove = move.endpoint, move
		case isReauthenticating:
			s.backOff(ctx, fmt.Errorf("%s: %w", s.endpoint, err))
		case isRetryable(err):
			s.backOff(ctx, fmt.Errorf("%s: %w", s.endpoint, rpctypes.Error(err)))
			s.client.discoverEndpoints(ctx)
			s.endpoint = s.client.getNextEndpoint(s.endpoint)
		default:
			return rpctypes.Error(err)
		}
	}
}

// backOff reports cause and waits, with jitter so that refused clients do not return together.
func (s *session) backOff(ctx context.Context, cause error) {
	s.reportError(cause)
	s.backoff = min(max(2*s.backoff, minBackoff), maxBackoff)
	sleepFor(ctx, s.backoff/2+rand.N(s.backoff/2))
}

// isRetryable reports whether the same request may succeed later, or on another member.
func isRetryable(err error) bool {
	result, isStatus := status.FromError(err)
	code := result.Code()
	// grpc-proxy forwards etcd's errors with the code Unknown.
	etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](rpctypes.Error(err))
	if isEtcdError {
		code = etcdError.Code()
	}
	switch code {
	case codes.InvalidArgument, codes.OutOfRange, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return false
	case codes.ResourceExhausted:
		// An oversized message has the code of a refusal and of an eviction.
		return errors.Is(etcdError, rpctypes.ErrTooManyRequests) || strings.Contains(result.Message(), "last_delivered_revision=")
	default:
		return isStatus
	}
}

// requiresFullList includes ErrFutureRev, because a linearizable read gets it for a known revision only from another cluster.
func requiresFullList(err error) bool {
	return errors.Is(err, ErrFullListRequired) || errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev)
}

func (p Position) checkClusterID(clusterID uint64) error {
	if clusterID != p.ClusterID {
		return fmt.Errorf("%w: the cluster ID changed from %x to %x", ErrFullListRequired, p.ClusterID, clusterID)
	}
	return nil
}
