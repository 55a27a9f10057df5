package auth_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	testTimeout  = 2 * time.Minute
	testPassword = "password-of-every-user"
	readWrite    = clientv3.PermissionType(clientv3.PermReadWrite)
)

// cluster has the users root and alice. The role "team" lets alice read and write the prefixes /a/ and /b/.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	members []*membertest.Member
	// root is connected to the first member.
	root *clientv3.Client
}

func newIncompressibleValue(seed int) string {
	value := make([]byte, 128<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value)
	return string(value)
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startCluster returns a cluster with Auth enabled.
func startCluster(t *testing.T, memberCount int, arguments ...string) *cluster {
	c := addUsers(t, membertest.StartCluster(t, memberCount, append(arguments, "--bcrypt-cost=4")...))
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	return c
}

// addUsers leaves Auth disabled.
func addUsers(t *testing.T, members []*membertest.Member) *cluster {
	c := &cluster{t: t, ctx: newContext(t), members: members}
	c.root = c.newClient(members[0], "root")
	c.requireSuccess(c.root.RoleAdd(c.ctx, "team"))
	for user, role := range map[string]string{"root": "root", "alice": "team"} {
		c.requireSuccess(c.root.UserAdd(c.ctx, user, testPassword))
		c.requireSuccess(c.root.UserGrantRole(c.ctx, user, role))
	}
	c.grantPrefix("/a/")
	c.grantPrefix("/b/")
	return c
}

func (c *cluster) requireSuccess(_ any, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}

func (c *cluster) requireDenial(_ any, err error) {
	c.t.Helper()
	require.ErrorIs(c.t, rpctypes.Error(err), rpctypes.ErrPermissionDenied)
}

func (c *cluster) grantPrefix(prefix string) {
	c.requireSuccess(c.root.RoleGrantPermission(c.ctx, "team", prefix, clientv3.GetPrefixRangeEnd(prefix), readWrite))
}

func (c *cluster) revokePrefix(prefix string) {
	c.requireSuccess(c.root.RoleRevokePermission(c.ctx, "team", prefix, clientv3.GetPrefixRangeEnd(prefix)))
}

func newClientConfig(member *membertest.Member, user string) clientv3.Config {
	return clientv3.Config{Endpoints: []string{member.ClientURL}, TLS: member.ClientTLS, Username: user, Password: testPassword, Logger: zap.NewNop()}
}

func (c *cluster) newClient(member *membertest.Member, user string) *clientv3.Client {
	client, err := clientv3.New(newClientConfig(member, user))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// dialMember returns a connection that neither retries nor authenticates, and has fixed windows.
func (c *cluster) dialMember(member *membertest.Member, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(strings.TrimPrefix(member.ClientURL, "http://"), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(1<<30)))...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// authenticateUser returns a context with a new token.
func (c *cluster) authenticateUser(member *membertest.Member, user string) context.Context {
	response, err := pb.NewAuthClient(c.dialMember(member)).Authenticate(c.ctx, &pb.AuthenticateRequest{Name: user, Password: testPassword})
	require.NoError(c.t, err)
	return metadata.AppendToOutgoingContext(c.ctx, rpctypes.TokenFieldNameGRPC, response.Token)
}

// requireEnforcement checks on member that ctx has the permissions of alice, and that anonymous clients have none.
func (c *cluster) requireEnforcement(ctx context.Context, member *membertest.Member) {
	c.t.Helper()
	member.WaitUntilReady()
	kv := pb.NewKVClient(c.dialMember(member))
	c.requireSuccess(kv.Put(ctx, &pb.PutRequest{Key: []byte("/a/" + member.Name)}))
	c.requireDenial(kv.Put(ctx, &pb.PutRequest{Key: []byte("/secret")}))
	c.requireDenial(kv.Range(ctx, &pb.RangeRequest{Key: []byte("/secret"), Serializable: true}))
	_, err := kv.Range(c.ctx, &pb.RangeRequest{Key: []byte("/a/"), Serializable: true})
	require.ErrorIs(c.t, err, rpctypes.ErrGRPCUserEmpty)
}
