package auth_test

import (
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/write/changes"
)

func TestCertificateNamesAUserUnlessThereIsAToken(t *testing.T) {
	t.Parallel()
	authority, member := membertest.NewAuthority(t), membertest.New(t, "a")
	member.RequireTLS(authority.Issue("root"))
	membertest.StartMembers([]*membertest.Member{member}, "--client-cert-auth", "--peer-cert-allowed-cn=root", "--bcrypt-cost=4")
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

func TestCertificateOpensTheOperatorRoutesOnlyOnADirectConnection(t *testing.T) {
	t.Parallel()
	member := membertest.New(t, "a")
	member.RequireTLS(membertest.NewAuthority(t).Issue("root"))
	membertest.StartMembers([]*membertest.Member{member}, "--peer-cert-allowed-cn=root", "--bcrypt-cost=4", "--enable-pprof")
	c := addUsers(t, []*membertest.Member{member})
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	// A proxy need not add any header.
	statusCode, _ := sendHTTPRequest(c.ctx, member, "GET /debug/pprof/heap", "", nil)
	require.Equal(t, http.StatusUnauthorized, statusCode)

	member.ClientTLS = member.ClientTLS.Clone()
	member.ClientTLS.NextProtos = []string{"http/1.1", rpc.DirectProtocol}
	statusCode, _ = sendHTTPRequest(c.ctx, member, "GET /debug/pprof/heap", "", nil)
	require.Equal(t, http.StatusOK, statusCode)
}

func TestAuthNeedsAPeerPortThatRefusesClients(t *testing.T) {
	t.Parallel()
	const expectedMessage = "any client could bypass Auth on the peer port"
	restricted := membertest.New(t, "a")
	restricted.RequireTLS(membertest.NewAuthority(t).Issue("root"))
	membertest.StartMembers([]*membertest.Member{restricted}, "--bcrypt-cost=4")
	c, unrestrictedArguments := addUsers(t, []*membertest.Member{restricted}), slices.Clone(restricted.Arguments)
	_, err := c.root.AuthEnable(c.ctx)
	require.ErrorContains(t, err, expectedMessage)
	change, err := changes.NewAuthChange(auth.Dump{IsEnabled: true})
	require.NoError(t, err)
	copyRequest := changes.Request{Header: changes.Header{Action: changes.AppendBatch}, Batch: changes.Batch(nil).Append(change)}
	err = c.root.ActiveConnection().Invoke(c.ctx, changes.FullMethodName, wrapperspb.Bytes(copyRequest.AppendTo(nil)), new(wrapperspb.BytesValue))
	require.ErrorContains(t, err, expectedMessage)

	restricted.Stop()
	restricted.Arguments = append(restricted.Arguments, "--peer-cert-allowed-cn=root")
	restricted.Start()
	restricted.WaitUntilReady()
	c.requireSuccess(restricted.NewClient().AuthEnable(c.ctx))

	restricted.Stop()
	settings, err := config.Parse(unrestrictedArguments...)
	require.NoError(t, err)
	_, err = member.Start(settings, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, expectedMessage)
}
