package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/wait"
)

const (
	// The reserved calls of one endpoint last for the 7 s in which etcd drains a listener.
	reservedCallCount    = 64
	reservedCallInterval = 125 * time.Millisecond
)

// reservedChecks reads the auth revision of an etcd that accepts no new call. After SIGTERM, etcd still answers the calls that
// have begun, so each of these has sent its headers and withholds its request.
type reservedChecks struct {
	monitor *memberMonitor
	clients []*clientv3.Client
	// calls has the indexes of clients. An endpoint that did not answer has none.
	calls       [][]grpc.ClientStream
	cancelCalls context.CancelFunc
}

// reserveChecks opens calls at each endpoint that has an open watch. The caller must call cancelCalls.
func (m *memberMonitor) reserveChecks(ctx context.Context) *reservedChecks {
	r := &reservedChecks{monitor: m, clients: m.source.clients, calls: make([][]grpc.ClientStream, len(m.source.clients))}
	ctx, r.cancelCalls = context.WithCancel(ctx)
	var openers sync.WaitGroup
	defer openers.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, state := range m.endpoints {
		if state.isOpen {
			openers.Go(func() { r.calls[index] = m.source.openAuthStatusCalls(ctx, r.clients[index].ActiveConnection()) })
		}
	}
	return r
}

// openAuthStatusCalls returns the calls that it has opened within callTimeout. They have a new token, and end with ctx.
func (c *connection) openAuthStatusCalls(ctx context.Context, member *grpc.ClientConn) (calls []grpc.ClientStream) {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(callTimeout, cancel).Stop()
	// After a failure, stopSource reports that its last check preceded the stop.
	_ = c.runAttempt(ctx, member, c.User != "", func(attemptContext context.Context, member *grpc.ClientConn) error {
		token, _ := metadata.FromOutgoingContext(attemptContext)
		for range reservedCallCount {
			call, err := member.NewStream(metadata.NewOutgoingContext(ctx, token), &grpc.StreamDesc{}, pb.Auth_AuthStatus_FullMethodName)
			if err != nil {
				return err
			}
			calls = append(calls, call)
		}
		return nil
	})
	return calls
}

// checkDrainingEndpoint waits until the endpoint at index accepts no new call, and then adds a comparison with expected to results for each reserved call.
func (r *reservedChecks) checkDrainingEndpoint(ctx context.Context, index int, expected *pb.AuthStatusResponse, results *stopChecks) {
	if !r.clients[index].ActiveConnection().WaitForStateChange(ctx, connectivity.Ready) {
		return
	}
	for _, call := range r.calls[index] {
		startTime, actual := time.Now(), &pb.AuthStatusResponse{}
		isInDrain := len(r.monitor.listAcceptingEndpoints()) == 0
		_ = call.SendMsg(&pb.AuthStatusRequest{}) // RecvMsg reports a failed call.
		if err := call.RecvMsg(actual); err == nil {
			if err = compareAuthStatuses(actual, expected); err != nil {
				err = fmt.Errorf("%w: %w", errSourceChanged, err)
			}
			results.addResult(startTime, isInDrain, err)
		} else if isTokenError(err) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			results.addTokenRefusal(startTime)
		}
		if wait.SleepFor(ctx, reservedCallInterval) != nil {
			return
		}
	}
}

// stopChecks collects the results of the checks of a stopping source. Its methods are safe for concurrent use.
type stopChecks struct {
	cancelStop context.CancelCauseFunc

	mutex sync.Mutex
	// change is nil, or the first errSourceChanged.
	change error
	// lastCheckTime is the start of the last check that found no change. isLastCheckInDrain means that it began while no endpoint accepted calls.
	lastCheckTime      time.Time
	isLastCheckInDrain bool
	// lastRefusalTime is the start of the last reserved call whose token was refused, as after its expiry or a change of its user.
	lastRefusalTime time.Time
}

func (s *stopChecks) addResult(startTime time.Time, isInDrain bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errSourceChanged) && s.change == nil {
		s.change = err
		s.cancelStop(err)
	} else if err == nil && startTime.After(s.lastCheckTime) {
		s.lastCheckTime, s.isLastCheckInDrain = startTime, isInDrain
	}
}

func (s *stopChecks) addTokenRefusal(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startTime.After(s.lastRefusalTime) {
		s.lastRefusalTime = startTime
	}
}
