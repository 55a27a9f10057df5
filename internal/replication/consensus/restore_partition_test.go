package consensus

import (
	"bytes"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// filteringListener fails each handshake that contains one of blockedTexts.
type filteringListener struct {
	net.Listener
	blockedTexts [][]byte
}

func (l filteringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return filteringConnection{connection, l.blockedTexts}, err
}

type filteringConnection struct {
	net.Conn
	blockedTexts [][]byte
}

func (c filteringConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	for _, text := range c.blockedTexts {
		if bytes.Contains(buffer[:sizeBytes], text) {
			return 0, net.ErrClosed
		}
	}
	return sizeBytes, err
}

// restoreBehindPartition kills all members, and starts restored as the only member of a restore that isolated cannot reach.
func (c *testCluster) restoreBehindPartition(restored *testMember, isolated ...*testMember) {
	var blockedTexts [][]byte
	for _, m := range isolated {
		blockedTexts = append(blockedTexts, fmt.Appendf(nil, `"NodeID":%d`, uint64(m.view.Load().id)))
	}
	c.killMembers(c.members...)
	c.configure = func(o *Options) { o.PeerListeners[0] = filteringListener{o.PeerListeners[0], blockedTexts} }
	c.startRestoredMembers(restored)
	c.configure = func(*Options) {}
	c.proposeRequests(restored, 1, 10)
}

func TestFormerMajorityStaysSuspendedWithoutTheOnlyMemberThatReachesTheRestore(t *testing.T) {
	t.Parallel()
	for _, doesVoterRejoin := range []bool{false, true} {
		t.Run(fmt.Sprint("doesVoterRejoin=", doesVoterRejoin), func(t *testing.T) {
			t.Parallel()
			c := startPredecessor(t, 5)
			restored, dialer, isolated := c.members[0], c.members[1], c.members[2:]
			c.restoreBehindPartition(restored, isolated...)
			c.startMembers(isolated...)
			c.proposeRequests(isolated[0], 1, 10)
			c.launchMembers(dialer)
			c.requireSuspended(isolated...)
			c.killMembers(dialer)
			c.restartFromCrash(isolated...)
			c.requireSuspended(isolated...)
			c.proposeRequests(restored, 1, 10)

			restoredClusterID := restored.GetStatus().ClusterID
			c.killMembers(restored)
			if doesVoterRejoin {
				c.wipeDisk(restored)
				c.launchMembers(restored)
				for _, m := range isolated {
					c.waitUntil("the suspension ends", func() bool { return m.CheckServable() == nil })
				}
			} else {
				c.restartInPlaceOf(restoredClusterID, isolated...)
			}
			c.proposeRequests(isolated[0], 1, 10)
		})
	}
}

func TestRestoreAcknowledgesNoWriteAfterAnElectionBetweenTwoDials(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	restored, former := c.members[0], c.members[1:]
	c.restoreBehindPartition(restored, former[1])
	c.configure = func(o *Options) { o.HeartbeatInterval, o.ElectionTimeout = 200*time.Millisecond, 2*time.Second }
	c.startMembers(former...)
	c.proposeRequests(former[0], 1, 10)
	_, err := restored.Propose(c.newContext(), []byte("request"))
	require.Error(t, err, "both clusters acknowledge writes")
}
