package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"levee.example/levee/internal/server/member/membertest"
)

const longTTLSeconds = 3600

func TestRenewalsSucceedWhileTheConnectionOfOtherCallsIsBlocked(t *testing.T) {
	t.Parallel()
	var firstLink atomic.Pointer[link]
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		opened := linkConnection{connection, new(link)}
		firstLink.CompareAndSwap(nil, opened.link)
		return opened, err
	})
	c, err := New(Config{Config: clientv3.Config{Endpoints: getEndpoints(membertest.StartCluster(t, 1)), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer}}})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	granted, err := c.Grant(ctx, longTTLSeconds)
	require.NoError(t, err)

	firstLink.Load().pause.Lock()
	_, err = c.KeepAliveOnce(ctx, granted.ID)
	firstLink.Load().pause.Unlock()
	require.NoError(t, err)

	require.NoError(t, c.Close())
	_, err = c.KeepAliveOnce(ctx, granted.ID)
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the renewal waited after Close")
}

func TestWaitingRenewalStreamAdoptsNewEndpoints(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1)[0]
	granted, err := member.NewClient().Grant(t.Context(), longTTLSeconds)
	require.NoError(t, err)
	c, err := New(Config{Config: clientv3.Config{Endpoints: []string{membertest.New(t, "stopped").ClientURL}, Logger: zap.NewNop()}})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go func() {
		connection := c.renewer.ActiveConnection()
		connection.WaitForStateChange(ctx, connectivity.Idle)
		connection.WaitForStateChange(ctx, connectivity.Connecting)
		c.Client.SetEndpoints(member.ClientURL) // As AutoSyncInterval does.
	}()
	_, err = c.KeepAliveOnce(ctx, granted.ID)
	require.NoError(t, err)
}

// newSingleConnectionConfig starts a member, and fails every connection after the first.
func newSingleConnectionConfig(t *testing.T) Config {
	var dialCount atomic.Int64
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if dialCount.Add(1) > 1 {
			return nil, syscall.ECONNRESET
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	return Config{Config: clientv3.Config{Endpoints: getEndpoints(membertest.StartCluster(t, 1)), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer}}}
}

func TestDialTimeoutLimitsTheAuthenticationOfTheRenewalConnection(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	config := newSingleConnectionConfig(t)
	config.Context, config.DialTimeout, config.Username, config.Password = ctx, time.Second, "user", "password"
	_, err := New(config)
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "New waited beyond DialTimeout")
}

// A member without memory for another connection closes new ones, and still admits a renewal stream on each existing one.
func TestRenewalsSucceedWhileNewConnectionsAreRefused(t *testing.T) {
	t.Parallel()
	c, err := New(newSingleConnectionConfig(t))
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	granted, err := c.Grant(ctx, longTTLSeconds)
	require.NoError(t, err)
	_, err = c.KeepAliveOnce(ctx, granted.ID)
	require.NoError(t, err)
}
