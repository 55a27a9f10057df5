//go:build patroni

package patroni

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// faultDuration covers two of Patroni's default cycles.
	faultDuration = 22 * time.Second
	startTimeout  = 2 * time.Minute
	pollInterval  = 250 * time.Millisecond
)

const settingsFormat = `scope: test
name: node
restapi: {listen: "127.0.0.1:%[1]d", connect_address: "127.0.0.1:%[1]d"}
etcd3: {hosts: "%[3]s"%[6]s}
bootstrap: {dcs: {ttl: 30, loop_wait: 10, retry_timeout: 10}, initdb: [no-sync]}
postgresql:
  listen: "127.0.0.1:%[2]d"
  connect_address: "127.0.0.1:%[2]d"
  data_dir: %[4]s/data
  pgpass: %[4]s/pgpass
  bin_dir: %[5]s
  parameters: {unix_socket_directories: %[4]s, shared_buffers: 16MB}
  authentication: {superuser: {username: postgres, password: password}, replication: {username: replicator, password: password}}
`

// node is one Patroni process and its PostgreSQL.
type node struct {
	apiURL, logPath string
}

// createNodeDirectory returns a directory and its owner, which is nil for the current user. PostgreSQL does not run as root.
func createNodeDirectory(t *testing.T) (directory string, owner *syscall.Credential) {
	directory, err := os.MkdirTemp("", "patroni") //nolint:usetesting // Another user cannot reach the result of t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	if os.Getuid() != 0 {
		return directory, nil
	}
	account, err := user.Lookup("postgres")
	require.NoError(t, err)
	userID, _ := strconv.Atoi(account.Uid) // Both are decimal on Linux.
	groupID, _ := strconv.Atoi(account.Gid)
	require.NoError(t, os.Chown(directory, userID, groupID))
	return directory, &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
}

// startPrimary returns once PostgreSQL accepts writes.
func startPrimary(t *testing.T, endpoints []string, etcdSettings string) node {
	binaryDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // The pattern is valid.
	require.NotEmpty(t, binaryDirectories, "install Debian's packages patroni and postgresql")
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	directory, owner := createNodeDirectory(t)
	hosts := strings.ReplaceAll(strings.Join(endpoints, ","), "http://", "")
	settings := fmt.Appendf(nil, settingsFormat, ports.ClientPort, ports.PeerPort, hosts, directory, binaryDirectories[len(binaryDirectories)-1], etcdSettings)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "patroni.yml"), settings, 0o644))

	n := node{apiURL: fmt.Sprint("http://127.0.0.1:", ports.ClientPort), logPath: filepath.Join(directory, "patroni.log")}
	logFile, err := os.Create(n.logPath)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "patroni", "patroni.yml")
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, append(os.Environ(), "HOME="+directory), logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Credential: owner}
	// After SIGTERM, Patroni stops PostgreSQL.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, startTimeout
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of t.Context() has stopped the process.
		require.NoError(t, logFile.Close())
		if t.Failed() {
			t.Log(n.readLog(t))
		}
	})
	require.Eventually(t, n.isPrimary, startTimeout, pollInterval)
	return n
}

func (n node) isPrimary() bool {
	response, err := (&http.Client{Timeout: startTimeout}).Get(n.apiURL + "/primary")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (n node) readLog(t *testing.T) string {
	log, err := os.ReadFile(n.logPath)
	require.NoError(t, err)
	return string(log)
}

func (n node) requireNoDemotion(t *testing.T) {
	require.False(t, strings.Contains(strings.ToLower(n.readLog(t)), "demot"), "the primary was demoted")
	require.True(t, n.isPrimary())
}

// getCurrentURL returns the client URL that Patroni has selected last.
func (n node) getCurrentURL(t *testing.T) string {
	matches := regexp.MustCompile(`Selected new etcd server (\S+)`).FindAllStringSubmatch(n.readLog(t), -1)
	require.NotEmpty(t, matches)
	return matches[len(matches)-1][1]
}

// Patroni chooses its member at random, so each one has the fault in turn.
func TestPrimaryIsNotDemotedWhileAMajorityServes(t *testing.T) {
	t.Parallel()
	for name, beginFault := range map[string]func(*cluster, *localcluster.Member) (endFault func() error){
		"cut off": func(c *cluster, m *localcluster.Member) func() error {
			c.Network.Isolate(m.Index)
			return func() error { c.Network.Heal(); return nil }
		},
		"paused": func(c *cluster, m *localcluster.Member) func() error {
			require.NoError(c.t, m.Pause())
			return m.Resume
		},
		"killed": func(c *cluster, m *localcluster.Member) func() error {
			require.NoError(c.t, c.KillMembers(m))
			return func() error { return c.StartMembers(m) }
		},
		"stalled": (*cluster).stallDisk,
		"full":    (*cluster).fillDisk,
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutAuth(t, func(t *testing.T, c *cluster) {
				primary := startPrimary(t, c.GetEndpoints(), c.getPatroniSettings())
				for _, member := range c.GetMembers() {
					t.Logf("the fault of member %d begins", member.Index)
					endFault := beginFault(c, member)
					time.Sleep(faultDuration)
					currentURL := primary.getCurrentURL(t)
					require.NoError(t, endFault())
					c.waitUntilAllServe()
					primary.requireNoDemotion(t)
					require.NotEqual(t, member.ClientURL, currentURL)
				}
			})
		})
	}
}

func TestPrimaryMovesFromAFencedClusterToItsTarget(t *testing.T) {
	runWithAndWithoutAuth(t, func(t *testing.T, source *cluster) {
		target := startCluster(t, false)
		flags := []string{"--source-endpoints", strings.Join(source.GetEndpoints(), ","), "--endpoints", strings.Join(target.GetEndpoints(), ","), "--work-dir", t.TempDir()}
		if source.hasAuth {
			flags = append(flags, "--source-user", rootCredentials)
		}
		migration := exec.CommandContext(t.Context(), membertest.BuildBinary(t), append([]string{"migrate"}, flags...)...)
		require.NoError(t, migration.Start())
		t.Cleanup(func() { _ = migration.Wait() }) // The end of t.Context() has stopped the process.
		require.Eventually(t, func() bool { return !isServing(t, target.GetMembers()[0]) }, startTimeout, pollInterval, "the target does not follow")
		// Without use_proxies, Patroni would replace its hosts with the members of one cluster.
		primary := startPrimary(t, slices.Concat(source.GetEndpoints(), target.GetEndpoints()), cmp.Or(source.getPatroniSettings(), ", use_proxies: true"))
		time.Sleep(faultDuration)
		runLevee(t, append([]string{"migrate", "cutover"}, flags...)...)
		time.Sleep(faultDuration)
		primary.requireNoDemotion(t)
		require.Contains(t, target.GetEndpoints(), primary.getCurrentURL(t))
	})
}

func TestPrimaryMovesFromASuspendedMember(t *testing.T) {
	runWithAndWithoutAuth(t, func(t *testing.T, c *cluster) {
		primary := startPrimary(t, c.GetEndpoints(), c.getPatroniSettings())
		time.Sleep(faultDuration)
		members, currentURL := c.GetMembers(), primary.getCurrentURL(t)
		restored := members[slices.IndexFunc(members, func(m *localcluster.Member) bool { return m.ClientURL != currentURL })]
		backupPath := filepath.Join(t.TempDir(), "backup")
		arguments := []string{"snapshot", "save", backupPath, "--endpoints", restored.ClientURL}
		if c.hasAuth {
			arguments = append(arguments, "--user", rootCredentials)
		}
		runLevee(t, arguments...)
		// The restored cluster of one member suspends the other two. It would suspend itself if they reached it before it serves.
		c.Network.Isolate(restored.Index)
		testbed.SetArguments(restored, testbed.FormatInitialCluster(restored))
		require.NoError(t, errors.Join(c.StopMembers(t.Context(), restored), c.RestoreBackup(t.Context(), backupPath, restored), c.StartMembers(restored)))
		require.Eventually(t, func() bool { return isServing(t, restored) }, startTimeout, pollInterval, "the restored member does not serve")
		c.Network.Heal()
		time.Sleep(faultDuration)
		primary.requireNoDemotion(t)
		require.Equal(t, restored.ClientURL, primary.getCurrentURL(t))
	})
}

func TestPrimaryOutlivesItsJWTs(t *testing.T) {
	t.Parallel()
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))
	c := startCluster(t, true, "--auth-token=jwt,sign-method=HS256,ttl=12s,priv-key="+keyPath)
	primary := startPrimary(t, c.GetEndpoints(), c.getPatroniSettings())
	time.Sleep(3 * faultDuration)
	primary.requireNoDemotion(t)
	require.Greater(t, strings.Count(primary.readLog(t), "Trying to authenticate"), 3)
}
