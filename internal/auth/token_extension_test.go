package auth_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

const (
	extendedTokenFlag     = "--auth-token-ttl=3"
	extendedTokenLifetime = 3 * time.Second
)

// requireExtendedToken uses a token from issuer until its own expiry time has passed, and then requires that checkToken succeeds.
// It repeats a failed attempt only if the machine was so slow that the token could expire between two uses.
func (c *cluster) requireExtendedToken(issuer *membertest.Member, prepareUse func(context.Context) (useToken func() error), checkToken func(context.Context) error) {
	c.requireExtendedTokenOfLifetime(extendedTokenLifetime, issuer, prepareUse, checkToken)
}

func (c *cluster) requireExtendedTokenOfLifetime(
	lifetime time.Duration, issuer *membertest.Member, prepareUse func(context.Context) (useToken func() error), checkToken func(context.Context) error,
) {
	for {
		previousTime, maxInterval := time.Now(), time.Duration(0)
		alice := c.authenticateUser(issuer, "alice")
		// The expiry time of a token is rounded up to seconds.
		endTime, useToken := time.Now().Add(lifetime+3*time.Second/2), prepareUse(alice)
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
		if err == nil || maxInterval < lifetime/3 || c.ctx.Err() != nil {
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

// requireTokenAfterRestart extends a token on the last member, and passes it to restartAndCheck with the members, of which the leader is the last.
// Its lifetime is the shortest one with the full interval between two exchanges.
func requireTokenAfterRestart(t *testing.T, memberCount int, restartAndCheck func(context.Context, *cluster, []*membertest.Member) error) {
	c := startCluster(t, memberCount, "--auth-token-ttl=16")
	issuer := c.members[memberCount-1]
	connection := c.dialMember(issuer)
	c.requireExtendedTokenOfLifetime(16*time.Second, issuer, func(alice context.Context) func() error {
		return func() error { return readKey(alice, connection) }
	}, func(alice context.Context) error {
		var followers, leaders []*membertest.Member
		for _, member := range c.members {
			status, err := pb.NewMaintenanceClient(c.dialMember(member)).Status(alice, &pb.StatusRequest{})
			if err != nil {
				return err
			}
			if status.Leader == status.Header.MemberId {
				leaders = append(leaders, member)
			} else {
				followers = append(followers, member)
			}
		}
		return restartAndCheck(alice, c, append(followers, leaders...))
	})
}

func restartInTurnAndRead(alice context.Context, c *cluster, members []*membertest.Member) error {
	for _, member := range members {
		member.Stop()
		member.Start()
		require.Eventually(c.t, func() bool {
			statusCode, _ := sendHTTPRequest(c.ctx, member, "GET /readyz", "", nil)
			return statusCode == http.StatusOK
		}, testTimeout, time.Millisecond)
	}
	return readKey(alice, c.dialMember(members[0]))
}

func TestRollingRestartKeepsTheExtensionOfAToken(t *testing.T) {
	t.Parallel()
	requireTokenAfterRestart(t, 3, restartInTurnAndRead)
}

func TestRestartOfASoleMemberKeepsTheExtensionOfAToken(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "invalid auth token", func(t *testing.T) { requireTokenAfterRestart(t, 1, restartInTurnAndRead) })
}

func TestAuthStatusOfARestartedMemberAcceptsAnExtendedToken(t *testing.T) {
	t.Parallel()
	requireTokenAfterRestart(t, 3, func(alice context.Context, c *cluster, members []*membertest.Member) error {
		members[0].Stop()
		members[0].Start()
		members[0].WaitUntilReady()
		_, err := pb.NewAuthClient(c.dialMember(members[0])).AuthStatus(alice, &pb.AuthStatusRequest{})
		return err
	})
}
