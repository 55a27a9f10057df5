package auth_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	extendedTokenFlag     = "--auth-token-ttl=3"
	extendedTokenLifetime = 3 * time.Second
)

// requireExtendedToken uses a token from issuer until its own expiry time has passed, and then requires that checkToken succeeds.
// It repeats a failed attempt only if the machine was so slow that the token could expire between two uses.
func (c *cluster) requireExtendedToken(issuer *membertest.Member, prepareUse func(context.Context) (useToken func() error), checkToken func(context.Context) error) {
	for {
		previousTime, maxInterval := time.Now(), time.Duration(0)
		alice := c.authenticateUser(issuer, "alice")
		// The expiry time of a token is rounded up to seconds.
		endTime, useToken := time.Now().Add(extendedTokenLifetime+3*time.Second/2), prepareUse(alice)
		var err error
		for isLast := false; !isLast && err == nil; time.Sleep(extendedTokenLifetime / 30) {
			startTime := time.Now()
			if isLast = startTime.After(endTime); isLast {
				err = checkToken(alice)
			} else {
				err = useToken()
			}
			previousTime, maxInterval = startTime, max(maxInterval, time.Since(previousTime))
		}
		if err == nil || maxInterval < extendedTokenLifetime/3 || c.ctx.Err() != nil {
			require.NoError(c.t, err)
			return
		}
	}
}

func readKey(ctx context.Context, connection *grpc.ClientConn) error {
	_, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte("/a/")})
	return err
}

// exchangeMessages sends request, and waits for one response.
func exchangeMessages[Request, Response any](stream grpc.BidiStreamingClient[Request, Response], request *Request) error {
	_ = stream.Send(request) // Recv returns the status.
	_, err := stream.Recv()
	return err
}

func TestRequestsOfAnOpenStreamExtendItsToken(t *testing.T) {
	t.Parallel()
	// Each function opens a stream, and returns a function that sends one request on it.
	for name, openStream := range map[string]func(context.Context, *grpc.ClientConn) (func() error, error){
		"renewals": func(ctx context.Context, connection *grpc.ClientConn) (func() error, error) {
			stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
			return func() error { return exchangeMessages(stream, &pb.LeaseKeepAliveRequest{ID: 1}) }, err
		},
		"new watches": func(ctx context.Context, connection *grpc.ClientConn) (func() error, error) {
			stream, err := pb.NewWatchClient(connection).Watch(ctx)
			request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/a/")}}}
			return func() error { return exchangeMessages(stream, request) }, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, extendedTokenFlag)
			connection := c.dialMember(c.members[0])
			c.requireExtendedToken(c.members[0], func(alice context.Context) func() error {
				sendRequest, err := openStream(alice, connection)
				require.NoError(t, err)
				return sendRequest
			}, func(alice context.Context) error { return readKey(alice, connection) })
		})
	}
}

func TestRestartedMemberAcceptsAnExtendedTokenAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, extendedTokenFlag)
	status, err := c.root.Status(c.ctx, c.members[0].ClientURL)
	require.NoError(t, err)
	restarted := c.members[0]
	if status.Leader == status.Header.MemberId {
		restarted = c.members[1]
	}
	connection := c.dialMember(c.members[2])
	c.requireExtendedToken(c.members[2], func(alice context.Context) func() error {
		return func() error { return readKey(alice, connection) }
	}, func(alice context.Context) error {
		restarted.Stop()
		restarted.Start()
		return readKey(alice, c.dialMember(restarted))
	})
}
