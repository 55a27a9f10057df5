package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A routedCall is a call of clientv3, on its own connections. While it waits for a response, the memberConnection of its member monitors it.
type routedCall struct {
	client *Client
	// cancel is nil for a call that may have an effect.
	cancel context.CancelCauseFunc

	// mutex protects the fields below, and precedes that of the memberConnection.
	mutex sync.Mutex
	// monitored is nil until gRPC has picked a known member.
	monitored *memberCall
	// expectedCount is the number of responses that the call waits for.
	expectedCount int
	hasEnded      bool
}

// maxRetryDelay exceeds clientv3's backoff. Its retries cannot be told from new calls, so all within this time of a move inherit that move.
const maxRetryDelay = time.Second

// errCallMoved has the text with which clientv3 repeats any unary call, and not only those that it knows to be repeatable.
var errCallMoved = status.Error(codes.Unavailable, "there is no connection available")

type routedMove struct {
	moveError
	endTime time.Time
}

type routedCallKey struct{}

// getRoutingOptions returns the options with which a clientv3.Client avoids silent members.
func (c *Client) getRoutingOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithDisableServiceConfig(), grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "` + policyName + `"}`),
		grpc.WithChainUnaryInterceptor(c.routeUnaryCall), grpc.WithChainStreamInterceptor(c.routeStream),
	}
}

// findMemberAt returns nil during New, after Close, or if no endpoint has that address.
func (c *Client) findMemberAt(address string) *memberConnection {
	if !c.isConstructed.Load() {
		return nil
	}
	for _, endpoint := range c.Endpoints() {
		if strings.TrimSuffix(trimScheme(endpoint), "/") == trimScheme(address) {
			member, _ := c.getConnection(endpoint) // The call does not need that connection.
			return member
		}
	}
	return nil
}

// updateState calls modify with the mutex held, and then starts or stops the monitoring.
func (r *routedCall) updateState(modify func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getWaitingCall := func() *memberCall {
		if r.expectedCount <= 0 || r.hasEnded {
			return nil
		}
		return r.monitored
	}
	previous := getWaitingCall()
	modify()
	if current := getWaitingCall(); current != previous {
		if previous != nil {
			previous.removeCall(previous)
		}
		if current != nil {
			current.addCall(current)
		}
	}
}

func (r *routedCall) setMember(member *memberConnection) {
	r.updateState(func() {
		if r.monitored = nil; member != nil {
			r.monitored = &memberCall{memberConnection: member, kind: watchCall, cancel: r.cancel, startTime: time.Now()}
			if last := r.client.lastRoutedMove.Load(); last != nil && time.Since(last.endTime) < maxRetryDelay {
				r.monitored.previousMove = last.moveError
			}
		}
	})
}

// recordMessage notes a message of the member that answers responseCount requests.
func (r *routedCall) recordMessage(responseCount int) {
	r.updateState(func() {
		if r.expectedCount -= responseCount; r.monitored != nil {
			r.monitored.recordAnswer()
		}
	})
}

func (r *routedCall) endCall() { r.updateState(func() { r.hasEnded = true }) }

// convertMove returns an error that clientv3 retries, if a move has ended the call of ctx.
func (r *routedCall) convertMove(ctx context.Context, err error) error {
	if move, isMove := errors.AsType[moveError](context.Cause(ctx)); isMove && err != nil {
		r.client.lastRoutedMove.Store(&routedMove{move, time.Now()})
		return errCallMoved
	}
	return err
}

func (c *Client) routeUnaryCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	call := &routedCall{client: c, expectedCount: 1}
	defer call.endCall()
	if isReadOnlyRequest(request) {
		ctx, call.cancel = context.WithCancelCause(ctx)
		defer call.cancel(nil)
	}
	err := invoke(context.WithValue(ctx, routedCallKey{}, call), method, request, response, connection, options...)
	if err == nil {
		call.recordMessage(1)
	}
	return call.convertMove(ctx, err)
}

func (c *Client) routeStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	open := func(ctx context.Context) (grpc.ClientStream, error) {
		return openStream(ctx, description, connection, method, options...)
	}
	switch method {
	case pb.Watch_Watch_FullMethodName:
		ctx = requestOrderedProgress(ctx)
		return newProgressStream(c.openRoutedStream(ctx, open, &routedStream{initialResponseCount: 1}))
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		return c.openRoutedStream(ctx, open, &routedStream{responsesPerRequest: 1})
	case pb.KV_RangeStream_FullMethodName:
		return openRepeatableStream(func() (grpc.ClientStream, error) {
			return c.openRoutedStream(ctx, open, &routedStream{responsesPerRequest: 1})
		})
	}
	return open(context.WithValue(ctx, routedCallKey{}, &routedCall{client: c}))
}

// openRoutedStream completes stream, of which only the counts are set.
func (c *Client) openRoutedStream(ctx context.Context, open func(context.Context) (grpc.ClientStream, error), stream *routedStream) (_ grpc.ClientStream, err error) {
	call := &routedCall{client: c, expectedCount: stream.initialResponseCount}
	stream.call = call
	stream.ctx, call.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(stream.ctx, call.endCall)
	if stream.ClientStream, err = open(context.WithValue(stream.ctx, routedCallKey{}, call)); err != nil {
		call.cancel(nil)
		return nil, call.convertMove(stream.ctx, err)
	}
	return stream, nil
}

// A routedStream is one that is opened again after a move.
type routedStream struct {
	grpc.ClientStream
	ctx                                       context.Context
	call                                      *routedCall
	initialResponseCount, responsesPerRequest int
}

func (s *routedStream) SendMsg(message any) error {
	s.call.updateState(func() { s.call.expectedCount += s.responsesPerRequest })
	return s.call.convertMove(s.ctx, s.ClientStream.SendMsg(message))
}

func (s *routedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err == nil {
		s.call.recordMessage(s.responsesPerRequest)
	} else {
		s.call.cancel(nil)
	}
	return s.call.convertMove(s.ctx, err)
}
