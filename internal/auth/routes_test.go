package auth_test

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/member/membertest"
)

var (
	publicMethods = []string{
		pb.Auth_Authenticate_FullMethodName, pb.Auth_AuthStatus_FullMethodName, healthpb.Health_Check_FullMethodName, healthpb.Health_Watch_FullMethodName,
	}
	// methodsOfEveryUser need no permission, for a lease without keys.
	methodsOfEveryUser = []string{
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName,
		pb.Lease_LeaseLeases_FullMethodName, pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName, pb.Maintenance_Alarm_FullMethodName,
	}
	publicPatterns = []string{
		"GET /health", "GET /version", "GET /metrics", "GET /livez", "GET /livez/serializable_read", "GET /readyz", "GET /readyz/data_corruption",
		"GET /readyz/serializable_read", "GET /readyz/linearizable_read", "GET /readyz/non_learner",
	}
)

// callMethod sends a valid request for the key /secret, or an empty one, and returns the error in place of the first response.
func callMethod(ctx context.Context, connection *grpc.ClientConn, method string) error {
	key := []byte("/secret")
	request := cmp.Or[proto.Message](map[string]proto.Message{
		pb.KV_Put_FullMethodName:         &pb.PutRequest{Key: key},
		pb.KV_DeleteRange_FullMethodName: &pb.DeleteRangeRequest{Key: key},
		pb.KV_Txn_FullMethodName:         &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}},
		pb.Watch_Watch_FullMethodName:    &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}},

		v3lockpb.Lock_Unlock_FullMethodName:           &v3lockpb.UnlockRequest{Key: key},
		v3electionpb.Election_Proclaim_FullMethodName: &v3electionpb.ProclaimRequest{Leader: &v3electionpb.LeaderKey{Key: key}},
		v3electionpb.Election_Resign_FullMethodName:   &v3electionpb.ResignRequest{Leader: &v3electionpb.LeaderKey{Key: key}},

		pb.KV_Range_FullMethodName:          &pb.RangeRequest{Key: key, Serializable: true},
		pb.Auth_Authenticate_FullMethodName: &pb.AuthenticateRequest{Name: "alice", Password: testPassword},
	}[method], &emptypb.Empty{})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(request), stream.CloseSend() // RecvMsg returns the status.
	if method != pb.Watch_Watch_FullMethodName {
		return stream.RecvMsg(&emptypb.Empty{})
	}
	var response pb.WatchResponse
	if err := stream.RecvMsg(&response); err != nil || !response.Canceled {
		return err
	}
	return errors.New(response.CancelReason)
}

func TestEveryMethodIsGuardedOrListedAsPublic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	connection, alice, methods := c.dialMember(c.members[0]), c.authenticateUser(c.members[0], "alice"), c.members[0].GetRoutes().GRPCMethods
	require.Subset(t, methods, slices.Concat(publicMethods, methodsOfEveryUser))
	for _, method := range methods {
		anonymousErr, userErr := callMethod(c.ctx, connection, method), callMethod(alice, connection, method)
		if slices.Contains(publicMethods, method) {
			require.NoError(t, anonymousErr, method)
			continue
		}
		require.EqualError(t, anonymousErr, rpctypes.ErrGRPCUserEmpty.Error(), method)
		if !slices.Contains(methodsOfEveryUser, method) {
			require.EqualError(t, userErr, rpctypes.ErrGRPCPermissionDenied.Error(), method)
		}
	}
	require.NoError(t, callMethod(c.authenticateUser(c.members[0], "root"), connection, pb.Maintenance_Snapshot_FullMethodName))
}

func TestEveryHTTPRouteIsGuardedOrListedAsPublic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "--enable-pprof")
	getStatusCode := func(pattern, user, password string) int {
		method, path, _ := strings.Cut(pattern, "/")
		request, err := http.NewRequestWithContext(c.ctx, strings.TrimSpace(method), c.members[0].ClientURL+"/"+path, nil)
		require.NoError(t, err)
		if request.Close = true; user != "" {
			request.SetBasicAuth(user, password)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	patterns := c.members[0].GetRoutes().HTTPPatterns
	require.Subset(t, patterns, append([]string{"POST /v3/kv/range", "POST /v3beta/watch"}, publicPatterns...))
	for _, pattern := range patterns {
		switch {
		case isGatewayPattern(pattern):
			c.requireGuardedGatewayRoute(strings.TrimPrefix(pattern, "POST "))
		case pattern == "/" || pattern == "/v3/" || pattern == "/v3beta/":
			require.Equal(t, http.StatusNotFound, getStatusCode(pattern, "", ""))
		case slices.Contains(publicPatterns, pattern):
			require.Equal(t, http.StatusOK, getStatusCode(pattern, "", ""), pattern)
		default:
			require.Equal(t, http.StatusUnauthorized, getStatusCode(pattern, "", ""), pattern)
			require.Equal(t, http.StatusUnauthorized, getStatusCode(pattern, "root", "wrong"), pattern)
			require.Equal(t, http.StatusForbidden, getStatusCode(pattern, "alice", testPassword), pattern)
		}
	}
	require.Equal(t, http.StatusOK, getStatusCode("/debug/pprof/heap", "root", testPassword))
}

func TestPageOfAnotherOriginCannotDeclareAMemberLost(t *testing.T) {
	t.Parallel()
	// After DNS rebinding, the browser sends no preflight request.
	header := http.Header{"Origin": {"http://page.example:2379"}}
	statusCode, body := sendHTTPRequest(newContext(t), membertest.StartCluster(t, 1)[0], "DELETE "+api.LostMembersPath+"?member=m0", "", header)
	require.Equal(t, http.StatusForbidden, statusCode, body)
}
