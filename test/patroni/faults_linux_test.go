//go:build patroni

package patroni

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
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
etcd3: {hosts: "%[3]s"}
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
func startPrimary(t *testing.T, endpoints []string) node {
	binaryDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // The pattern is valid.
	require.NotEmpty(t, binaryDirectories, "install Debian's packages patroni and postgresql")
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	directory, owner := createNodeDirectory(t)
	hosts := strings.ReplaceAll(strings.Join(endpoints, ","), "http://", "")
	settings := fmt.Appendf(nil, settingsFormat, ports.ClientPort, ports.PeerPort, hosts, directory, binaryDirectories[len(binaryDirectories)-1])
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

// Patroni chooses its member at random, so each one has the fault in turn.
func TestPrimaryIsNotDemotedWhileAMajorityServes(t *testing.T) {
	type faultStep func(*testbed.Testbed, *localcluster.Member) error
	for name, fault := range map[string]struct{ begin, end faultStep }{
		"cut off": {
			func(cluster *testbed.Testbed, m *localcluster.Member) error {
				cluster.Network.Isolate(m.Index)
				return nil
			},
			func(cluster *testbed.Testbed, _ *localcluster.Member) error { cluster.Network.Heal(); return nil },
		},
		"paused": {
			func(_ *testbed.Testbed, m *localcluster.Member) error { return m.Pause() },
			func(_ *testbed.Testbed, m *localcluster.Member) error { return m.Resume() },
		},
		"killed": {
			func(cluster *testbed.Testbed, m *localcluster.Member) error { return cluster.KillMembers(m) },
			func(cluster *testbed.Testbed, m *localcluster.Member) error { return cluster.StartMembers(m) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, err := testbed.Start(t.Context(), testbed.Options{
				Command: []string{membertest.BuildBinary(t), "serve"}, MemberCount: 3, Directory: t.TempDir(), MemoryBudgetBytes: 256 << 20,
			})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, cluster.Close()) })
			primary := startPrimary(t, cluster.GetEndpoints())
			for _, member := range cluster.GetMembers() {
				require.NoError(t, fault.begin(cluster, member))
				time.Sleep(faultDuration)
				require.NoError(t, fault.end(cluster, member))
				require.NoError(t, cluster.WaitUntilReady(t.Context()))
				require.False(t, strings.Contains(strings.ToLower(primary.readLog(t)), "demot"), "the fault of member %d demoted the primary", member.Index)
				require.True(t, primary.isPrimary())
			}
			require.Contains(t, primary.readLog(t), "Selected new etcd server")
		})
	}
}
