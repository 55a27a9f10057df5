package migration

import (
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

var (
	faultSources = flag.String("fault-sources", "", "run every case of TestMigrationSurvivesAFaultAtEachStep from these etcd programs or `levee`, separated by commas; the suffix -auth enables Auth")
	faultSeed    = flag.Uint64("fault-seed", 0, "seed of the choices within each of those cases")
)

const (
	leveeSource = "levee"
	// faultDuration exceeds lockTTL, and the 5 s after which one command takes over from another.
	faultDuration = 6500 * time.Millisecond
	// commandLinkDelay extends each step of a command until the fault, so that the command does not outrun it.
	commandLinkDelay = 15 * time.Millisecond
)

// migrationStep begins when a command prints line.
type migrationStep struct {
	name, line string
	// needsLoadingTarget delays the fault until the target has a part of the snapshot.
	needsLoadingTarget bool
}

var (
	cutoverSteps = []migrationStep{
		{name: "compare", line: "comparing the clusters"},
		{name: "fence", line: "fencing the source"},
		{name: "copy-changes", line: "copying the last changes"},
		{name: "copy-leases", line: "copying the last leases"},
		{name: "check-totals", line: "checking the fence and the totals"},
		{name: "stop-source", line: stopStartedLine},
		// A cutover from Levee confirms no stop, so there the fault meets a promotion beside a stopped source.
		{name: "confirm-stop", line: stopFinishedLine},
		{name: "promote", line: "promoting the target"},
	}
	reloadSteps = []migrationStep{
		{name: "download", line: "downloading a snapshot"},
		{name: "compare", line: "comparing the target with the snapshot"},
		{name: "begin-load", line: "loading the snapshot"},
		{name: "load", line: "loading the snapshot", needsLoadingTarget: true},
		{name: "follow", line: "following the source"},
	}
	// sampleCaseNames are the cases that run without -fault-sources.
	sampleCaseNames = []string{
		"etcd/cutover/stop-source/cutover-kill",
		"etcd/cutover/stop-source/source-partition",
		"etcd/cutover/confirm-stop/cutover-reset",
		"levee/cutover/fence/cutover-pause",
		"levee/reload/load/target-kill",
	}
)

// faultCase is one migration with one fault.
type faultCase struct {
	fault
	sourceProgram string
	isReload      bool
	step          migrationStep
	// The seed decides the fields below.
	scope  faultScope
	remedy stoppingRemedy
	// With hasShortTimeouts, the cutover gives up during the fault.
	hasShortTimeouts, stopsGracefully, resetsConnections bool
	// hasDirectPeers is the argument of startTestbed.
	hasDirectPeers bool
	// removesUser deletes a user of a source with Auth as the fault begins.
	removesUser bool
	// repeatsWithSIGKILL gives every later cutover assumeUnchangedUsersFlag, and so needs no final check.
	repeatsWithSIGKILL bool
}

func (c faultCase) getName() string {
	return fmt.Sprintf("%s/%s/%s/%s-%s", c.sourceProgram, map[bool]string{false: "cutover", true: "reload"}[c.isReload], c.step.name, c.subject, c.kind)
}

// listFaults returns those of both clusters, of the command that takes the steps, and of any other.
func listFaults(steppingCommand faultSubject) (faults []fault) {
	for _, subject := range slices.Compact([]faultSubject{steppingCommand, followerSubject, sourceSubject, targetSubject}) {
		kinds := []faultKind{killFault, pauseFault, partitionFault}
		if subject == steppingCommand {
			kinds = []faultKind{killFault, pauseFault, sourcePartitionFault, targetPartitionFault, resetFault}
		}
		for _, kind := range kinds {
			faults = append(faults, fault{subject, kind})
		}
	}
	return faults
}

// listFaultCases gives each case all scopes in three consecutive seeds.
func listFaultCases(sourceProgram string, seed uint64) (cases []faultCase) {
	for stepIndex, step := range slices.Concat(cutoverSteps, reloadSteps) {
		c := faultCase{sourceProgram: sourceProgram, step: step, isReload: stepIndex >= len(cutoverSteps)}
		for _, c.fault = range listFaults(c.getSteppingCommand()) {
			hash := fnv.New64()
			_, _ = hash.Write([]byte(c.getName())) // It never fails.
			random := rand.New(rand.NewPCG(seed, hash.Sum64()))
			c.scope = []faultScope{leaderScope, firstMemberScope, allMembersScope}[(hash.Sum64()%3+seed)%3]
			c.remedy = []stoppingRemedy{promoteRemedy, abortRemedy, repeatRemedy}[random.IntN(3)]
			c.hasShortTimeouts, c.stopsGracefully, c.resetsConnections = random.IntN(2) == 0, random.IntN(3) == 0, random.IntN(2) == 0
			// SIGKILL closes every connection by itself, and a partition of the source needs the proxies of its peers.
			c.stopsGracefully = c.stopsGracefully || c.kind == resetFault
			c.hasDirectPeers = random.IntN(3) > 0 && c.fault != (fault{sourceSubject, partitionFault})
			c.removesUser = random.IntN(2) == 0 && strings.HasSuffix(sourceProgram, authSuffix)
			c.repeatsWithSIGKILL = random.IntN(2) == 0
			cases = append(cases, c)
		}
	}
	return cases
}

func (c faultCase) getSteppingCommand() faultSubject {
	if c.isReload {
		return followerSubject
	}
	return cutoverSubject
}

// `make migration-fault-test` runs all cases.
func TestMigrationSurvivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	requireEtcd(t)
	binary, sourcePrograms := membertest.BuildBinary(t), strings.Split(*faultSources, ",")
	if *faultSources == "" {
		sourcePrograms = []string{"etcd", leveeSource}
	}
	var cases []faultCase
	for _, sourceProgram := range sourcePrograms {
		cases = append(cases, listFaultCases(sourceProgram, *faultSeed)...)
	}
	if *faultSources == "" {
		cases = slices.DeleteFunc(cases, func(c faultCase) bool { return !slices.Contains(sampleCaseNames, c.getName()) })
		require.Len(t, cases, len(sampleCaseNames))
	}
	for _, c := range cases {
		t.Run(c.getName(), func(t *testing.T) {
			t.Parallel()
			c.runMigration(t, binary)
		})
	}
}

func (c faultCase) runMigration(t *testing.T, binary string) {
	t.Logf("%+v", c)
	// The limit on requests divides a reload into many.
	leveeCommand := []string{binary, "serve", "--memory-budget=256MiB", "--log-segment-size=4MiB", "--max-request-bytes=16384"}
	program, hasAuth := strings.CutSuffix(c.sourceProgram, authSuffix)
	sourceCommand := []string{program}
	if program == leveeSource {
		sourceCommand = leveeCommand
	}
	if hasAuth {
		sourceCommand = slices.Concat(sourceCommand, []string{"--bcrypt-cost=4"})
	}
	o := &operator{testbed: startTestbed(t, sourceCommand, leveeCommand, c.hasDirectPeers), hasDirectPeers: c.hasDirectPeers, stopSignal: syscall.SIGKILL}
	o.needsStopCommand = program != leveeSource || c.step.line == stopStartedLine || c.step.line == stopFinishedLine
	var clientLogin login
	if hasAuth {
		o.enableAuth()
		clientLogin, o.needsFinalCheck = workloadLogin, program != leveeSource
	}
	o.migrator = newMigrator(t, binary, o.source.proxiedEndpoints, o.target.proxiedEndpoints, o.login.getFlags("--source-user")...)
	require.True(t, o.waitForLine(o.startFollower(), "following the source"))
	for _, endpoint := range o.target.GetEndpoints() {
		// After this linearizable call, the member knows that it follows.
		o.login.readPhase(t, []string{endpoint})
	}
	o.clients = startFaultClients(t, o.source.GetEndpoints(), o.target.GetEndpoints(), clientLogin, program != leveeSource)
	putKeys(t, o.source.client, workloadPrefix+"old/", 40, 10, 100)
	o.waitUntil("a holder in the source", func() bool { return o.clients.hasHeldLock("source") })
	o.waitForWrites()

	if c.isReload {
		c.runReload(o)
	} else {
		c.runCutover(o)
	}
	o.assumesUnchangedUsers = o.assumesUnchangedUsers || c.repeatsWithSIGKILL
	o.completeMigration(c.remedy)
	o.waitForWrites()
	o.waitUntil("a holder in the target", func() bool { return o.clients.hasHeldLock(targetClientName) })
	o.clients.stopAndCheck(o.target.GetEndpoints())
	if hasAuth {
		o.checkUsers()
	}
	follower := o.commands[followerSubject]
	o.waitUntil("the exit of `levee migrate`", follower.hasExited)
	require.NoError(t, follower.waitForExit())
	o.restartKilledMembers()
}

func (c faultCase) runCutover(o *operator) {
	flags := []string{"--stop-timeout=15s"}
	if c.hasShortTimeouts {
		flags = []string{"--fence-timeout=5s", "--stop-timeout=3s"}
	}
	if c.stopsGracefully {
		o.stopSignal = syscall.SIGTERM
	}
	c.runFault(o, func() *process { return o.startCutover(flags...) }, cutoverSteps, nil)
	o.waitForCutover()
}

func (c faultCase) runReload(o *operator) {
	t := o.t
	oldRevision := o.clients.getWatchedRevision()
	o.waitUntil("the copy of the old keys", func() bool { return o.clients.getStandbyRevision() >= oldRevision })
	o.commands[followerSubject].kill()
	putKeys(t, o.source.client, workloadPrefix+"new/", 100, 5, 1000)
	deletion, err := o.source.client.Delete(t.Context(), workloadPrefix+"old/1", clientv3.WithPrefix())
	require.NoError(t, err)
	compacted := deletion.Header.Revision + 1
	o.waitUntil("the watcher", func() bool {
		require.NoError(t, o.clients.getWatchError())
		return o.clients.getWatchedRevision() > compacted
	})
	require.NoError(t, getError(o.source.client.Compact(t.Context(), compacted)))
	hasReloaded := func() bool { return o.clients.getStandbyRevision() >= compacted }
	c.runFault(o, o.startFollower, reloadSteps, hasReloaded)
	o.waitUntil("the end of the reload", func() bool {
		if c.fault == (fault{sourceSubject, killFault}) && c.scope == allMembersScope {
			o.repeatRefusedFollower()
		}
		return hasReloaded()
	})
}

// runFault starts a command, and returns after the fault at its step has ended. It restarts what the fault has killed, except a cutover.
func (c faultCase) runFault(o *operator, startCommand func() *process, steps []migrationStep, hasReloaded func() bool) {
	o.network.SetConditionBetween([]int{commandNodes[c.getSteppingCommand()]}, slices.Concat(o.source.nodes, o.target.nodes), peerproxy.Condition{Delay: commandLinkDelay})
	command := startCommand()
	isAtStep := o.waitForLine(command, c.step.line)
	if c.step.needsLoadingTarget {
		o.waitUntil("the load", func() bool {
			isAtStep = o.login.readPhase(o.t, o.target.GetEndpoints()[:1]) == changes.Loading
			return isAtStep || hasReloaded()
		})
	}
	command.sendSignal(syscall.SIGSTOP)
	o.network.Heal()
	if c.kind == resetFault && c.step.line == stopFinishedLine && isAtStep {
		o.waitUntilSourceRefuses()
	}
	if c.removesUser {
		o.removeUser()
	}
	o.injectFault(c.fault, c.scope)
	for len(command.lines) > 0 {
		line := <-command.lines
		isAtStep = isAtStep && !slices.ContainsFunc(steps, func(step migrationStep) bool { return strings.Contains(line, step.line) })
	}
	// Any moment is a valid one for a fault, so a slow machine fails no case.
	o.t.Logf("the fault began at its step: %t", isAtStep)
	if c.fault != (fault{c.getSteppingCommand(), pauseFault}) {
		command.sendSignal(syscall.SIGCONT)
	}
	// A stop that is pending during the cutover's absence must not find a source that serves again.
	o.isStopDelayed = c.subject == cutoverSubject
	endTime := time.Now().Add(faultDuration)
	o.waitUntil("the end of the fault", func() bool { return time.Now().After(endTime) })
	o.isStopDelayed = false
	o.endFault(c.resetsConnections)
	o.restartKilledMembers()
	if c.fault == (fault{followerSubject, killFault}) {
		o.startFollower()
	}
}
