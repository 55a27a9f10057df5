package etcdctl

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/verifytest"
)

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

// cluster is a running `levee dev`.
type cluster struct {
	t         *testing.T
	endpoints []string
}

// startProcess returns the process's output. The test's end interrupts the process and requires exitsCleanly.
func startProcess(t *testing.T, command *exec.Cmd, exitsCleanly bool) *bufio.Scanner {
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	timeout := time.AfterFunc(verifytest.Timeout, func() { _ = command.Process.Signal(os.Interrupt) })
	t.Cleanup(func() {
		timeout.Stop()
		require.NoError(t, command.Process.Signal(os.Interrupt))
		_, _ = io.Copy(io.Discard, output)
		if err := command.Wait(); exitsCleanly {
			require.NoError(t, err)
		}
	})
	return bufio.NewScanner(output)
}

func startCluster(t *testing.T) *cluster {
	_, err := exec.LookPath("etcdctl")
	require.NoError(t, err, "`make test` builds etcdctl and puts it on PATH")
	output := startProcess(t, exec.Command(verifytest.GetServerCommand(t)[0], "dev", "--port=0", "--memory-budget=256MiB",
		"--", "--log-segment-size=4MiB", "--witness-directory="+t.TempDir()), true)
	for output.Scan() {
		if endpoints, ok := strings.CutPrefix(output.Text(), "export ETCDCTL_ENDPOINTS="); ok {
			return &cluster{t, strings.Split(endpoints, ",")}
		}
	}
	require.FailNow(t, "levee dev printed no endpoints")
	return nil
}

func (c *cluster) newCommand(commandLine string) *exec.Cmd {
	arguments := strings.Fields(commandLine)
	if !strings.Contains(commandLine, "--endpoints") {
		arguments = append([]string{"--endpoints", strings.Join(c.endpoints, ",")}, arguments...)
	}
	return exec.Command("etcdctl", append([]string{"--command-timeout=1m", "--dial-timeout=1m"}, arguments...)...)
}

func (c *cluster) runWithInput(commandLine, input string) string {
	c.t.Helper()
	command := c.newCommand(commandLine)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "etcdctl %s: %s", commandLine, output)
	return string(output)
}

func (c *cluster) runCommand(commandLine string) string {
	c.t.Helper()
	return c.runWithInput(commandLine, "")
}

func readLines(t *testing.T, output *bufio.Scanner, count int) (lines []string) {
	for range count {
		require.True(t, output.Scan(), "the output ended after %q", lines)
		lines = append(lines, output.Text())
	}
	return lines
}

func TestKeyValueCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	require.Len(t, c.endpoints, 5)
	require.Equal(t, "OK\n", c.runCommand("put a 1"))
	require.Equal(t, "OK\na\n1\n", c.runCommand("put a 2 --prev-kv"))
	require.Equal(t, "OK\n", c.runCommand("put ab 3"))
	require.Equal(t, "a\n1\n", c.runCommand("get a --rev 2"))
	require.Equal(t, "a\n2\nab\n3\n", c.runCommand("get a --prefix"))
	require.Equal(t, "a\n2\nab\n3\n", c.runCommand("get a --prefix --stream"))
	require.Equal(t, "SUCCESS\n\nOK\n", c.runWithInput("txn", "value(\"a\") = \"2\"\n\nput b 4\n\nget a\n\n"))
	require.Equal(t, "FAILURE\n\na\n2\n", c.runWithInput("txn", "mod(\"a\") = \"2\"\n\nput b 5\n\nget a\n\n"))

	events := startProcess(t, c.newCommand("watch a --prefix --rev 4"), false)
	require.Equal(t, "2\n", c.runCommand("del a --prefix"))
	require.Equal(t, []string{"PUT", "ab", "3", "DELETE", "a", "", "DELETE", "ab", ""}, readLines(t, events, 9))

	require.Equal(t, "compacted revision 5\n", c.runCommand("compaction 5 --physical"))
	output, err := c.newCommand("get a --rev 4").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "required revision has been compacted")
}

func TestLeaseLockAndElectCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leaseID := strings.Fields(c.runCommand("lease grant 600"))[1]
	c.runCommand("put leased 1 --lease " + leaseID)
	require.Contains(t, c.runCommand("lease list"), leaseID)
	require.Contains(t, c.runCommand("lease keep-alive --once "+leaseID), "keepalived with TTL(600)")
	require.Contains(t, c.runCommand("lease timetolive --keys "+leaseID), "attached keys([leased])")
	c.runCommand("lease revoke " + leaseID)
	require.Empty(t, c.runCommand("get leased"))

	require.Equal(t, "locked\n", c.runCommand("lock mutex echo locked"))
	require.Empty(t, c.runCommand("get mutex --prefix"))
	require.Equal(t, "first", readLines(t, startProcess(t, c.newCommand("elect election first"), true), 2)[1])
	require.Equal(t, "first", readLines(t, startProcess(t, c.newCommand("elect --listen election"), false), 2)[1])
}

func TestMaintenanceCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runCommand("put a 1")
	require.Equal(t, 5, strings.Count(c.runCommand("endpoint health --cluster"), "is healthy"))
	require.Equal(t, 5, strings.Count(c.runCommand("defrag"), "Finished defragmenting"))
	require.Empty(t, c.runCommand("alarm list"))
	require.Empty(t, c.runCommand("alarm disarm"))
	hashes := regexp.MustCompile(`(?m), \d+, 2$`).FindAllString(c.runCommand("endpoint hashkv --cluster --rev 2"), -1)
	require.Equal(t, []string{hashes[0], hashes[0], hashes[0], hashes[0], hashes[0]}, hashes)

	backupPath := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, c.runCommand("--endpoints "+c.endpoints[0]+" snapshot save "+backupPath), "Snapshot saved")
	output, err := exec.Command(verifytest.GetServerCommand(t)[0], "snapshot", "status", backupPath).CombinedOutput()
	require.NoError(t, err, "%s", output)

	readStatuses := func() (statuses []endpointStatus) {
		require.NoError(t, json.Unmarshal([]byte(c.runCommand("endpoint status --write-out json")), &statuses))
		return statuses
	}
	for _, endpoint := range readStatuses() {
		if memberID := endpoint.Status.Header.MemberID; memberID != endpoint.Status.Leader {
			require.Contains(t, c.runCommand("move-leader "+strconv.FormatUint(memberID, 16)), "Leadership transferred")
			c.runCommand("endpoint health")
			require.Equal(t, memberID, readStatuses()[0].Status.Leader)
			break
		}
	}
}

type endpointStatus struct {
	Status struct {
		Header struct {
			MemberID uint64 `json:"member_id"`
		}
		Leader uint64
	}
}

func TestMemberCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// The learner never starts: its URLs lead to listeners that answer nothing.
	reservePeerURL := func() string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return "http://" + listener.Addr().String()
	}
	memberID := strings.Fields(c.runCommand("member add new --learner --peer-urls " + reservePeerURL()))[1]
	updatedURL := reservePeerURL()
	c.runCommand("member update " + memberID + " --peer-urls " + updatedURL)
	require.Contains(t, c.runCommand("member list"), memberID+", unstarted, , "+updatedURL+", , true")
	output, err := c.newCommand("member promote " + memberID).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "in sync with leader")
	c.runCommand("member remove " + memberID)
	require.Equal(t, 5, strings.Count(c.runCommand("member list"), ", started, "))
}
