package auth_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/member/membertest"
)

func TestCertificateNamesAUserUnlessThereIsAToken(t *testing.T) {
	t.Parallel()
	authority, member := membertest.NewAuthority(t), membertest.New(t, "a")
	member.RequireTLS(authority.Issue("root"))
	membertest.StartMembers([]*membertest.Member{member}, "--client-cert-auth", "--bcrypt-cost=4")
	c := addUsers(t, []*membertest.Member{member})
	c.requireSuccess(c.root.AuthEnable(c.ctx))

	c.requireSuccess(member.NewClient().Get(c.ctx, "/secret"))
	c.requireDenial(c.newClient(member, "alice").Get(c.ctx, "/secret"))
	_, err := member.NewClient().Get(metadata.AppendToOutgoingContext(c.ctx, "grpcgateway-accept", "*/*"), "/secret")
	require.ErrorIs(t, err, rpctypes.ErrUserEmpty)

	connectAs := func(commonName string) *clientv3.Client {
		member.ClientTLS, err = authority.Issue(commonName).ClientConfig()
		require.NoError(t, err)
		return member.NewClient()
	}
	c.requireSuccess(connectAs("alice").Put(c.ctx, "/a/key", ""))
	c.requireDenial(connectAs("alice").Put(c.ctx, "/secret", ""))
	c.requireDenial(connectAs("unknown").Get(c.ctx, "/a/key"))
	c.requireSuccess(connectAs("unknown").Grant(c.ctx, 60))

	longName := strings.Repeat("n", 256)
	c.requireSuccess(c.root.UserAddWithOptions(c.ctx, longName, "", &clientv3.UserAddOptions{NoPassword: true}))
	c.requireSuccess(c.root.UserGrantRole(c.ctx, longName, "root"))
	c.requireSuccess(connectAs(longName).Get(c.ctx, "/secret"))
	_, err = connectAs(longName+"-suffix").Get(c.ctx, "/secret")
	require.ErrorIs(t, err, rpctypes.ErrUserEmpty)
}
