package migration

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/write/changes"
)

func readPhase(t *testing.T, endpoints []string) changes.Phase {
	return login{}.readPhase(t, endpoints)
}

func (l login) readPhase(t *testing.T, endpoints []string) changes.Phase {
	connection, response := newClient(t, clientv3.Config{Endpoints: endpoints}).ActiveConnection(), &wrapperspb.BytesValue{}
	require.Eventually(t, func() bool {
		ctx := t.Context()
		if l.user != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, changes.MetadataKey, string(changes.TargetRole))
			// Without a token, the next call fails too, unless Auth is not enabled yet.
			if token, err := pb.NewAuthClient(connection).Authenticate(ctx, &pb.AuthenticateRequest{Name: l.user, Password: l.password}); err == nil {
				ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token.Token)
			}
		}
		return connection.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(changes.Request{}.AppendTo(nil)), response, grpc.WaitForReady(true)) == nil
	}, waitTimeout, pollInterval)
	status, err := changes.DecodeStatus(response.Value)
	require.NoError(t, err)
	return status.Phase
}

// etcdMigration is an etcd source and a target with one member each.
type etcdMigration struct {
	migrator
	source                     *processCluster
	target                     *membertest.Member
	sourceClient, targetClient *clientv3.Client
}

func startEtcdMigration(t *testing.T) etcdMigration {
	source, target := startProcessCluster(t, "etcd", 1, "--heartbeat-interval=20", "--election-timeout=200", "--bcrypt-cost=4"), membertest.StartCluster(t, 1)[0]
	return etcdMigration{
		migrator: newMigrator(t, membertest.BuildBinary(t), source.endpoints, []string{target.ClientURL}),
		source:   source, target: target, sourceClient: source.members[0].NewClient(), targetClient: target.NewClient(),
	}
}

func (m etcdMigration) getSignalCommand(signal string) string {
	return fmt.Sprint("kill -", signal, " ", m.source.processes[0].command.Process.Pid)
}

func (m etcdMigration) enableSourceAuth() {
	require.NoError(m.t, getError(m.sourceClient.UserAdd(m.t.Context(), "root", "password")))
	require.NoError(m.t, getError(m.sourceClient.UserGrantRole(m.t.Context(), "root", "root")))
	require.NoError(m.t, getError(m.sourceClient.AuthEnable(m.t.Context())))
}

func (m etcdMigration) requirePhase(expected changes.Phase) {
	require.Equal(m.t, expected, readPhase(m.t, []string{m.target.ClientURL}))
}

func TestTargetServesOnlyAfterAStoppingEtcdHasClosedItsStreams(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	grant, err := m.sourceClient.Grant(t.Context(), 600)
	require.NoError(t, err)
	renewals, err := pb.NewLeaseClient(m.sourceClient.ActiveConnection()).LeaseKeepAlive(t.Context())
	require.NoError(t, err)
	renewLease := func() error {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(grant.ID)}) // Recv reports a failed stream.
		return getError(renewals.Recv())
	}
	require.NoError(t, renewLease())
	cutover := m.startCommand("cutover", "--stop-source-command", m.getSignalCommand("TERM"))
	require.False(t, cutover.waitForLine("etcd answered no check"))
	require.NoError(t, cutover.waitForExit())
	// etcd closes its connections one after another, 5 s after SIGTERM.
	require.Eventually(t, func() bool { return renewLease() != nil }, 3*time.Second, pollInterval)
}

func TestTargetServesOnlyAfterEtcdHasDrainedItsOtherListener(t *testing.T) {
	t.Parallel()
	// etcd drains its listeners in a random order.
	otherURLs := []string{membertest.New(t, "second").ClientURL, membertest.New(t, "third").ClientURL}
	m := startEtcdMigration(t)
	etcd := m.source.processes[0]
	etcd.kill()
	m.source.processes[0] = startProcess(t, append(etcd.command.Args, "--listen-client-urls", strings.Join(append(otherURLs, m.source.endpoints[0]), ","))...)
	m.source.members[0].WaitUntilReady()
	var streams []pb.Lease_LeaseKeepAliveClient
	for _, url := range otherURLs {
		stream, err := pb.NewLeaseClient(newClient(t, clientv3.Config{Endpoints: []string{url}}).ActiveConnection()).LeaseKeepAlive(t.Context(), grpc.WaitForReady(true))
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	require.NoError(t, m.startCommand("cutover", "--stop-source-command", m.getSignalCommand("TERM")).waitForExit())
	for _, stream := range streams {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports a failed stream.
		require.Error(t, getError(stream.Recv()), "etcd answers a renewal beside the target")
	}
}

func TestCutoverDoesNotWaitForAnEtcdWhoseExitIsProven(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	cutover := m.startCommand("cutover", "--stop-timeout=1h", "--stop-source-command", m.getSignalCommand("KILL"))
	require.Eventually(t, cutover.hasExited, waitTimeout, pollInterval)
	require.NoError(t, cutover.waitForExit())
}

func TestPausedEtcdDoesNotCountAsStopped(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	cutover := m.startCommand("cutover", "--stop-timeout=1s", "--stop-source-command", m.getSignalCommand("STOP"))
	require.True(t, cutover.waitForLine("keeps its connection open"))
	require.Error(t, cutover.waitForExit())
	m.requirePhase(changes.Stopping)
	require.NoError(t, m.source.processes[0].command.Process.Signal(syscall.SIGCONT))
	require.ErrorIs(t, getError(m.sourceClient.Put(t.Context(), "key", "")), rpctypes.ErrCorrupt)
	require.NoError(t, m.startCommand("abort").waitForExit())
	require.NoError(t, getError(m.sourceClient.Put(t.Context(), "key", "")))
}

func TestCutoverNeedsAnAnswerFromEveryEtcdMember(t *testing.T) {
	t.Parallel()
	source, target := startProcessCluster(t, "etcd", 3), membertest.StartCluster(t, 1)[0]
	// A refused connection is also what a running member's wrong address gives.
	source.processes[2].kill()
	commands := newMigrator(t, membertest.BuildBinary(t), source.endpoints[:2], []string{target.ClientURL})
	require.Error(t, commands.startUntil("member m2 does not answer", "cutover", "--stop-source-command", source.getKillCommand()).waitForExit())
	require.NoError(t, getError(source.members[0].NewClient().Put(t.Context(), "key", "")))
}

func TestBackgroundProcessOfAFailedStopCommandKeepsTheFence(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	// The background process ends with etcd.
	script := fmt.Sprintf("(while %s; do sleep 0.1; done) >/dev/null 2>&1 & false", m.getSignalCommand("0"))
	require.Error(t, m.startUntil("`levee migrate abort`", "cutover", "--stop-source-command", script).waitForExit())
	m.requirePhase(changes.Stopping)
}

func TestChangeOfAFencedEtcdEndsTheCutover(t *testing.T) {
	t.Parallel()
	for expectedText, changeSource := range map[string]func(etcdMigration) error{
		"auth revision": func(m etcdMigration) error { return getError(m.sourceClient.RoleAdd(m.t.Context(), "role")) },
		"does not enforce its fence": func(m etcdMigration) error {
			return getError(m.sourceClient.AlarmDisarm(m.t.Context(), &clientv3.AlarmMember{}))
		},
	} {
		t.Run(strings.ReplaceAll(expectedText, " ", "_"), func(t *testing.T) {
			t.Parallel()
			m := startEtcdMigration(t)
			cutover := m.startUntil("stopping the source", "cutover", "--stop-source-command", "exec sleep 60")
			require.NoError(t, changeSource(m))
			require.True(t, cutover.waitForLine("the fenced source has changed.*"+expectedText))
			require.Error(t, cutover.waitForExit())
			m.requirePhase(changes.Streaming)
		})
	}
}

// requireRoleSurvivesKill adds a role just before SIGKILL, while the cutover makes no check.
func (m etcdMigration) requireRoleSurvivesKill() {
	t := m.t
	script := fmt.Sprintf("echo script started; while %s; do sleep 0.1; done 2>/dev/null", m.getSignalCommand("0"))
	cutover := m.startUntil("script started", "cutover", "--stop-source-command", script)
	require.NoError(t, cutover.command.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, getError(m.sourceClient.RoleAdd(t.Context(), "role")))
	m.source.processes[0].kill()
	require.NoError(t, cutover.command.Process.Signal(syscall.SIGCONT))
	if cutover.waitForExit() != nil {
		m.source.restartMember(0)
		m.source.members[0].WaitUntilReady()
		// A cutover that continues the first one finds the change, and removes its fence.
		require.NoError(t, m.startUntil("The target serves", "cutover", "--assume-unchanged-users", "--stop-source-command", m.getSignalCommand("KILL")).waitForExit())
	}
	require.NoError(t, getError(m.targetClient.RoleGet(t.Context(), "role")), "the target lacks the role")
}

func TestChangeOfUsersJustBeforeTheStopIsNotLost(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	require.NoError(t, getError(m.sourceClient.UserAdd(t.Context(), "user", "password")))
	m.requireRoleSurvivesKill()
}

func TestFirstRoleJustBeforeTheStopIsNotLost(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	expectedfailure.RunIntermittent(t, "the target lacks the role", func(t *testing.T) { startEtcdMigration(t).requireRoleSurvivesKill() })
}

// stopGracefullyAfterChange returns a cutover that has made no check between changeUsers and the time at which etcd stopped accepting calls.
func (m etcdMigration) stopGracefullyAfterChange(client *clientv3.Client, changeUsers func() error, flags ...string) *process {
	script := fmt.Sprintf("echo script started; while %s; do sleep 0.1; done 2>/dev/null", m.getSignalCommand("0"))
	cutover := m.startUntil("script started", append([]string{"cutover", "--stop-source-command", script}, flags...)...)
	require.NoError(m.t, cutover.command.Process.Signal(syscall.SIGSTOP))
	require.NoError(m.t, changeUsers())
	require.NoError(m.t, m.source.processes[0].command.Process.Signal(syscall.SIGTERM))
	require.True(m.t, client.ActiveConnection().WaitForStateChange(m.t.Context(), connectivity.Ready))
	require.NoError(m.t, cutover.command.Process.Signal(syscall.SIGCONT))
	return cutover
}

func TestChangeOfUsersJustBeforeAGracefulStopIsNotLost(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.stopGracefullyAfterChange(m.sourceClient, func() error { return getError(m.sourceClient.RoleAdd(t.Context(), "role")) })
	require.Eventually(t, func() bool { return readPhase(t, []string{m.target.ClientURL}) != changes.Stopping }, waitTimeout, 20*pollInterval)
	m.requirePhase(changes.Streaming)
}

func TestChangeOfTheCutoversPasswordJustBeforeAGracefulStopIsNotLost(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.enableSourceAuth()
	root := newClient(t, clientv3.Config{Endpoints: m.source.endpoints, Username: "root", Password: "password"})
	changePassword := func() error { return getError(root.UserChangePassword(t.Context(), "root", "new")) }
	cutover := m.stopGracefullyAfterChange(root, changePassword, "--source-user=root:password")
	require.False(t, cutover.waitForLine("promoting the target"))
	require.Error(t, cutover.waitForExit())
}

func TestMigrateRefusesAClusterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	earlier, current := startProcessCluster(t, "levee-0.4.0", 1).endpoints, []string{membertest.StartCluster(t, 1)[0].ClientURL}
	require.Error(t, newMigrator(t, membertest.BuildBinary(t), earlier, current).startUntil("release 0.5.0 or later").waitForExit())
	require.Error(t, newMigrator(t, membertest.BuildBinary(t), current, earlier).startUntil("release 0.5.0 or later").waitForExit())
}

func TestFollowerChecksTheSourceWhileACutoverIsPaused(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	follower := m.startUntil("following the source")
	cutover := m.startUntil("stopping the source", "cutover", "--stop-source-command", fmt.Sprintf("while %s; do sleep 0.1; done 2>/dev/null", m.getSignalCommand("0")))
	require.NoError(t, cutover.command.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, getError(m.sourceClient.RoleAdd(t.Context(), "role")))
	// The advice to run `levee migrate abort` follows a session's timeout.
	require.True(t, follower.waitForLine("aborted the cutover|`levee migrate abort`"))
	m.requirePhase(changes.Streaming)
	require.True(t, follower.waitForLine("users or roles have changed|removing the fence"))
	require.ErrorIs(t, getError(m.sourceClient.Put(t.Context(), "key", "")), rpctypes.ErrCorrupt)
	m.source.processes[0].kill()
}

func TestCutoverThatMissedTheStopOfAnEtcdWithAuthDoesNotPromote(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.enableSourceAuth()
	// The stop command pauses its parent, the cutover.
	script := fmt.Sprintf("kill -STOP $PPID; sleep 2.5; %s; sleep 0.5; kill -CONT $PPID", m.getSignalCommand("KILL"))
	cutover := m.startCommand("cutover", "--source-user=root:password", "--stop-source-command", script)
	require.True(t, cutover.waitForLine("could not check its users and roles"))
	require.Error(t, cutover.waitForExit())
}
