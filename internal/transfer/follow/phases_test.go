package follow_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/changes"
)

// refusalPattern matches the errors of a cluster that is not primary.
const refusalPattern = "follows another|has fenced|there is no connection available|only a part of its source's snapshot"

var (
	methodsOfEveryPhase = []string{
		pb.Maintenance_Status_FullMethodName, pb.Maintenance_Alarm_FullMethodName, pb.Maintenance_MoveLeader_FullMethodName, pb.Maintenance_Defragment_FullMethodName,
		pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName, pb.Cluster_MemberAdd_FullMethodName, pb.Cluster_MemberRemove_FullMethodName,
		pb.Cluster_MemberUpdate_FullMethodName, pb.Cluster_MemberPromote_FullMethodName, pb.Cluster_MemberList_FullMethodName, healthpb.Health_Check_FullMethodName,
		healthpb.Health_Watch_FullMethodName, pb.Auth_AuthStatus_FullMethodName, pb.Auth_Authenticate_FullMethodName, changes.FullMethodName,
	}
	rangeMethods = []string{pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName}
	// The test's Ranges of the gateway are linearizable.
	pathsOfEveryPhase = []string{
		"maintenance/status", "maintenance/alarm", "maintenance/transfer-leadership", "maintenance/defragment", "maintenance/hash", "maintenance/hashkv",
		"cluster/member/add", "cluster/member/remove", "cluster/member/update", "cluster/member/promote", "cluster/member/list", "auth/status", "auth/authenticate",
	}
)

// dialMember returns a connection without clientv3's metadata and retries.
func dialMember(t *testing.T, m *membertest.Member) *grpc.ClientConn {
	connection, err := grpc.NewClient(strings.TrimPrefix(m.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// callMethod returns the error in place of the first response.
func callMethod(ctx context.Context, connection *grpc.ClientConn, method string, request proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(request), stream.CloseSend() // RecvMsg returns the status.
	return stream.RecvMsg(&emptypb.Empty{})
}

func newWatchRequest() *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}
}

// scriptedSession sends the follow requests that a test chooses.
type scriptedSession struct {
	t      *testing.T
	client *clientv3.Client
	status changes.Status
}

// startScriptedSession leaves m in the phase Loading.
func startScriptedSession(t *testing.T, m *membertest.Member) *scriptedSession {
	s := &scriptedSession{t: t, client: m.NewClient()}
	s.executeAction(changes.StartSession)
	return s
}

func (s *scriptedSession) executeAction(action changes.Action, list ...changes.Change) {
	request := changes.Request{Header: changes.Header{Action: action, Session: s.status.Session, SourceClusterID: 9, BatchIndex: s.status.BatchCount}}
	for _, change := range list {
		request.Batch = request.Batch.Append(change)
	}
	var err error
	s.status, err = sendRequest(s.t, s.client, request)
	require.NoError(s.t, err)
}

func (s *scriptedSession) newPut() changes.Change {
	next := s.status.Revision + 1
	return changes.Change{Kind: changes.Put, Key: []byte("key"), Value: []byte("value"), Revision: next, CreateRevision: next, Version: 1}
}

func (s *scriptedSession) endSnapshot() {
	s.executeAction(changes.AppendBatch, changes.Change{Kind: changes.EndSnapshot, Revision: s.status.Revision})
}

func raiseFence(t *testing.T, m *membertest.Member, id changes.FenceID) {
	client := pb.NewMaintenanceClient(dialMember(t, m))
	// A cutover's fence closes the connection.
	require.Eventually(t, func() bool {
		return getError(client.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: uint64(id)})) == nil
	}, time.Minute, time.Millisecond)
}

// requireAnsweredMethods calls every method, and requires that all but expectedMethods are refused.
func requireAnsweredMethods(t *testing.T, m *membertest.Member, role changes.Role, isSerializable bool, expectedMethods ...[]string) {
	ctx, connection, expected := t.Context(), dialMember(t, m), slices.Concat(append(expectedMethods, methodsOfEveryPhase)...)
	if role != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, changes.MetadataKey, string(role))
	}
	read := &pb.RangeRequest{Key: []byte("key"), Serializable: isSerializable}
	requests := map[string]proto.Message{pb.KV_Range_FullMethodName: read, pb.KV_RangeStream_FullMethodName: read, pb.Watch_Watch_FullMethodName: newWatchRequest()}
	leader := &v3electionpb.LeaderKey{Key: read.Key}
	requests[v3electionpb.Election_Proclaim_FullMethodName], requests[v3electionpb.Election_Resign_FullMethodName] = &v3electionpb.ProclaimRequest{Leader: leader}, &v3electionpb.ResignRequest{Leader: leader}
	require.Subset(t, m.GetRoutes().GRPCMethods, expected)
	for _, method := range m.GetRoutes().GRPCMethods {
		// Observe makes only a Range and a watch, and would wait for a leader's key.
		if method == v3electionpb.Election_Observe_FullMethodName && slices.Contains(expected, pb.Watch_Watch_FullMethodName) {
			continue
		}
		message := status.Convert(callMethod(ctx, connection, method, cmp.Or[proto.Message](requests[method], &emptypb.Empty{}))).Message()
		if slices.Contains(expected, method) || method == v3electionpb.Election_Leader_FullMethodName && role != "" && slices.Contains(expected, pb.KV_Range_FullMethodName) {
			assert.NotRegexp(t, refusalPattern, message, "%s with role %q", method, role)
		} else {
			assert.Regexp(t, refusalPattern, message, "%s with role %q", method, role)
		}
	}
}

func requireAnsweredPaths(t *testing.T, m *membertest.Member, expectedPaths ...string) {
	require.Contains(t, m.GetRoutes().HTTPPatterns, "POST /v3/kv/range")
	for _, pattern := range m.GetRoutes().HTTPPatterns {
		if !strings.HasPrefix(pattern, "POST /v3") {
			continue
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, m.ClientURL+strings.TrimPrefix(pattern, "POST "), strings.NewReader(`{"leader":{}}`))
		require.NoError(t, err)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(io.LimitReader(response.Body, 1024))
		require.NoError(t, cmp.Or(err, response.Body.Close()))
		if path := strings.SplitN(pattern, "/", 3)[2]; slices.Contains(pathsOfEveryPhase, path) || slices.Contains(expectedPaths, path) {
			assert.NotRegexp(t, refusalPattern, string(body), pattern)
		} else if response.StatusCode != http.StatusNotImplemented {
			assert.Regexp(t, refusalPattern, string(body), pattern)
		}
	}
}

func TestEveryMethodAndRouteInEveryPhase(t *testing.T) {
	t.Parallel()
	tenantList, snapshot := []string{tenant.ListMethodName, tenant.LeaseOwnersMethodName}, []string{pb.Maintenance_Snapshot_FullMethodName}
	targetReads := slices.Concat(rangeMethods, tenantList, []string{pb.Lease_LeaseLeases_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName})
	copyReads := slices.Concat(targetReads, snapshot, []string{pb.Watch_Watch_FullMethodName})

	m := membertest.StartCluster(t, 1)[0]
	session := startScriptedSession(t, m)
	requireAnsweredMethods(t, m, "", true, tenantList)
	requireAnsweredMethods(t, m, changes.TargetRole, false, targetReads)
	requireAnsweredMethods(t, m, changes.SourceRole, false, tenantList)
	requireAnsweredMethods(t, m, changes.ArchivedRole, false, tenantList)
	requireAnsweredPaths(t, m)

	session.endSnapshot()
	for _, phase := range []changes.Phase{changes.Streaming, changes.Stopping} {
		require.Equal(t, phase, session.status.Phase)
		requireAnsweredMethods(t, m, "", false, tenantList, snapshot)
		requireAnsweredMethods(t, m, "", true, tenantList, snapshot, rangeMethods)
		for _, role := range []changes.Role{changes.TargetRole, changes.SourceRole, changes.ArchivedRole} {
			requireAnsweredMethods(t, m, role, false, copyReads)
		}
		requireAnsweredPaths(t, m, "maintenance/snapshot")
		session.executeAction(changes.BeginStop)
	}

	session.executeAction(changes.Promote)
	raiseFence(t, m, changes.NewFenceID(7, 1))
	// The restart keeps the fence from closing a later connection.
	m.Stop()
	m.Start()
	m.WaitUntilReady()
	requireAnsweredMethods(t, m, "", false)
	requireAnsweredMethods(t, m, "", true, rangeMethods)
	requireAnsweredMethods(t, m, changes.SourceRole, false, copyReads)
	requireAnsweredMethods(t, m, changes.ArchivedRole, false, tenantList)
	requireAnsweredPaths(t, m)
	allowsStale := metadata.AppendToOutgoingContext(t.Context(), api.AllowStaleBackupKey, "true")
	require.NoError(t, callMethod(allowsStale, dialMember(t, m), pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{}))
}

func TestReloadFailsTheCallsThatHaveStartedBefore(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	session, connection := startScriptedSession(t, m), dialMember(t, m)
	session.endSnapshot()
	watch, err := pb.NewWatchClient(connection).Watch(metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, string(changes.ArchivedRole)))
	require.NoError(t, err)
	require.NoError(t, watch.Send(newWatchRequest()))
	require.NoError(t, getError(watch.Recv()))
	// A whole reload fits in one batch.
	put := session.newPut()
	session.executeAction(changes.AppendBatch, changes.Change{Kind: changes.BeginSnapshot}, put, changes.Change{Kind: changes.EndSnapshot, Revision: put.Revision})
	require.ErrorContains(t, getError(watch.Recv()), "only a part")

	// The handler of a call checks the phase before it receives the request.
	backup, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.Maintenance_Snapshot_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, getError(pb.NewMaintenanceClient(connection).Status(t.Context(), &pb.StatusRequest{})))
	session.executeAction(changes.AppendBatch, changes.Change{Kind: changes.BeginSnapshot}, session.newPut())
	require.NoError(t, backup.SendMsg(&pb.SnapshotRequest{}))
	require.Equal(t, codes.FailedPrecondition, status.Code(backup.RecvMsg(&pb.SnapshotResponse{})))
}

func TestMemberThatLacksTheFenceDecidesOnNoLease(t *testing.T) {
	t.Parallel()
	members, gate := membertest.StartClusterWithLogGate(t)
	grant, err := members[0].NewClient().Grant(t.Context(), 1000)
	require.NoError(t, err)
	gate.BlockWrites()
	raiseFence(t, members[0], changes.NewFenceID(7, 1))
	// A cutover lists the leases too, after which the leader has applied the fence.
	marked, first, lagging := metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, string(changes.SourceRole)), dialMember(t, members[0]), dialMember(t, gate.Member)
	require.Eventually(t, func() bool {
		return callMethod(marked, first, pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}) == nil
	}, time.Minute, time.Millisecond)
	for method, request := range map[string]proto.Message{
		pb.Lease_LeaseKeepAlive_FullMethodName:  &pb.LeaseKeepAliveRequest{ID: int64(grant.ID)},
		pb.Lease_LeaseTimeToLive_FullMethodName: &pb.LeaseTimeToLiveRequest{ID: int64(grant.ID) + 1},
		pb.Lease_LeaseRevoke_FullMethodName:     &pb.LeaseRevokeRequest{ID: int64(grant.ID) + 1},
	} {
		require.Equal(t, codes.Unavailable, status.Code(callMethod(t.Context(), lagging, method, request)), method)
	}
}

func TestFenceBeforeAnExportRejectsChangesOfUsers(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	client := m.NewClient()
	raiseFence(t, m, 0)
	require.ErrorIs(t, getError(client.RoleAdd(t.Context(), "reader")), rpctypes.ErrCorrupt)
	disarmAlarms(t, client)
	require.NoError(t, getError(client.RoleAdd(t.Context(), "reader")))
}
