package migration

import (
	"bufio"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// process is a child process that ends with its test at the latest.
type process struct {
	t       *testing.T
	command *exec.Cmd
	// lines has the output that waitForLine has not read, up to its capacity. It is closed at the exit.
	lines chan string
	// exited is closed once err is set.
	exited chan struct{}
	err    error
}

func startProcess(t *testing.T, arguments ...string) *process {
	p := &process{t: t, command: exec.CommandContext(t.Context(), arguments[0], arguments[1:]...), lines: make(chan string, 1000), exited: make(chan struct{})}
	output, err := p.command.StdoutPipe()
	require.NoError(t, err)
	p.command.Stderr = p.command.Stdout
	require.NoError(t, p.command.Start())
	go func() {
		defer close(p.exited)
		defer close(p.lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			_, _ = fmt.Fprintln(t.Output(), scanner.Text())
			select {
			case p.lines <- scanner.Text():
			default:
			}
		}
		p.err = p.command.Wait()
	}()
	t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // It may have exited.
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) waitForExit() error {
	<-p.exited
	return p.err
}

// waitForLine reports whether the process prints a match of pattern before it exits.
func (p *process) waitForLine(pattern string) bool {
	for line := range p.lines {
		if regexp.MustCompile(pattern).MatchString(line) {
			return true
		}
	}
	return false
}

// processCluster is a cluster of etcd or Levee processes.
type processCluster struct {
	members   []*membertest.Member
	processes []*process
	endpoints []string
}

// startProcessCluster gives flags to every member. program is "etcd", or the path of levee.
func startProcessCluster(t *testing.T, program string, memberCount int, flags ...string) *processCluster {
	requireEtcd(t)
	c := &processCluster{}
	var initialCluster []string
	for index := range memberCount {
		m := membertest.New(t, fmt.Sprint("m", index))
		c.members, c.endpoints, initialCluster = append(c.members, m), append(c.endpoints, m.ClientURL), append(initialCluster, m.Name+"="+m.PeerURL)
	}
	for _, m := range c.members {
		if program == "etcd" {
			m.Arguments = []string{"--name", m.Name, "--data-dir", m.DataDirectory, "--listen-client-urls", m.ClientURL, "--listen-peer-urls", m.PeerURL, "--log-level=panic"}
		}
		c.processes = append(c.processes, startProcess(t, slices.Concat([]string{program}, m.Arguments, flags, []string{
			"--advertise-client-urls", m.ClientURL, "--initial-advertise-peer-urls", m.PeerURL, "--initial-cluster", strings.Join(initialCluster, ","),
		})...))
	}
	for _, m := range c.members {
		m.WaitUntilReady()
	}
	return c
}

// restartMember uses SIGKILL.
func (c *processCluster) restartMember(index int) {
	p := c.processes[index]
	p.kill()
	c.processes[index] = startProcess(p.t, p.command.Args...)
}

// getKillCommand returns a shell command that kills the current processes.
func (c *processCluster) getKillCommand() string {
	command := "kill -KILL"
	for _, p := range c.processes {
		command += fmt.Sprint(" ", p.command.Process.Pid)
	}
	return command
}

// login is zero without Auth.
type login struct{ user, password string }

func (l login) getConfig(endpoints []string) clientv3.Config {
	return clientv3.Config{Endpoints: endpoints, Username: l.user, Password: l.password}
}

func (l login) getFlags(name string) []string {
	if l.user == "" {
		return nil
	}
	return []string{fmt.Sprintf("%s=%s:%s", name, l.user, l.password)}
}

func newClient(t *testing.T, config clientv3.Config) *clientv3.Client {
	config.Logger = zap.NewNop()
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// migrator starts `levee migrate` commands for one source and one target.
type migrator struct {
	t      *testing.T
	binary string
	flags  []string
}

func newMigrator(t *testing.T, binary string, sourceEndpoints, targetEndpoints []string, flags ...string) migrator {
	return migrator{t: t, binary: binary, flags: append(flags,
		"--source-endpoints", strings.Join(sourceEndpoints, ","), "--endpoints", strings.Join(targetEndpoints, ","), "--work-dir", t.TempDir())}
}

func (m migrator) startCommand(arguments ...string) *process {
	if index := slices.Index(arguments, "cutover"); index >= 0 {
		// A later --fence-timeout in arguments overrides this one.
		arguments = slices.Insert(slices.Clone(arguments), index+1, "--fence-timeout=1m")
	}
	return startProcess(m.t, slices.Concat([]string{m.binary, "migrate"}, arguments, m.flags)...)
}

// startUntil returns a command that has printed a match of pattern. It repeats a command that fails earlier, as during an election.
func (m migrator) startUntil(pattern string, arguments ...string) *process {
	for range 3 {
		if command := m.startCommand(arguments...); command.waitForLine(pattern) {
			return command
		}
	}
	require.FailNow(m.t, "no command printed "+pattern)
	return nil
}
