package client

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// runUntilMoved runs call, and cancels it if findEndpoint returns an endpoint first. findEndpoint returns "" when its context ends.
func runUntilMoved(ctx context.Context, call func(context.Context) error, findEndpoint func(context.Context) string) (endpoint string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var search sync.WaitGroup
	search.Go(func() {
		if endpoint = findEndpoint(ctx); endpoint != "" {
			cancel()
		}
	})
	err = call(ctx)
	cancel()
	search.Wait()
	return endpoint, err
}

// callUnary is callWithRetries for a call with one response. It also leaves a member that does not respond.
func (s *session) callUnary(ctx context.Context, call attempt) error {
	timeout := probeTimeout
	return s.callWithRetries(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		endpoint, err := runUntilMoved(ctx, func(ctx context.Context) error { return call(ctx, connection) },
			func(ctx context.Context) string { return s.waitForFailover(ctx, timeout) })
		s.hasFailed[s.endpoint] = err != nil
		if err == nil || endpoint == "" || !isRetryable(err) {
			return err
		}
		// A probe can time out behind a large response, which must still arrive from some member.
		timeout *= 2
		return moveError{endpoint}
	})
}

// waitForFailover returns an endpoint that has answered a probe after the session's member has not, or "" when ctx ends.
func (s *session) waitForFailover(ctx context.Context, timeout time.Duration) string {
	for candidate := s.endpoint; waitForNextProbe(ctx); {
		candidate = s.client.getOtherEndpoint(candidate, s.endpoint)
		if candidate != s.endpoint && s.probeMember(ctx, s.endpoint, timeout) != nil && s.probeMember(ctx, candidate, probeTimeout) == nil {
			return candidate
		}
	}
	return ""
}

// probeMember makes a linearizable read that every version of etcd supports.
func (s *session) probeMember(ctx context.Context, endpoint string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.client.callMember(ctx, endpoint, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte(s.request.Key), CountOnly: true})
		return err
	})
}

// rotateEndpoint selects the next endpoint whose last unary call has not failed, if there is one.
func (s *session) rotateEndpoint() {
	for range len(s.hasFailed) + 1 {
		if s.endpoint = s.client.getNextEndpoint(s.endpoint); !s.hasFailed[s.endpoint] {
			return
		}
	}
}
