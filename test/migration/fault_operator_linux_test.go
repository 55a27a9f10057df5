package migration

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/write/changes"
)

const (
	// stepTimeout only ends a test that hangs.
	stepTimeout = 3 * time.Minute
	// maxCutoverCount allows for cutovers that fail without a fault, as during an election.
	maxCutoverCount = 5
	// The stop command prints these lines.
	stopStartedLine, stopFinishedLine = "the stop command has started", "the stop command has sent its signals"
	assumeUnchangedUsersFlag          = "--assume-unchanged-users"
)

// stoppingRemedy is one of the choices that docs/migration.md gives the operator in the phase changes.Stopping.
type stoppingRemedy string

const (
	promoteRemedy stoppingRemedy = "promote"
	abortRemedy   stoppingRemedy = "abort"
	repeatRemedy  stoppingRemedy = "repeat"
)

// operator follows docs/migration.md. It is also the service manager that the stop command asks to stop the source.
type operator struct {
	*testbed
	migrator migrator
	clients  *faultClients
	// login is that of the commands. isUserRemoved means that the source has acknowledged removeUser.
	login         login
	isUserRemoved bool
	// needsFinalCheck means that the source is an etcd with users, for which SIGKILL alone allows no promotion.
	needsFinalCheck bool
	// assumesUnchangedUsers gives later cutovers assumeUnchangedUsersFlag. A cutover may ask for it only without hasDirectPeers.
	assumesUnchangedUsers, hasDirectPeers bool
	// needsStopCommand is false for a cutover from Levee that leaves the source running.
	needsStopCommand bool
	stopSignal       syscall.Signal
	// stopRequestPath exists while a stop command waits. isStopDelayed keeps it waiting.
	stopRequestPath string
	isStopDelayed   bool
	// stoppedMembers stay stopped until startSource.
	stoppedMembers []*localcluster.Member
}

// waitUntil serves the stop command meanwhile.
func (o *operator) waitUntil(description string, isReached func() bool) {
	for deadline := time.Now().Add(stepTimeout); !isReached(); time.Sleep(pollInterval) {
		require.True(o.t, time.Now().Before(deadline), "timeout of the wait for %s", description)
		o.serveStopRequest()
	}
}

// waitForLine reports whether command prints text before it exits. It serves the stop command meanwhile.
func (o *operator) waitForLine(command *process, text string) bool {
	for deadline := time.Now().Add(stepTimeout); ; {
		select {
		case line, isOpen := <-command.lines:
			if !isOpen || strings.Contains(line, text) {
				return isOpen
			}
		case <-time.After(pollInterval):
			require.True(o.t, time.Now().Before(deadline), "timeout of the wait for %q", text)
			if text != stopStartedLine {
				o.serveStopRequest()
			}
		}
	}
}

// serveStopRequest omits the members that a fault makes unreachable, and still lets the stop command succeed.
func (o *operator) serveStopRequest() {
	if _, err := os.Stat(o.stopRequestPath); err != nil || o.isStopDelayed {
		return
	}
	for _, m := range o.source.GetMembers() {
		processID := m.GetProcessID()
		if processID != 0 && slices.Contains(o.faultyMembers, m) {
			continue
		}
		if o.stoppedMembers = append(o.stoppedMembers, m); processID != 0 {
			_ = syscall.Kill(processID, o.stopSignal) // It may have exited.
		}
	}
	require.NoError(o.t, os.Remove(o.stopRequestPath))
}

// waitUntilSourceRefuses returns once the stop signal has closed every client listener. After an earlier reset, the cutover opens new streams.
func (o *operator) waitUntilSourceRefuses() {
	for _, endpoint := range o.source.GetEndpoints() {
		o.waitUntil("a refused connection", func() bool {
			socket, err := new(net.Dialer).DialContext(o.t.Context(), "tcp", strings.TrimPrefix(endpoint, "http://"))
			return err != nil || socket.Close() != nil
		})
	}
}

func (o *operator) startFollower() *process {
	return o.addCommand(followerSubject, o.migrator.startCommand())
}

// repeatRefusedFollower does what `levee migrate` asks for if it has exited after the restart of every member of etcd.
func (o *operator) repeatRefusedFollower() {
	if follower := o.commands[followerSubject]; follower.hasExited() {
		for line := range follower.lines {
			if flag := regexp.MustCompile(`--assume-source-had-revision=\d+`).FindString(line); flag != "" {
				o.addCommand(followerSubject, o.migrator.startCommand(flag))
			}
		}
	}
}

func (o *operator) startCutover(flags ...string) *process {
	directory := o.t.TempDir()
	if o.stopRequestPath = filepath.Join(directory, "stop-request"); o.needsStopCommand {
		flags = append(flags, "--stop-source-command", fmt.Sprintf("touch '%[1]s'; echo %[2]s; while [ -e '%[1]s' ]; do sleep 0.02; done; echo %[3]s",
			o.stopRequestPath, stopStartedLine, stopFinishedLine))
	}
	command := o.addCommand(cutoverSubject, o.migrator.startCommand(append([]string{"cutover"}, flags...)...))
	// This ends a stop command, for which the cleanup of command would wait.
	o.t.Cleanup(func() { require.NoError(o.t, os.RemoveAll(directory)) })
	return command
}

// waitForCutover returns once the command and its stop command have exited.
func (o *operator) waitForCutover() {
	command := o.commands[cutoverSubject]
	o.waitUntil("the exit of the cutover", command.hasExited)
	o.serveStopRequest()
	if command.waitForExit() == nil {
		require.Equal(o.t, changes.Promoted, o.login.readPhase(o.t, o.target.GetEndpoints()), "the cutover has reported a success")
	}
	for line := range command.lines {
		if strings.Contains(line, assumeUnchangedUsersFlag) && !o.hasDirectPeers {
			o.assumesUnchangedUsers = true
		}
	}
}

// restartKilledMembers requires that no member has exited by itself.
func (o *operator) restartKilledMembers() {
	for _, c := range []*proxiedCluster{o.source, o.target} {
		for _, m := range c.GetMembers() {
			if !slices.Contains(o.stoppedMembers, m) && !m.IsRunning() {
				require.NoError(o.t, m.GetExitError())
				o.startMember(c, m)
			}
		}
	}
}

func (o *operator) startSource() {
	for _, m := range o.stoppedMembers {
		require.NoError(o.t, m.Kill())
		o.startMember(o.source, m)
	}
	o.stoppedMembers = nil
}

func (o *operator) waitForWrites() {
	expectedCount := o.clients.getWriteCount() + 10
	o.waitUntil("acknowledged writes", func() bool { return o.clients.getWriteCount() >= expectedCount })
}

// completeMigration returns once the target serves. Each step that does not promote it must let the source serve again.
func (o *operator) completeMigration(remedy stoppingRemedy) {
	if o.isUserRemoved && remedy == promoteRemedy {
		// The cutover's message excludes `levee migrate promote` after a change of users.
		remedy = repeatRemedy
	}
	for cutoverCount := 0; ; cutoverCount++ {
		phase := o.login.readPhase(o.t, o.target.GetEndpoints())
		if phase == changes.Promoted {
			return
		}
		require.Less(o.t, cutoverCount, maxCutoverCount)
		if phase == changes.Stopping {
			o.t.Logf("remedy: %s", remedy)
		}
		if phase == changes.Stopping && remedy == promoteRemedy {
			for _, m := range o.source.GetMembers() {
				require.NoError(o.t, m.Kill())
			}
			o.stoppedMembers = o.source.GetMembers()
			runProgram(o.t, o.migrator.binary, append([]string{"migrate", "promote", "--endpoints", strings.Join(o.target.GetEndpoints(), ",")}, o.login.getFlags("--user")...)...)
			continue
		}
		wasSourceStopped := len(o.stoppedMembers) > 0
		o.startSource()
		if o.isUserRemoved && wasSourceStopped && phase == changes.Streaming && o.commands[followerSubject].hasExited() {
			// A command that starts beside a stopped source fails, and the cutover has asked for one to remove its fence.
			require.False(o.t, o.commands[followerSubject].waitForLine("following the source|has taken over the target|^panic"), "`levee migrate` has exited after its start")
			o.startFollower()
		}
		if phase == changes.Stopping && remedy == abortRemedy {
			require.NoError(o.t, o.addCommand(cutoverSubject, o.migrator.startCommand("abort")).waitForExit())
		}
		if phase != changes.Stopping || remedy == abortRemedy {
			o.waitForWrites()
		}
		flags := []string{"--stop-timeout=15s"}
		if o.stopSignal = syscall.SIGKILL; o.assumesUnchangedUsers {
			flags = append(flags, assumeUnchangedUsersFlag)
		} else if o.needsFinalCheck {
			o.stopSignal = syscall.SIGTERM
		}
		o.startCutover(flags...)
		o.waitForCutover()
	}
}
