package follow

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/write/changes"
)

const (
	// renewalInterval is a time within which a running session renews itself several times.
	renewalInterval = 500 * time.Millisecond
	// sessionTimeout is how long a session must be without a renewal before a waiting `levee migrate` replaces it.
	sessionTimeout = 5 * time.Second
)

// errSessionReplaced means that the target accepts no further request of this session.
var errSessionReplaced = errors.New("another `levee migrate` command has taken over the target")

func (c *connection) sendRequest(ctx context.Context, member *grpc.ClientConn, request changes.Request) (changes.Status, error) {
	if c.checkedMember.Load() != member {
		if _, err := readHeader(ctx, member, 0); err != nil {
			return changes.Status{}, err
		}
		c.checkedMember.Store(member)
	}
	response := &wrapperspb.BytesValue{}
	if err := member.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response); err != nil {
		return changes.Status{}, err
	}
	return changes.DecodeStatus(response.Value)
}

func (c *connection) executeRequest(ctx context.Context, request changes.Request) (changes.Status, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (changes.Status, error) {
		return c.sendRequest(ctx, member, request)
	})
}

func (c *connection) readStatus(ctx context.Context) (changes.Status, error) {
	return c.executeRequest(ctx, changes.Request{Header: changes.Header{Action: changes.GetStatus}})
}

// session is the exclusive right to change the target. Once a later one has started, no request of this one has an effect.
type session struct {
	target *connection
	number uint32
}

// startSession replaces the session in previous. The result has another OwnerID if a further session had started, or the phase allows none.
func startSession(ctx context.Context, target *connection, previous changes.Status, sourceClusterID, ownerID uint64) (changes.Status, error) {
	return target.executeRequest(ctx, changes.Request{Header: changes.Header{
		Action: changes.StartSession, Session: previous.Session, SourceClusterID: sourceClusterID, OwnerID: ownerID,
	}})
}

func (s session) executeRequest(ctx context.Context, request changes.Request) (changes.Status, error) {
	request.Session = s.number
	status, err := s.target.executeRequest(ctx, request)
	if err == nil && (status.Session != s.number || status.Phase == changes.Promoted && request.Action != changes.Promote) {
		err = errSessionReplaced
	}
	return status, err
}

func (s session) executeAction(ctx context.Context, action changes.Action) (changes.Status, error) {
	return s.executeRequest(ctx, changes.Request{Header: changes.Header{Action: action}})
}

// waitForOtherSession returns once isDone, or the target follows no source, or its status has not changed for idleTimeout.
// The time for which the target does not answer does not count.
func waitForOtherSession(ctx context.Context, target *connection, idleTimeout time.Duration, isDone func(changes.Status) bool) (changes.Status, error) {
	var previous changes.Status
	for idleTime := time.Duration(0); ; idleTime += renewalInterval {
		status, err := target.readStatus(ctx)
		if status != previous {
			previous, idleTime = status, 0
		}
		if err != nil || !status.Phase.IsFollowing() || idleTime >= idleTimeout || isDone(status) {
			return status, err
		}
		if err := wait.SleepFor(ctx, renewalInterval); err != nil {
			return status, err
		}
	}
}
