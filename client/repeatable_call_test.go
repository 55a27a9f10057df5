package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func (*simulatedMember) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return new(pb.TxnResponse), nil
}

func (*simulatedMember) LeaseTimeToLive(context.Context, *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return new(pb.LeaseTimeToLiveResponse), nil
}

func (*simulatedMember) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	return &pb.AuthenticateResponse{Token: "token"}, nil
}

func TestOnlyCallsWithoutEffectsLeaveAPausedMember(t *testing.T) {
	getError := func(_ any, err error) error { return err }
	nestOperation := func(operation clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, nil, []clientv3.Op{operation}) }
	const writeName = "Txn with a Put"
	for name, makeCall := range map[string]func(context.Context, *Client) error{
		"Txn": func(ctx context.Context, c *Client) error {
			return getError(c.Txn(ctx).Then(nestOperation(clientv3.OpGet(testPrefix))).Commit())
		},
		writeName: func(ctx context.Context, c *Client) error {
			return getError(c.Txn(ctx).Then(nestOperation(clientv3.OpPut(testPrefix, ""))).Commit())
		},
		"TimeToLive":   func(ctx context.Context, c *Client) error { return getError(c.TimeToLive(ctx, 1)) },
		"Authenticate": func(ctx context.Context, c *Client) error { return getError(c.Authenticate(ctx, "user", "password")) },
		"GetStream": func(ctx context.Context, c *Client) error {
			chunks, err := c.GetStream(ctx, testPrefix)
			if err != nil {
				return err
			}
			return getError(clientv3.GetStreamToGetResponse(chunks))
		},
	} {
		runWithFakeClock(t, func(t *testing.T) {
			c, members := startSimulation(t, 3, memberBehavior{})
			c.ActiveConnection().Connect()
			synctest.Wait()
			members[0].isPaused.Store(true)
			failureCount := 0
			for range members {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if makeCall(ctx, c) != nil {
					failureCount++
				}
				cancel()
			}
			require.Equal(t, name == writeName, failureCount > 0, name)
		})
	}
}

func TestWritesAvoidAPausedMemberAfterTheKeepaliveHasClosedItsConnection(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 2, memberBehavior{}, func(config *clientv3.Config) { config.DialKeepAliveTime = defaultKeepAliveInterval })
		monitored, err := c.getConnection(c.endpoints[0])
		require.NoError(t, err)
		require.True(t, monitored.checkHealth(t.Context()))
		members[0].isPaused.Store(true)
		startMirrors(t, c, 1)
		time.Sleep(time.Second)
		for range 6000 {
			require.False(t, monitored.isUsable())
			time.Sleep(10 * time.Millisecond)
		}
		members[0].isPaused.Store(false)
		time.Sleep(time.Minute)
		require.True(t, monitored.isUsable())
	})
}

func TestLeaseMovesToAMemberThatAutoSyncHasFound(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		var endpoints []string
		c, members := startSimulation(t, 3, memberBehavior{}, func(config *clientv3.Config) { endpoints, config.Endpoints = config.Endpoints, config.Endpoints[:1] })
		responses, err := c.KeepAlive(t.Context(), 1)
		require.NoError(t, err)
		require.NotNil(t, <-responses)
		c.Client.SetEndpoints(endpoints...) // As AutoSyncInterval does.
		members[0].isPaused.Store(true)
		for range 5 {
			require.NotNil(t, <-responses, "the lease has expired")
		}
	})
}

func TestLeaseLeavesAnUnreachableMember(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		c, members := startSimulation(t, 3, memberBehavior{})
		responses, err := c.KeepAlive(t.Context(), 1)
		require.NoError(t, err)
		require.NotNil(t, <-responses)
		for _, member := range members {
			member.isPaused.Store(member.renewalCount.Load() > 0)
			member.isUnreachable.Store(member.isPaused.Load())
		}
		for range 5 {
			require.NotNil(t, <-responses, "the lease has expired")
		}
	})
}

func TestMemberAtARelativeSocketIsMonitored(t *testing.T) {
	t.Parallel()
	c, err := New(Config{Config: clientv3.Config{Endpoints: []string{"unix://absent.invalid:1"}}})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	require.NotNil(t, c.findMemberAt("unix:absent.invalid:1"))
}
