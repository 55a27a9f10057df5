package migration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

// These flags scale TestCutoverUnderLoad for the figures in docs/internals/measurements.md.
var (
	memberCount     = flag.Int("member-count", 1, "members of each cluster")
	keyCount        = flag.Int("key-count", 1000, "keys that the source has before the migration")
	valueSizeBytes  = flag.Int("value-bytes", 3000, "size of their values")
	writerCount     = flag.Int("writer-count", 1, "clients that write without a pause")
	leaseTTLSeconds = flag.Int64("lease-ttl", 60, "TTL in seconds of the lease that must not expire")
)

// putKeys writes keyCount keys under prefix, keysPerTxn in each revision. Half of each value is random.
func putKeys(t *testing.T, client *clientv3.Client, prefix string, keyCount, keysPerTxn, valueSizeBytes int) {
	var group errgroup.Group
	group.SetLimit(32)
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSizeBytes)
	for start := 0; start < keyCount; start += keysPerTxn {
		var operations []clientv3.Op
		for index := start; index < min(start+keysPerTxn, keyCount); index++ {
			_, _ = source.Read(value[:len(value)/2])
			operations = append(operations, clientv3.OpPut(fmt.Sprint(prefix, index), string(value)))
		}
		group.Go(func() error {
			_, err := client.Txn(t.Context()).Then(operations...).Commit()
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// getError drops the response of a call.
func getError[Response any](_ Response, err error) error { return err }

func TestLiveMigrationSurvivesKillsAtEachStep(t *testing.T) {
	t.Parallel()
	binary, timing := membertest.BuildBinary(t), []string{"--heartbeat-interval=50", "--election-timeout=500"}
	source, target := startProcessCluster(t, "etcd", 3, timing...), startProcessCluster(t, binary, 3, timing...)
	putKeys(t, source.members[0].NewClient(), "/static/", 2000, 100, 3000)
	commands := newMigrator(t, binary, source.endpoints, target.endpoints)
	commands.startUntil("downloading a snapshot").kill()
	for _, m := range target.members {
		// After this linearizable call, the member knows that it follows.
		require.NoError(t, getError(m.NewClient().AlarmList(t.Context())))
	}
	clients := startWorkload(t, slices.Concat(source.endpoints, target.endpoints),
		workloadOptions{writerCount: 8, valueSizeBytes: 200, writeInterval: 5 * time.Millisecond, writeTimeout: 2 * time.Second, renewedTTLSeconds: 60})
	killCount := 0
	killAtStep := func(text string, arguments ...string) {
		commands.startUntil(text, arguments...).kill()
		source.restartMember(killCount % 3)
		target.restartMember(killCount % 3)
		killCount++
	}
	killAtStep("loading the snapshot|following the source")

	// A running command survives the restarts of the members that it uses.
	follower := commands.startUntil("loading the snapshot|following the source")
	for index := range 3 {
		source.restartMember(index)
		target.restartMember(index)
		clients.waitForWrites(20)
	}
	require.True(t, follower.waitForLine("at revision"))
	follower.kill()

	killAtStep("following the source")
	for _, text := range []string{"comparing the clusters", "fencing the source", "copying the last changes"} {
		// A command that outruns its kill must not promote the target.
		killAtStep(text, "cutover", "--stop-source-command=false")
		if readPhase(t, target.endpoints) == changes.Stopping {
			require.NoError(t, commands.startUntil("The cutover is aborted", "abort").waitForExit())
		}
	}
	// This command removes the fence.
	follower = commands.startUntil("following the source")
	clients.waitForWrites(50)
	// The member that this command leaves running is not among its endpoints.
	partial := newMigrator(t, binary, source.endpoints[:1], target.endpoints)
	require.Error(t, partial.startUntil("the source serves again: the source still answers", "cutover", "--fence-timeout=10s", "--stop-timeout=5s",
		"--stop-source-command", fmt.Sprint("kill -KILL ", source.processes[0].command.Process.Pid)).waitForExit())
	source.restartMember(0)
	clients.waitForWrites(50)

	commands.startUntil("promoting the target", "cutover", "--stop-source-command", source.getKillCommand()).kill()
	follower.kill()
	target.restartMember(killCount % 3)
	runProgram(t, binary, "migrate", "promote", "--endpoints", strings.Join(target.endpoints, ","))
	clients.waitForWrites(100)
	clients.stopAndVerify()

	source.restartMember(0)
	source.restartMember(1)
	source.members[0].WaitUntilReady()
	require.ErrorIs(t, getError(source.members[0].NewClient().Delete(t.Context(), renewedKey)), rpctypes.ErrCorrupt)
}

func TestCutoverUnderLoad(t *testing.T) {
	t.Parallel()
	binary := membertest.BuildBinary(t)
	t.Run("etcd", func(t *testing.T) {
		source := startProcessCluster(t, "etcd", *memberCount, "--quota-backend-bytes=20000000000")
		measureCutover(t, binary, source, "--stop-source-command", source.getKillCommand())
	})
	// A fenced Levee cluster disconnects its clients by itself.
	t.Run("levee", func(t *testing.T) {
		measureCutover(t, binary, startProcessCluster(t, binary, *memberCount, "--memory-budget=2GiB", "--log-segment-size=64MiB"))
	})
}

func measureCutover(t *testing.T, binary string, source *processCluster, cutoverFlags ...string) {
	target := startProcessCluster(t, binary, *memberCount, "--memory-budget=2GiB", "--log-segment-size=64MiB")
	putKeys(t, source.members[0].NewClient(), "/static/", *keyCount, 100, *valueSizeBytes)
	commands, startTime := newMigrator(t, binary, source.endpoints, target.endpoints, "--memory-budget=512MiB"), time.Now()
	follower := commands.startUntil("downloading a snapshot")
	clients := startWorkload(t, slices.Concat(source.endpoints, target.endpoints), workloadOptions{writerCount: *writerCount, valueSizeBytes: 200, writeTimeout: time.Minute, renewedTTLSeconds: *leaseTTLSeconds})
	require.True(t, follower.waitForLine("following the source"))
	t.Logf("measured: the snapshot took %s", time.Since(startTime))
	clients.waitForWrites(20 * *writerCount)

	clients.takeLongestWritePause()
	startTime, startCount := time.Now(), clients.getWriteCount()
	cutover := commands.startCommand(append([]string{"cutover"}, cutoverFlags...)...)
	require.NoError(t, cutover.waitForExit())
	t.Logf("measured: the cutover took %s at %.0f writes/s", time.Since(startTime), float64(clients.getWriteCount()-startCount)/time.Since(startTime).Seconds())
	clients.waitForWrites(20 * *writerCount)
	require.NoError(t, follower.waitForExit())
	t.Logf("measured: the clients' writes paused for %s", clients.takeLongestWritePause())
	clients.stopAndVerify()
}

func TestFollowerCopiesABacklogAndStartsAgainAfterACompaction(t *testing.T) {
	t.Parallel()
	source, target := startProcessCluster(t, "etcd", 1), membertest.StartCluster(t, 1)[0]
	client, commands := source.members[0].NewClient(), newMigrator(t, membertest.BuildBinary(t), source.endpoints, []string{target.ClientURL})
	require.NoError(t, getError(client.Compact(t.Context(), writeRandomKeys(t, client, 1))))
	commands.startUntil("following the source").kill()

	// The source compacts the deletions of keys that the target has.
	compacted := writeRandomKeys(t, client, 2)
	require.NoError(t, getError(client.Compact(t.Context(), compacted, clientv3.WithCompactPhysical())))
	follower := commands.startUntil("starting again with a snapshot")
	require.True(t, follower.waitForLine("following the source"))
	follower.kill()

	// The backlog needs several watches, and its deletion needs several fragments and batches.
	prefix := "/" + strings.Repeat("long", 200)
	putKeys(t, client, prefix, 3500, 1, 10)
	require.NoError(t, getError(client.Txn(t.Context()).Then(clientv3.OpPut("/a", ""), clientv3.OpDelete(prefix, clientv3.WithPrefix()), clientv3.OpPut("/b", "")).Commit()))
	require.Error(t, commands.startUntil("the source serves again", "cutover", "--stop-source-command=false").waitForExit())
	require.Error(t, commands.startUntil("needs --stop-source-command", "cutover").waitForExit())
	writeRandomKeys(t, client, 3)
	expectedState := readState(t, client, compacted)
	require.NoError(t, commands.startUntil("The target serves", "cutover", "--stop-source-command", source.getKillCommand()).waitForExit())
	require.Equal(t, expectedState, readState(t, target.NewClient(), compacted))
}

func TestLiveMigrationKeepsUsersAndRoles(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	files, source, target := membertest.NewAuthority(t).Issue("operator"), membertest.New(t, "etcd"), membertest.New(t, "a")
	source.RequireTLS(files)
	target.RequireTLS(files)
	etcd := startProcess(t, "etcd", "--data-dir", source.DataDirectory, "--log-level=panic", "--bcrypt-cost=4",
		"--listen-peer-urls", source.PeerURL, "--initial-advertise-peer-urls", source.PeerURL, "--initial-cluster", "default="+source.PeerURL, "--peer-auto-tls",
		"--listen-client-urls", source.ClientURL, "--advertise-client-urls", source.ClientURL,
		"--cert-file", files.CertFile, "--key-file", files.KeyFile, "--trusted-ca-file", files.TrustedCAFile, "--client-cert-auth")
	source.WaitUntilReady()
	membertest.StartMembers([]*membertest.Member{target}, "--peer-cert-allowed-cn=operator")
	connect := func(m *membertest.Member, user, password string) *clientv3.Client {
		return newClient(t, clientv3.Config{Endpoints: []string{m.ClientURL}, TLS: m.ClientTLS, Username: user, Password: password})
	}
	ctx, client := t.Context(), source.NewClient()
	addUser := func(name string) {
		require.NoError(t, getError(client.UserAdd(ctx, name, name+"-password")))
		require.NoError(t, getError(client.RoleAdd(ctx, name)))
		require.NoError(t, getError(client.UserGrantRole(ctx, name, name)))
	}
	addUser("root")
	addUser("removed")
	require.NoError(t, getError(client.AuthEnable(ctx)))
	commands := newMigrator(t, membertest.BuildBinary(t), []string{source.ClientURL}, []string{target.ClientURL}, "--source-user=root:root-password",
		"--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile,
		"--source-cacert", files.TrustedCAFile, "--source-cert", files.CertFile, "--source-key", files.KeyFile)
	follower := commands.startUntil("following the source")
	require.Error(t, getError(target.NewClient().Get(ctx, "/allowed", clientv3.WithSerializable())))

	client = connect(source, "root", "root-password")
	addUser("reader")
	require.NoError(t, getError(client.RoleGrantPermission(ctx, "reader", "/allowed", "", clientv3.PermissionType(clientv3.PermRead))))
	require.NoError(t, getError(client.UserDelete(ctx, "removed")))
	require.NoError(t, getError(client.Put(ctx, "/allowed", "value")))
	require.NoError(t, commands.startUntil("The target serves", "cutover", "--stop-source-command", fmt.Sprint("kill -TERM ", etcd.command.Process.Pid)).waitForExit())
	require.NoError(t, follower.waitForExit())

	target.Stop()
	target.Start()
	reader := connect(target, "reader", "reader-password")
	response, err := reader.Get(ctx, "/allowed")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.ErrorIs(t, getError(reader.Put(ctx, "/allowed", "")), rpctypes.ErrPermissionDenied)
	users, err := connect(target, "root", "root-password").UserList(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"reader", "root"}, users.Users)
}
