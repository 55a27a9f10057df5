package auth_test

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

// arrivalDelay lets concurrent requests reach a member. If one arrives later, the test is weaker, and still passes.
const arrivalDelay = 500 * time.Millisecond

func attachPassword(ctx context.Context, user string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user+":"+testPassword)))
}

// sendHTTPRequest returns status 0 if ctx ends first.
func sendHTTPRequest(ctx context.Context, member *membertest.Member, pattern, body string, header http.Header) (statusCode int, responseBody string) {
	method, path, _ := strings.Cut(pattern, "/")
	request, err := http.NewRequestWithContext(ctx, strings.TrimSpace(method), member.ClientURL+"/"+path, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	if header != nil {
		request.Header = header
	}
	response, err := (&http.Transport{TLSClientConfig: member.ClientTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	contents, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(contents)
}

// requireNoAnonymousAccess calls every guarded method and operator route of a member without a quorum. A call that waits counts as refused.
func (c *cluster) requireNoAnonymousAccess(member *membertest.Member) {
	connection, routes := c.dialMember(member), member.GetRoutes()
	_ = callMethod(c.ctx, connection, pb.Maintenance_Status_FullMethodName) // This waits for the connection.
	// A stale backup first waits 3 s for a quorum.
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(c.ctx, api.AllowStaleBackupKey, "true"), 4*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for _, method := range routes.GRPCMethods {
		if !slices.Contains(publicMethods, method) && method != pb.Maintenance_Status_FullMethodName {
			callers.Go(func() { assert.Error(c.t, callMethod(ctx, connection, method), method) })
		}
	}
	for _, pattern := range routes.HTTPPatterns {
		if strings.Contains(pattern, "/levee/") || strings.Contains(pattern, "/debug/") {
			callers.Go(func() {
				statusCode, body := sendHTTPRequest(ctx, member, pattern+"?seconds=1", "", nil)
				assert.Contains(c.t, []int{0, http.StatusUnauthorized, http.StatusServiceUnavailable}, statusCode, "%s: %.200q", pattern, body)
			})
		}
	}
	callers.Wait()
}

func TestEmptyMemberServesNoAnonymousCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "--enable-pprof")
	for _, member := range c.members {
		member.Stop()
	}
	require.NoError(t, os.RemoveAll(c.members[1].DataDirectory))
	c.members[1].Start()
	c.requireNoAnonymousAccess(c.members[1])
}

// restartAloneAfterCrash stops all members, and starts the first one with the files that its crash would have left.
func (c *cluster) restartAloneAfterCrash() *membertest.Member {
	crashed, copyDirectory := c.members[0], c.t.TempDir()
	// A copy of an idle member's files is what a crash leaves: the commit index of the last entry is not stored.
	memberDirectory := filepath.Dir(crashed.DataDirectory)
	require.Eventually(c.t, func() bool {
		return os.RemoveAll(copyDirectory) == nil && os.CopyFS(copyDirectory, os.DirFS(memberDirectory)) == nil
	}, testTimeout, 10*time.Millisecond)
	for _, member := range c.members {
		member.Stop()
	}
	require.NoError(c.t, os.RemoveAll(memberDirectory))
	require.NoError(c.t, os.Rename(copyDirectory, memberDirectory))
	crashed.Start()
	return crashed
}

func TestMemberThatCrashedAfterAuthEnableServesNoAnonymousCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "--enable-pprof")
	crashed := c.restartAloneAfterCrash()
	c.requireNoAnonymousAccess(crashed)

	c.members[1].Start()
	crashed.WaitUntilReady()
	c.requireEnforcement(c.authenticateUser(crashed, "alice"), crashed)
}

func TestCrashAfterAChangeOfAuthDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isEnabled bool
		// change is the last write. Afterwards allowedUser may recover the cluster, and deniedUser may not. "" is anonymous.
		change                  func(c *cluster)
		allowedUser, deniedUser string
	}{
		"disabled": {change: func(c *cluster) { c.requireSuccess(c.root.RoleAdd(c.ctx, "other")) }},
		"enable":   {isEnabled: true, change: func(*cluster) {}, allowedUser: "root"},
		"grant": {isEnabled: true, allowedUser: "alice", change: func(c *cluster) {
			c.requireSuccess(c.root.UserGrantRole(c.ctx, "alice", "root"))
		}},
		"revoke": {isEnabled: true, allowedUser: "root", deniedUser: "alice", change: func(c *cluster) {
			c.requireSuccess(c.root.UserGrantRole(c.ctx, "alice", "root"))
			c.requireSuccess(c.root.UserRevokeRole(c.ctx, "alice", "root"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := addUsers(t, membertest.StartCluster(t, 2, "--bcrypt-cost=4"))
			if testCase.isEnabled {
				c.requireSuccess(c.root.AuthEnable(c.ctx))
			}
			testCase.change(c)
			crashed := c.restartAloneAfterCrash()
			callRecovery := func(user string) (statusCode int, backupErr error) {
				ctx, request := metadata.AppendToOutgoingContext(c.ctx, api.AllowStaleBackupKey, "true"), &http.Request{Header: http.Header{}}
				if user != "" {
					ctx = attachPassword(ctx, user)
					request.SetBasicAuth(user, testPassword)
				}
				backupErr = callMethod(ctx, c.dialMember(crashed), pb.Maintenance_Snapshot_FullMethodName)
				statusCode, _ = sendHTTPRequest(c.ctx, crashed, "DELETE "+api.LostMembersPath+"?member=unknown", "", request.Header)
				return statusCode, backupErr
			}
			var callers sync.WaitGroup
			defer callers.Wait()
			if testCase.isEnabled {
				callers.Go(func() {
					statusCode, backupErr := callRecovery(testCase.deniedUser)
					assert.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, statusCode)
					assert.Contains(t, []codes.Code{codes.InvalidArgument, codes.PermissionDenied}, status.Code(backupErr), backupErr)
				})
			}
			statusCode, backupErr := callRecovery(testCase.allowedUser)
			assert.Equal(t, http.StatusBadRequest, statusCode, "only the handler refuses an unknown member")
			assert.NoError(t, backupErr)
		})
	}
}

func TestLaggingMemberAcceptsATokenThatFollowsAnUnrelatedChange(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	kv := pb.NewKVClient(c.dialMember(c.gate.Member))
	c.requireSuccess(kv.Range(c.authenticateUser(c.members[0], "root"), &pb.RangeRequest{Key: []byte("/a/key")}))
	c.gate.BlockWrites()
	c.requireSuccess(c.root.RoleAdd(c.ctx, "other"))
	c.requireSuccess(kv.Range(c.authenticateUser(c.members[0], "root"), &pb.RangeRequest{Key: []byte("/a/key"), Serializable: true}))
}

func TestCutOffMemberStopsHonoringThePermissionsOfUsers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "--enable-pprof", "--heartbeat-interval=50", "--election-timeout=500")
	c.members[1].Stop()
	c.requireNoAnonymousAccess(c.members[0])
	kv, request := pb.NewKVClient(c.dialMember(c.members[0])), &pb.RangeRequest{Key: []byte("/a/key"), Serializable: true}
	require.Eventually(t, func() bool {
		_, err := kv.Range(attachPassword(c.ctx, "alice"), request)
		return status.Code(err) == codes.Unavailable
	}, 30*time.Second, 50*time.Millisecond)
	c.requireSuccess(kv.Range(attachPassword(c.ctx, "root"), request))

	c.members[1].Start()
	c.members[0].WaitUntilReady()
	c.requireSuccess(kv.Range(attachPassword(c.ctx, "alice"), request))
}

// laggingCluster has a member that applies nothing while gate is blocked.
type laggingCluster struct {
	*cluster
	gate *membertest.LogGate
}

// startLaggingCluster leaves Auth disabled.
func startLaggingCluster(t *testing.T) laggingCluster {
	members, gate := membertest.StartClusterWithLogGate(t, "--bcrypt-cost=4")
	return laggingCluster{cluster: addUsers(t, members), gate: gate}
}

// callWhileLagging sends calls while the log is blocked, and requires that all of them fail.
func (c laggingCluster) callWhileLagging(callsByName map[string]func() error) {
	var callers sync.WaitGroup
	for name, call := range callsByName {
		callers.Go(func() { assert.Error(c.t, call(), name) })
	}
	time.Sleep(arrivalDelay)
	c.gate.ResumeWrites()
	callers.Wait()
}

// requireNoAdministration calls the lagging member with credentials that the others no longer accept.
func (c laggingCluster) requireNoAdministration(ctx context.Context) {
	lease, err := c.root.Grant(c.ctx, 3600)
	require.NoError(c.t, err)
	c.requireSuccess(c.root.Put(c.ctx, "/secret", "", clientv3.WithLease(lease.ID)))
	connection := c.dialMember(c.gate.Member)
	callsByName := map[string]func() error{}
	for method, request := range map[string]any{
		pb.Lease_LeaseRevoke_FullMethodName: &pb.LeaseRevokeRequest{ID: int64(lease.ID)},
		pb.Lease_LeaseLeases_FullMethodName: &pb.LeaseLeasesRequest{},
		pb.KV_Compact_FullMethodName:        &pb.CompactionRequest{Revision: 2},
		pb.Maintenance_Alarm_FullMethodName: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE},
		pb.Cluster_MemberAdd_FullMethodName: &pb.MemberAddRequest{PeerURLs: []string{membertest.New(c.t, "d").PeerURL}, IsLearner: true},
		changes.FullMethodName:              wrapperspb.Bytes(changes.Request{Header: changes.Header{Action: changes.ReadAuth}}.AppendTo(nil)),
	} {
		callsByName[method] = func() error { return connection.Invoke(ctx, method, request, new(wrapperspb.BytesValue)) }
	}
	c.callWhileLagging(callsByName)

	kept, err := c.root.Get(c.ctx, "/secret")
	require.NoError(c.t, err)
	require.Len(c.t, kept.Kvs, 1)
	c.requireSuccess(c.root.Get(c.ctx, "/secret", clientv3.WithRev(1)))
	alarms, err := c.root.AlarmList(c.ctx)
	require.NoError(c.t, err)
	require.Empty(c.t, alarms.Alarms)
	members, err := c.root.MemberList(c.ctx)
	require.NoError(c.t, err)
	require.Len(c.t, members.Members, len(c.members))
}

func TestMemberThatHasNotAppliedAuthEnableExecutesNoAnonymousCall(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.gate.BlockWrites()
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	c.requireNoAdministration(c.ctx)
}

func TestLaggingMemberExecutesNoCallOfADeletedAdministrator(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.requireSuccess(c.root.UserGrantRole(c.ctx, "alice", "root"))
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	alice := c.authenticateUser(c.gate.Member, "alice")
	c.gate.BlockWrites()
	c.requireSuccess(c.root.UserDelete(c.ctx, "alice"))
	c.requireNoAdministration(alice)
}

func TestLaggingMemberListsNoLeaseWithAnUnreadableKey(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	alice, leases := c.authenticateUser(c.gate.Member, "alice"), pb.NewLeaseClient(c.dialMember(c.gate.Member))
	c.gate.BlockWrites()
	lease, err := c.root.Grant(c.ctx, 3600)
	require.NoError(t, err)
	c.requireSuccess(c.root.Put(c.ctx, "/secret", "", clientv3.WithLease(lease.ID)))
	c.callWhileLagging(map[string]func() error{"LeaseLeases": func() error {
		_, err := leases.LeaseLeases(alice, &pb.LeaseLeasesRequest{})
		return err
	}})
}

// renewLease makes one request on a new stream.
func renewLease(ctx context.Context, leases pb.LeaseClient, id clientv3.LeaseID) error {
	stream, err := leases.LeaseKeepAlive(ctx)
	if err == nil {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv returns the status.
		_, err = stream.Recv()
	}
	return err
}

func TestLaggingMemberRenewsNoLeaseForADeletedUser(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	lease, err := c.root.Grant(c.ctx, 3600)
	require.NoError(t, err)
	alice, root := c.authenticateUser(c.gate.Member, "alice"), c.authenticateUser(c.gate.Member, "root")
	leases := pb.NewLeaseClient(c.dialMember(c.gate.Member))
	c.gate.BlockWrites()
	c.requireSuccess(c.root.UserDelete(c.ctx, "alice"))
	require.NoError(t, renewLease(root, leases, lease.ID), "another user's renewal does not wait for the member")
	c.callWhileLagging(map[string]func() error{"LeaseKeepAlive": func() error { return renewLease(alice, leases, lease.ID) }})
}

func TestLaggingMemberRenewsOnlyAuthenticatedLeasesAfterAuthEnable(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	lease, err := c.root.Grant(c.ctx, 3600)
	require.NoError(t, err)
	leases := pb.NewLeaseClient(c.dialMember(c.gate.Member))
	c.gate.BlockWrites()
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	var caller sync.WaitGroup
	defer caller.Wait()
	caller.Go(func() { assert.NoError(t, renewLease(attachPassword(c.ctx, "alice"), leases, lease.ID)) })
	c.callWhileLagging(map[string]func() error{"LeaseKeepAlive": func() error { return renewLease(c.ctx, leases, lease.ID) }})
}

func TestReportIsNotSentIfAuthIsEnabledMeanwhile(t *testing.T) {
	t.Parallel()
	c := addUsers(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4", "--enable-pprof"))
	// The query of `levee top` is read only after the request has been authorized.
	queryReader, queryWriter := io.Pipe()
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.members[0].ClientURL+"/levee/top", queryReader)
	require.NoError(t, err)
	var caller sync.WaitGroup
	caller.Go(func() {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if assert.NoError(t, err) {
			assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
			assert.NoError(t, response.Body.Close())
		}
	})
	c.requireSuccess(queryWriter.Write([]byte(`{"stored":true,"duration_nanoseconds":1000000,`)))
	time.Sleep(arrivalDelay)
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	c.requireSuccess(queryWriter.Write([]byte(`"depth":3,"limit":10,"sort":"requests"}`)))
	require.NoError(t, queryWriter.Close())
	caller.Wait()
}

func TestLaggingMemberDeclaresNoVoterLostForACallerThatAnotherVoterRefuses(t *testing.T) {
	t.Parallel()
	for name, isDeletedUser := range map[string]bool{"anonymous": false, "deleted administrator": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := addUsers(t, membertest.StartCluster(t, 3, "--bcrypt-cost=4"))
			lost, current, lagging := c.members[0], c.members[1], c.members[2]
			refused, root := &http.Request{Header: http.Header{}}, &http.Request{Header: http.Header{}}
			root.SetBasicAuth("root", testPassword)
			if isDeletedUser {
				refused.SetBasicAuth("alice", testPassword)
				c.requireSuccess(c.root.UserGrantRole(c.ctx, "alice", "root"))
				c.requireSuccess(c.root.AuthEnable(c.ctx))
			}
			lagging.WaitUntilReady()
			lagging.Stop()
			if lost.WaitUntilReady(); isDeletedUser {
				c.requireSuccess(c.root.UserDelete(c.ctx, "alice"))
			} else {
				c.requireSuccess(c.root.AuthEnable(c.ctx))
			}
			current.WaitUntilReady()
			lost.Stop()
			current.Stop()
			startUnverified(t, current, lagging)
			declareLost := func(member *membertest.Member, caller *http.Request) (statusCode int, body string) {
				require.Eventually(t, func() bool {
					statusCode, body = sendHTTPRequest(c.ctx, member, "DELETE "+api.LostMembersPath+"?member="+lost.Name, "", caller.Header)
					return statusCode != 0 && statusCode != http.StatusServiceUnavailable
				}, testTimeout, 10*time.Millisecond)
				return statusCode, body
			}
			statusCode, body := declareLost(lagging, refused)
			require.Equal(t, http.StatusConflict, statusCode, body)
			require.Contains(t, body, "has newer users and roles")
			statusCode, body = declareLost(current, root)
			require.Equal(t, http.StatusOK, statusCode, body)
		})
	}
}
