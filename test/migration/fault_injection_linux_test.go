package migration

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	faultMemberCount = 3
	// The nodes of the proxy network are the peer port and the client port of each member, and then the two commands.
	clusterNodeCount                 = 2 * faultMemberCount
	firstSourceNode, firstTargetNode = 0, clusterNodeCount
	cutoverNode, followerNode        = 2 * clusterNodeCount, 2*clusterNodeCount + 1
)

type faultKind string

const (
	killFault  faultKind = "kill"
	pauseFault faultKind = "pause"
	// partitionFault separates a member from its peers and from the commands, or a command from both clusters.
	partitionFault faultKind = "partition"
	// These separate a command from one cluster.
	sourcePartitionFault faultKind = "partition-from-source"
	targetPartitionFault faultKind = "partition-from-target"
	// resetFault closes the proxied connections of a command, after no silence.
	resetFault faultKind = "reset"
)

// faultSubject is a command or a cluster. followerSubject is `levee migrate`.
type faultSubject string

const (
	cutoverSubject  faultSubject = "cutover"
	followerSubject faultSubject = "follower"
	sourceSubject   faultSubject = "source"
	targetSubject   faultSubject = "target"
)

// faultScope selects the members of a cluster that a fault affects.
type faultScope string

const (
	leaderScope faultScope = "leader"
	// firstMemberScope is the member that the commands use first.
	firstMemberScope faultScope = "first-member"
	allMembersScope  faultScope = "all-members"
)

type fault struct {
	subject faultSubject
	kind    faultKind
}

// proxiedCluster is a cluster that its members and the commands reach through proxies.
type proxiedCluster struct {
	*localcluster.Cluster
	nodes            []int
	proxiedEndpoints []string
	client           *clientv3.Client
}

// testbed is both clusters and the network between them and the commands. Only the test's goroutine may call its methods.
type testbed struct {
	t              *testing.T
	network        *peerproxy.Network
	source, target *proxiedCluster
	commands       map[faultSubject]*process
	// processIDs has the indexes of the nodes.
	processIDs [followerNode + 1]atomic.Int64
	// faultyMembers are those of the current fault.
	faultyMembers []*localcluster.Member
}

var commandNodes = map[faultSubject]int{cutoverSubject: cutoverNode, followerSubject: followerNode}

// startTestbed omits the proxies of the source's peer ports if hasDirectPeers. Only then can a cutover prove the exit of etcd.
func startTestbed(t *testing.T, sourceCommand, targetCommand []string, hasDirectPeers bool) *testbed {
	b := &testbed{t: t, commands: map[faultSubject]*process{}}
	b.network = peerproxy.NewNetwork(func(node int) int { return int(b.processIDs[node].Load()) })
	t.Cleanup(b.network.Close)
	for _, node := range commandNodes {
		// The network forwards only the connections of its nodes. Nothing dials this one.
		require.NoError(t, getError(b.network.AddMember(node, "")))
	}
	b.source, b.target = b.startCluster(sourceCommand, firstSourceNode, hasDirectPeers), b.startCluster(targetCommand, firstTargetNode, false)
	for _, c := range []*proxiedCluster{b.source, b.target} {
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
		defer cancel()
		require.NoError(t, c.WaitUntilReady(ctx))
	}
	return b
}

func (b *testbed) startCluster(command []string, firstNode int, hasDirectPeers bool) *proxiedCluster {
	c := &proxiedCluster{}
	addProxy := func(url string) string {
		c.nodes = append(c.nodes, firstNode+len(c.nodes))
		address, err := b.network.AddMember(c.nodes[len(c.nodes)-1], strings.TrimPrefix(url, "http://"))
		require.NoError(b.t, err)
		return "http://" + address
	}
	var err error
	c.Cluster, err = localcluster.New(localcluster.Options{
		Command: command, MemberCount: faultMemberCount, DataDirectory: b.t.TempDir(),
		ConfigureMember: func(m *localcluster.Member) error {
			if m.AdvertisePeerURL = addProxy(m.ListenPeerURL); hasDirectPeers {
				m.AdvertisePeerURL = m.ListenPeerURL
			}
			c.proxiedEndpoints = append(c.proxiedEndpoints, addProxy(m.ClientURL))
			m.ExtraArguments = []string{"--advertise-client-urls=" + c.proxiedEndpoints[m.Index]}
			return nil
		},
	})
	require.NoError(b.t, err)
	b.t.Cleanup(func() {
		for _, m := range c.GetMembers() {
			if b.t.Failed() {
				b.t.Logf("the log of %s ends with:\n%s", m.ClientURL, m.ReadLogTail())
			}
		}
		require.NoError(b.t, c.Close())
	})
	for _, m := range c.GetMembers() {
		b.startMember(c, m)
	}
	c.client = newClient(b.t, clientv3.Config{Endpoints: c.GetEndpoints()})
	return c
}

func (c *proxiedCluster) getMemberNodes(m *localcluster.Member) []int { return c.nodes[2*m.Index:][:2] }

func (b *testbed) startMember(c *proxiedCluster, m *localcluster.Member) {
	require.NoError(b.t, m.Start())
	b.processIDs[c.getMemberNodes(m)[0]].Store(int64(m.GetProcessID()))
}

func (b *testbed) addCommand(subject faultSubject, command *process) *process {
	b.commands[subject] = command
	b.processIDs[commandNodes[subject]].Store(int64(command.command.Process.Pid))
	return command
}

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It may have exited.
}

// selectMembers returns the first member for leaderScope if none leads, as after the stop command.
func (c *proxiedCluster) selectMembers(ctx context.Context, scope faultScope) []*localcluster.Member {
	members := c.GetMembers()
	if scope == allMembersScope {
		return members
	}
	leaderIndex := slices.IndexFunc(members, func(m *localcluster.Member) bool {
		if scope != leaderScope || !m.IsRunning() {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		status, err := c.client.Status(ctx, m.ClientURL)
		return err == nil && status.Leader == status.Header.MemberId
	})
	return members[max(leaderIndex, 0):][:1]
}

func (b *testbed) getCluster(subject faultSubject) *proxiedCluster {
	return map[faultSubject]*proxiedCluster{sourceSubject: b.source, targetSubject: b.target}[subject]
}

func (b *testbed) injectFault(f fault, scope faultScope) {
	c := b.getCluster(f.subject)
	if c == nil {
		b.injectCommandFault(b.commands[f.subject], commandNodes[f.subject], f.kind)
		return
	}
	b.faultyMembers = c.selectMembers(b.t.Context(), scope)
	for _, m := range b.faultyMembers {
		switch f.kind {
		case killFault:
			require.NoError(b.t, m.Kill())
		case pauseFault:
			_ = m.Pause() // The stop command may have ended it.
		default:
			for _, node := range c.getMemberNodes(m) {
				b.network.Isolate(node)
			}
		}
	}
}

func (b *testbed) injectCommandFault(command *process, node int, kind faultKind) {
	switch kind {
	case killFault:
		command.sendSignal(syscall.SIGKILL)
	case pauseFault:
		command.sendSignal(syscall.SIGSTOP)
	case partitionFault:
		b.network.Isolate(node)
	case sourcePartitionFault:
		b.network.Partition([]int{node}, b.source.nodes)
	case targetPartitionFault:
		b.network.Partition([]int{node}, b.target.nodes)
	case resetFault:
		// The network resets only the connections of blocked links.
		b.network.Isolate(node)
		b.network.ResetConnections()
		b.network.Heal()
	}
}

// endFault starts no process. Unless resetsConnections, the requests that a partition has held arrive late.
func (b *testbed) endFault(resetsConnections bool) {
	if resetsConnections {
		b.network.ResetConnections()
	}
	b.network.Heal()
	for _, command := range b.commands {
		command.sendSignal(syscall.SIGCONT)
	}
	for _, m := range b.faultyMembers {
		_ = m.Resume() // It may not run.
	}
	b.faultyMembers = nil
}
