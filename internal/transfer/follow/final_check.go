package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/connectivity"

	"levee.example/levee/internal/base/wait"
)

// This file decides whether a check of etcd's users and roles is final. It is if it began while no endpoint of the cutover accepted calls,
// and the peer listeners show that etcd lost its quorum within maxFinalCheckAge. The first condition alone proves nothing, because
// etcd drains its client listeners in turn, and reports only the advertised ones.

const (
	// initialAuthRevision is that of an etcd that has never had a user or a role.
	initialAuthRevision = 1
	// maxFinalCheckAge is above the 1 s in which etcd closes its peer listener, and below the drain of a client listener, which exceeds 5 s.
	maxFinalCheckAge = 3 * time.Second
	// drainPollInterval separates the tests of waitUntilDraining.
	drainPollInterval = 100 * time.Millisecond
	// finalCheckStopAdvice describes the script in docs/migration.md.
	finalCheckStopAdvice = "sends SIGTERM to all members at once, waits for the end of file descriptor 4 (`cat <&4`), and sends SIGKILL a second later"
)

var errNoFinalCheck = errors.New("the source has stopped without a final check of its users and roles; if they may have changed, start the source again and repeat the cutover, " +
	"either with --assume-unchanged-users while nobody changes them, or with a command that " + finalCheckStopAdvice + ". " +
	"A proxy at a peer URL, or a watch through etcd's JSON gateway, prevents that check with any command")

func (o CutoverOptions) needsFinalCheck(auth *pb.AuthStatusResponse) bool {
	return !o.AssumesUnchangedUsers && auth.AuthRevision > initialAuthRevision
}

// listAcceptingEndpoints returns the endpoints at which the source may accept a new call of the cutover.
func (m *memberMonitor) listAcceptingEndpoints() (endpoints []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, client := range m.source.clients {
		if !m.endpoints[index].isOtherCluster && client.ActiveConnection().GetState() == connectivity.Ready {
			endpoints = append(endpoints, m.source.Endpoints[index])
		}
	}
	return endpoints
}

// waitUntilDraining returns once a longer wait of the stop command cannot make a check final, or ctx has ended. No proof depends on it.
// etcd closes a port before it drains the streams of its JSON gateway, and resets the gRPC connections afterwards, so a closed port ends the wait too.
// So does timeout, because the stop command's signal may have missed a member.
func (m *memberMonitor) waitUntilDraining(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, max(timeout, minDrainDuration))
	defer cancel()
	isListening := func(endpoint string) bool {
		socket, err := dialEndpoint(ctx, endpoint)
		if err == nil {
			_ = socket.Close() // Nothing was written.
		}
		return err == nil
	}
	for wait.SleepFor(ctx, drainPollInterval) == nil {
		// The connection to a gRPC proxy outlasts etcd, and its watch does not.
		m.mutex.Lock()
		hasOpenWatch := slices.ContainsFunc(m.endpoints, func(state endpointState) bool { return state.isOpen })
		m.mutex.Unlock()
		if !hasOpenWatch || !slices.ContainsFunc(m.listAcceptingEndpoints(), isListening) {
			return
		}
	}
}

// isLastCheckFinal requires that the goroutines which add to checks have returned.
func (m *memberMonitor) isLastCheckFinal(checks *stopChecks) bool {
	deadline := checks.lastCheckTime.Add(maxFinalCheckAge)
	return checks.isLastCheckInDrain && !m.hasQuorumWithout(func(listener *peerListener) bool { return listener.hasExited && listener.exitTime.Before(deadline) })
}

// hasQuorumWithout reports whether a majority of the voters has no peer listener for which isMatch.
func (m *memberMonitor) hasQuorumWithout(isMatch func(*peerListener) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	voters := slices.DeleteFunc(slices.Clone(m.members), func(member *pb.Member) bool { return member.IsLearner })
	quorumSize := len(voters)/2 + 1
	return len(slices.DeleteFunc(voters, func(member *pb.Member) bool { return m.hasListenerLocked(member, isMatch) })) >= quorumSize
}

// checkStopObservable precedes the fence. It reports what the stop of etcd will need, and returns an error if no stop can allow the promotion.
func (s *clusterSwitch) checkStopObservable(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	auth, err := s.allMembers.readAuthStatus(ctx)
	if err != nil {
		return err
	}
	isAnyListener := func(*peerListener) bool { return true }
	s.monitor.mutex.Lock()
	member := s.monitor.findMemberWithoutListenerLocked(isAnyListener)
	s.monitor.mutex.Unlock()
	if member != nil {
		cause := fmt.Sprintf("this command does not reach etcd's member %s at its peer URLs, %s", member.Name, strings.Join(member.PeerURLs, ","))
		if s.options.needsFinalCheck(auth) && s.monitor.hasQuorumWithout(isAnyListener) {
			return fmt.Errorf("%s, so no check of the users and roles can be final: make the peer URLs reachable (`etcdctl member update` changes them), "+
				"or give --assume-unchanged-users if nobody changes users or roles during the cutover", cause)
		}
		s.reporter.reportStepf("writes will pause for at least %s, because %s", max(s.options.StopTimeout, minDrainDuration), cause)
	}
	if s.options.needsFinalCheck(auth) {
		s.reporter.reportStepf("etcd has had users or roles, so the target will serve only if --stop-source-command allows a final check of them, as one does that %s", finalCheckStopAdvice)
	}
	return nil
}
