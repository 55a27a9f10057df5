package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
)

func TestHistoryCheckIsExemptFromTheRequestRate(t *testing.T) {
	t.Parallel()
	member, authority, ctx := membertest.New(t, "m0"), membertest.NewAuthority(t), t.Context()
	member.RequireTLS(authority.Issue("app"))
	membertest.StartMembers([]*membertest.Member{member})
	c, err := New(Config{Config: clientv3.Config{Endpoints: []string{member.ClientURL}, TLS: member.ClientTLS, MaxUnaryRetries: 1, Logger: zap.NewNop()}})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	written, err := c.Put(ctx, "key", "")
	require.NoError(t, err)
	change, err := json.Marshal(tenant.Change{Name: "app", MaxRequestRate: new(uint32(1))})
	require.NoError(t, err)
	require.NoError(t, c.ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(string(change)), new(wrapperspb.StringValue)))

	const callCount = 100
	for range callCount {
		info, err := c.fetchListInfo(ctx, c.ActiveConnection(), "key")
		require.NoError(t, err)
		require.Equal(t, getPosition(written.Header), info.position)
	}
	for index := 0; index < callCount && err == nil; index++ {
		_, err = c.Get(metadata.AppendToOutgoingContext(ctx, infoOnlyKey, "1"), "key")
	}
	require.ErrorContains(t, err, "max-request-rate", "the metadata exempts a call that reads keys")
}
