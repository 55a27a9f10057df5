package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// memberMonitor proves that the members of an etcd cluster have stopped. It keeps a watch open on each endpoint, because a stopping
// etcd refuses new calls for seconds while it serves its streams. A member has stopped once no such watch is open, and an endpoint
// at which the member has answered refuses connections, or has closed its stream during the stop and can no longer be reached.
// It can then still serve other clients, which waitUntilExited excludes.
type memberMonitor struct {
	source  *source
	members []*pb.Member
	// sourceRevision is the highest that a watch has reported.
	sourceRevision highestRevision
	// hasStopBegun is set before the stop command starts.
	hasStopBegun atomic.Bool
	// stopRequested is closed once refusals count.
	stopRequested chan struct{}
	changed       wait.Signal
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup

	mutex sync.Mutex
	// endpoints has the indexes of source.clients.
	endpoints []endpointState
	// The mutex protects only the elements of peerListeners.
	peerListeners []*peerListener
}

type endpointState struct {
	// memberID is that of the last answer, or zero.
	memberID uint64
	// isOpen means that a watch is open. isRefusing means that a test which began after stopRequested has found no member.
	isOpen, isRefusing bool
	// hasClosedStreams means that the member has closed the last watch after hasStopBegun, or is a learner, which serves none.
	hasClosedStreams bool
	// isOtherCluster means that the last attempt has reached another cluster, as an advertised localhost can reach the target.
	isOtherCluster bool
}

// startMemberMonitor returns once each of members has answered at an endpoint of s. After a success, the caller must call stopMonitoring.
func startMemberMonitor(ctx context.Context, s *source, members []*pb.Member, targetPeerURLs []string) (*memberMonitor, error) {
	m := &memberMonitor{source: s, stopRequested: make(chan struct{}), changed: wait.NewSignal(), endpoints: make([]endpointState, len(s.clients))}
	// A member without client URLs has never joined the cluster.
	m.members = slices.DeleteFunc(slices.Clone(members), func(member *pb.Member) bool { return len(member.ClientURLs) == 0 })
	var monitorContext context.Context
	monitorContext, m.cancel = context.WithCancel(ctx)
	for index, client := range s.clients {
		m.goroutines.Go(func() { m.monitorEndpoint(monitorContext, index, client) })
	}
	err := m.waitUntil(ctx, connectTimeout, func() error {
		if member := m.findMemberWithoutLocked(func(endpointState) bool { return true }); member != nil {
			return fmt.Errorf("the source's member %s does not answer at %s, so its stop cannot be confirmed: start it, add its address to --source-endpoints, or run `etcdctl member remove %x`",
				member.Name, strings.Join(member.ClientURLs, ","), member.ID)
		}
		return nil
	})
	if err != nil {
		m.stopMonitoring()
		return nil, err
	}
	m.startPeerMonitors(monitorContext, targetPeerURLs)
	return m, nil
}

func (m *memberMonitor) stopMonitoring() {
	m.cancel()
	m.goroutines.Wait()
}

// waitUntilStopped may be called once.
func (m *memberMonitor) waitUntilStopped(ctx context.Context, timeout time.Duration) error {
	close(m.stopRequested)
	return m.waitUntil(ctx, timeout, func() error { return m.checkStoppedLocked(timeout) })
}

func (m *memberMonitor) checkStoppedLocked(timeout time.Duration) error {
	if index := slices.IndexFunc(m.endpoints, func(state endpointState) bool { return state.isOpen }); index >= 0 {
		return fmt.Errorf("the source still answers at %s, or keeps its connection open, %s after --stop-source-command", m.source.Endpoints[index], timeout)
	}
	if member := m.findMemberWithoutLocked(func(state endpointState) bool { return state.isRefusing }); member != nil {
		return fmt.Errorf("the source's member %s does not refuse connections %s after --stop-source-command", member.Name, timeout)
	}
	return nil
}

// findMemberWithoutLocked returns a member that has no endpoint for which isMatch, or nil.
func (m *memberMonitor) findMemberWithoutLocked(isMatch func(endpointState) bool) *pb.Member {
	for _, member := range m.members {
		if !slices.ContainsFunc(m.endpoints, func(state endpointState) bool { return state.memberID == member.ID && isMatch(state) }) {
			return member
		}
	}
	return nil
}

// waitUntil returns the last result of checkLocked once that is nil, or after timeout.
func (m *memberMonitor) waitUntil(ctx context.Context, timeout time.Duration, checkLocked func() error) error {
	for deadline := time.After(timeout); ; {
		m.mutex.Lock()
		err := checkLocked()
		m.mutex.Unlock()
		if err == nil {
			return nil
		}
		select {
		case <-m.changed:
		case <-deadline:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (m *memberMonitor) updateEndpoint(index int, update func(*endpointState)) {
	defer m.changed.Notify()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.endpoints[index])
}

func (m *memberMonitor) monitorEndpoint(ctx context.Context, index int, client *clientv3.Client) {
	for ctx.Err() == nil {
		// Without the require-leader metadata of retry, only the member's stop ends the watch.
		err := m.source.runAttempt(ctx, client.ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) error {
			return m.holdWatch(ctx, index, member)
		})
		if ctx.Err() != nil {
			return
		}
		var hasClosedStreams bool
		_, isOtherCluster := errors.AsType[*otherClusterError](err)
		m.updateEndpoint(index, func(state *endpointState) {
			hasClosedStreams = state.hasClosedStreams || state.isOpen && m.hasStopBegun.Load() && isClosedByPeer(err)
			state.isOpen, state.hasClosedStreams, state.isOtherCluster = false, hasClosedStreams, isOtherCluster
		})
		select {
		case <-m.stopRequested:
			isRefusing := isOtherCluster || isRefusingConnections(ctx, client.Endpoints()[0], hasClosedStreams, refusalTimeout)
			m.updateEndpoint(index, func(state *endpointState) { state.isRefusing = isRefusing })
			_ = wait.SleepFor(ctx, retryInterval) // The loop's condition checks ctx.
		default:
			select {
			case <-m.stopRequested:
			case <-time.After(retryInterval):
			}
		}
	}
}

// holdWatch returns once the stream has ended. A watch that the member cancels leaves its stream open.
func (m *memberMonitor) holdWatch(ctx context.Context, index int, member *grpc.ClientConn) error {
	m.mutex.Lock()
	if m.endpoints[index].memberID == 0 {
		// Without it, the target would refuse the watch instead of sending its cluster ID.
		ctx = metadata.AppendToOutgoingContext(ctx, changes.MetadataKey, sourceRole)
	}
	m.mutex.Unlock()
	stream, err := startWatch(ctx, member, 0)
	for err == nil {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); err == nil {
			err = m.source.checkHeader(response.Header)
		}
		if err == nil {
			m.sourceRevision.raiseRevision(mvcc.Revision(response.Header.GetRevision()))
		}
		if err == nil && response.Created {
			m.updateEndpoint(index, func(state *endpointState) {
				*state = endpointState{memberID: response.Header.GetMemberId(), isOpen: true}
			})
		}
	}
	// etcd 3.5 gives this error another code.
	if rpctypes.ErrorDesc(err) != rpctypes.ErrorDesc(rpctypes.ErrGRPCNotSupportedForLearner) {
		return err
	}
	// A learner serves no watch and no renewal.
	response, err := pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
	if err == nil {
		m.updateEndpoint(index, func(state *endpointState) {
			*state = endpointState{memberID: response.Header.GetMemberId(), hasClosedStreams: true}
		})
	}
	return err
}
