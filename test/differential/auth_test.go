package differential

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

// authServer is a server with the token that it last issued to each user.
type authServer struct {
	*server
	tokens map[string]string
}

// invokeAs is invoke with the token of user, if there is one. A stream carries one request, and yields its first response.
func (s authServer) invokeAs(ctx context.Context, user string, call authCall) proto.Message {
	if token := s.tokens[user]; token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	if !call.usesNewStream {
		response := s.invoke(ctx, call.method, call.request, call.emptyResponse)
		switch typed := response.(type) {
		case *pb.AuthenticateResponse:
			s.tokens[call.request.(*pb.AuthenticateRequest).Name], typed.Token = typed.Token, ""
		case *pb.StatusResponse, *pb.MemberListResponse, *pb.HashResponse, *pb.HashKVResponse, *pb.DefragmentResponse:
			return &emptypb.Empty{}
		}
		return response
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response := proto.Clone(call.emptyResponse)
	stream, err := s.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: call.method == pb.Watch_Watch_FullMethodName || call.method == pb.Lease_LeaseKeepAlive_FullMethodName, ServerStreams: true}, call.method)
	if err == nil {
		_ = stream.SendMsg(call.request) // RecvMsg returns the status.
		err = stream.RecvMsg(response)
	}
	if err != nil {
		return status.Convert(err).Proto()
	}
	if call.method == pb.Maintenance_Snapshot_FullMethodName {
		return &emptypb.Empty{}
	}
	normalizeResponse(call.request, response)
	return response
}

type authCall struct {
	method                 string
	request, emptyResponse proto.Message
	usesNewStream          bool
}

func (g *generator) generateUser() string {
	return pick(g, "root", "alice", "alice", "alice", "bob", "bob", "carol", "")
}

func (g *generator) generateRole() string {
	return pick(g, "root", "r1", "r1", "r1", "r1", "r2", "r2", "r2", "r3", "r3", "")
}

// generatePermission gives each key one range end, because etcd orders and replaces permissions with equal keys arbitrarily.
func (g *generator) generatePermission() *authpb.Permission {
	bounds := pick(g, [2]string{"\x00", "a"}, [2]string{"a", "b"}, [2]string{"a1", ""}, [2]string{"b", "c"}, [2]string{"b2", "\x00"},
		[2]string{"c/", ""}, [2]string{"\xff", "\x00"}, [2]string{"", "a"}, [2]string{"z", "a"})
	return &authpb.Permission{PermType: authpb.Permission_Type(pick(g, 0, 1, 2, 2, 2, 7)), Key: []byte(bounds[0]), RangeEnd: []byte(bounds[1])}
}

// generateAuthChange adds more often than it removes, so that users have permissions.
func (g *generator) generateAuthChange() authCall {
	user, role, permission := g.generateUser(), g.generateRole(), g.generatePermission()
	if g.drawChance(82) {
		return pick(g,
			authCall{method: pb.Auth_AuthEnable_FullMethodName, request: &pb.AuthEnableRequest{}, emptyResponse: &pb.AuthEnableResponse{}},
			authCall{method: pb.Auth_UserAdd_FullMethodName, request: &pb.AuthUserAddRequest{Name: user, Password: "secret", Options: &authpb.UserAddOptions{NoPassword: user == "carol"}}, emptyResponse: &pb.AuthUserAddResponse{}},
			authCall{method: pb.Auth_UserGrantRole_FullMethodName, request: &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, emptyResponse: &pb.AuthUserGrantRoleResponse{}},
			authCall{method: pb.Auth_UserGrantRole_FullMethodName, request: &pb.AuthUserGrantRoleRequest{User: user, Role: role}, emptyResponse: &pb.AuthUserGrantRoleResponse{}},
			authCall{method: pb.Auth_RoleAdd_FullMethodName, request: &pb.AuthRoleAddRequest{Name: role}, emptyResponse: &pb.AuthRoleAddResponse{}},
			authCall{method: pb.Auth_RoleGrantPermission_FullMethodName, request: &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: permission}, emptyResponse: &pb.AuthRoleGrantPermissionResponse{}},
			authCall{method: pb.Auth_RoleGrantPermission_FullMethodName, request: &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: pick(g, nil, permission, permission)}, emptyResponse: &pb.AuthRoleGrantPermissionResponse{}},
		)
	}
	return pick(g,
		authCall{method: pb.Auth_AuthDisable_FullMethodName, request: &pb.AuthDisableRequest{}, emptyResponse: &pb.AuthDisableResponse{}},
		authCall{method: pb.Auth_UserDelete_FullMethodName, request: &pb.AuthUserDeleteRequest{Name: user}, emptyResponse: &pb.AuthUserDeleteResponse{}},
		authCall{method: pb.Auth_UserChangePassword_FullMethodName, request: &pb.AuthUserChangePasswordRequest{Name: user, Password: pick(g, "secret", "other")}, emptyResponse: &pb.AuthUserChangePasswordResponse{}},
		authCall{method: pb.Auth_UserRevokeRole_FullMethodName, request: &pb.AuthUserRevokeRoleRequest{Name: user, Role: role}, emptyResponse: &pb.AuthUserRevokeRoleResponse{}},
		authCall{method: pb.Auth_RoleDelete_FullMethodName, request: &pb.AuthRoleDeleteRequest{Role: role}, emptyResponse: &pb.AuthRoleDeleteResponse{}},
		authCall{method: pb.Auth_RoleRevokePermission_FullMethodName, request: &pb.AuthRoleRevokePermissionRequest{Role: role, Key: permission.Key, RangeEnd: permission.RangeEnd}, emptyResponse: &pb.AuthRoleRevokePermissionResponse{}},
	)
}

// generateAdministrativeCall names no existing member, so that a permitted call changes nothing.
func (g *generator) generateAdministrativeCall() authCall {
	return pick(g,
		authCall{method: pb.Auth_AuthStatus_FullMethodName, request: &pb.AuthStatusRequest{}, emptyResponse: &pb.AuthStatusResponse{}},
		authCall{method: pb.Auth_UserGet_FullMethodName, request: &pb.AuthUserGetRequest{Name: pick(g, "alice", "bob", "root")}, emptyResponse: &pb.AuthUserGetResponse{}},
		authCall{method: pb.Auth_UserList_FullMethodName, request: &pb.AuthUserListRequest{}, emptyResponse: &pb.AuthUserListResponse{}},
		authCall{method: pb.Auth_RoleGet_FullMethodName, request: &pb.AuthRoleGetRequest{Role: g.generateRole()}, emptyResponse: &pb.AuthRoleGetResponse{}},
		authCall{method: pb.Auth_RoleList_FullMethodName, request: &pb.AuthRoleListRequest{}, emptyResponse: &pb.AuthRoleListResponse{}},
		authCall{method: pb.KV_Compact_FullMethodName, request: &pb.CompactionRequest{Revision: 1 << 40}, emptyResponse: &pb.CompactionResponse{}},
		authCall{method: pb.Maintenance_Status_FullMethodName, request: &pb.StatusRequest{}, emptyResponse: &pb.StatusResponse{}},
		authCall{method: pb.Maintenance_Alarm_FullMethodName, request: &pb.AlarmRequest{Action: pick(g, pb.AlarmRequest_GET, pb.AlarmRequest_DEACTIVATE)}, emptyResponse: &pb.AlarmResponse{}},
		authCall{method: pb.Maintenance_Hash_FullMethodName, request: &pb.HashRequest{}, emptyResponse: &pb.HashResponse{}},
		authCall{method: pb.Maintenance_HashKV_FullMethodName, request: &pb.HashKVRequest{}, emptyResponse: &pb.HashKVResponse{}},
		authCall{method: pb.Maintenance_Defragment_FullMethodName, request: &pb.DefragmentRequest{}, emptyResponse: &pb.DefragmentResponse{}},
		authCall{method: pb.Maintenance_Snapshot_FullMethodName, request: &pb.SnapshotRequest{}, emptyResponse: &pb.SnapshotResponse{}, usesNewStream: true},
		authCall{method: pb.Cluster_MemberList_FullMethodName, request: &pb.MemberListRequest{}, emptyResponse: &pb.MemberListResponse{}},
		authCall{method: pb.Cluster_MemberRemove_FullMethodName, request: &pb.MemberRemoveRequest{ID: 1}, emptyResponse: &pb.MemberRemoveResponse{}},
	)
}

// generateTxnWithKey avoids the one Txn that etcd answers without credentials.
func (g *generator) generateTxnWithKey() *pb.TxnRequest {
	request := g.generateTxn()
	hasKey := func(operation *pb.RequestOp) bool { return operation.GetRequestTxn() == nil }
	if len(request.Compare) == 0 && !slices.ContainsFunc(slices.Concat(request.Success, request.Failure), hasKey) {
		request.Compare = []*pb.Compare{{Key: []byte("absent")}}
	}
	return request
}

func (g *generator) generateDataCall() authCall {
	lease, key := pick(g, getLeaseIDs()...), g.generateKey()
	listing := &pb.RangeRequest{Key: []byte(cmp.Or(string(key), "a")), RangeEnd: g.generateRangeEnd(key, 40)}
	put := &pb.PutRequest{Key: key, Lease: pick(g, 0, lease), PrevKv: g.drawChance(30)}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{pick(g,
		&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: listing}},
	)}}}}
	return pick(g,
		authCall{method: pick(g, pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName), request: listing, emptyResponse: &pb.RangeResponse{}},
		authCall{method: pb.KV_Put_FullMethodName, request: put, emptyResponse: &pb.PutResponse{}},
		authCall{method: pb.KV_Put_FullMethodName, request: &pb.PutRequest{Key: key, Lease: lease}, emptyResponse: &pb.PutResponse{}},
		authCall{method: pb.KV_Txn_FullMethodName, request: g.generateTxnWithKey(), emptyResponse: &pb.TxnResponse{}},
		authCall{method: pb.KV_Txn_FullMethodName, request: &pb.TxnRequest{Success: []*pb.RequestOp{nested}}, emptyResponse: &pb.TxnResponse{}},
		authCall{method: pb.Watch_Watch_FullMethodName, request: newWatchCreate(&pb.WatchCreateRequest{Key: key, RangeEnd: listing.RangeEnd}), emptyResponse: &pb.WatchResponse{}, usesNewStream: true},
		authCall{method: pb.Lease_LeaseGrant_FullMethodName, request: &pb.LeaseGrantRequest{ID: lease, TTL: 3600}, emptyResponse: &pb.LeaseGrantResponse{}},
		authCall{method: pb.Lease_LeaseKeepAlive_FullMethodName, request: &pb.LeaseKeepAliveRequest{ID: lease}, emptyResponse: &pb.LeaseKeepAliveResponse{}, usesNewStream: true},
		authCall{method: pb.Lease_LeaseTimeToLive_FullMethodName, request: &pb.LeaseTimeToLiveRequest{ID: lease, Keys: g.drawChance(80)}, emptyResponse: &pb.LeaseTimeToLiveResponse{}},
		pick(g,
			authCall{method: pb.KV_DeleteRange_FullMethodName, request: g.generateDeleteRange(), emptyResponse: &pb.DeleteRangeResponse{}},
			authCall{method: pb.Lease_LeaseRevoke_FullMethodName, request: &pb.LeaseRevokeRequest{ID: lease}, emptyResponse: &pb.LeaseRevokeResponse{}},
			authCall{method: pb.Lease_LeaseLeases_FullMethodName, request: &pb.LeaseLeasesRequest{}, emptyResponse: &pb.LeaseLeasesResponse{}},
		),
	)
}

func (g *generator) generateAuthCall() (user string, call authCall) {
	user = pick(g, "root", "root", "alice", "alice", "alice", "bob", "bob", pick(g, "", "expired"))
	switch roll := g.random.IntN(100); {
	case roll < 12:
		request := &pb.AuthenticateRequest{Name: pick(g, "root", g.generateUser()), Password: pick(g, "secret", "secret", "other")}
		return user, authCall{method: pb.Auth_Authenticate_FullMethodName, request: request, emptyResponse: &pb.AuthenticateResponse{}}
	case roll < 34:
		return pick(g, "root", "root", "root", user), g.generateAuthChange()
	case roll < 42:
		return user, g.generateAdministrativeCall()
	}
	return user, g.generateDataCall()
}

func TestSameAuthDecisionsAsEtcd(t *testing.T) {
	t.Parallel()
	binaries, outcomeCounts := prepareBinaries(t), map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			startAuthServer := func(binary string, memberCount int, argument string) authServer {
				options := serverOptions{memberCount: memberCount, arguments: []string{argument, "--bcrypt-cost=4", "--auth-token-ttl=3600"}}
				return authServer{startServer(t, binary, options), map[string]string{"expired": "unknown.1"}}
			}
			// Even seeds go through a follower.
			etcd, levee := startAuthServer(binaries.etcd, 1, "--unsafe-no-fsync"), startAuthServer(binaries.levee, 3-2*int(seed%2), "--witness-directory="+t.TempDir())
			g := &generator{random: rand.New(rand.NewPCG(seed, 0)), current: 1, avoidsInvertedRanges: true}
			for step := range 2 * *stepCount {
				user, call := g.generateAuthCall()
				expected := etcd.invokeAs(t.Context(), user, call)
				require.NoError(t, compareMessages(func() string {
					return fmt.Sprintf("step %d: %s {%s} as %q", step, call.method, formatMessage(call.request), user)
				},
					expected, levee.invokeAs(t.Context(), user, call)))
				outcome := "OK"
				if failure, isFailure := expected.(*statuspb.Status); isFailure {
					outcome = failure.Message
				} else if watch, _ := expected.(*pb.WatchResponse); watch.GetCanceled() {
					outcome = watch.CancelReason
				}
				outcomeCounts[path.Base(call.method)+": "+strings.TrimSpace(outcome[strings.LastIndex(outcome, ":")+1:])]++
			}
		})
	}
	for _, outcome := range slices.Sorted(maps.Keys(outcomeCounts)) {
		t.Logf("%6d %s", outcomeCounts[outcome], outcome)
	}
	for _, method := range pb.Auth_ServiceDesc.Methods {
		require.Positive(t, outcomeCounts[method.MethodName+": OK"], method.MethodName)
	}
	for method := range strings.FieldsSeq("Range RangeStream Put DeleteRange Txn Compact Watch LeaseRevoke LeaseKeepAlive LeaseTimeToLive LeaseLeases UserAdd UserGet RoleGet Snapshot") {
		require.Positive(t, outcomeCounts[method+": permission denied"], method)
	}
}
