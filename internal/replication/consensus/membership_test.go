package consensus

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// addMember adds a member through a running one, and starts it.
func (c *testCluster) addMember(isLearner bool) *testMember {
	_, followers := c.getRoles()
	through := c.members[0]
	if len(followers) > 0 {
		through = followers[0]
	}
	added := c.newMember()
	c.waitUntil("the member is added", func() bool {
		_, err := through.AddMember(c.newContext(), []string{added.url}, isLearner)
		return !errors.Is(err, ErrUnhealthy)
	})
	require.NoError(c.t, c.tryLaunch(added, func(o *Options) { o.InitialClusterState = ClusterStateExisting }))
	c.waitUntilServing(added)
	return added
}

func getMember(m *testMember, id NodeID) Member {
	members := m.GetMembers()
	if index := slices.IndexFunc(members, func(member Member) bool { return member.ID == id }); index >= 0 {
		return members[index]
	}
	return Member{}
}

func TestClusterGrowsAndShrinksUnderWrites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	c.proposeRequests(founder, 10, 10)
	voter, learner := c.addMember(false), c.addMember(true)
	voterID, learnerID := voter.GetStatus().ID, learner.GetStatus().ID
	c.waitUntil("the joining member votes", func() bool { return getMember(founder, voterID).IsVoter() })

	// A learner forwards writes and serves linearizable reads.
	c.proposeRequests(learner, 10, 10)
	c.requireConverged(20)
	require.True(t, learner.GetStatus().IsLearner)
	require.Equal(t, learner.name, getMember(voter, learnerID).Name)
	require.ErrorIs(t, voter.MoveLeader(c.newContext(), learnerID), ErrBadTransferee)

	stop := c.startWriters(100, voter, learner)
	c.waitUntil("the learner is promoted", func() bool { return learner.PromoteMember(c.newContext(), learnerID) == nil })
	require.True(t, getMember(learner, learnerID).IsVoter())
	require.NoError(t, founder.RemoveMember(c.newContext(), founder.GetStatus().ID))
	c.waitUntil("the removed member stops", func() bool { return errors.Is(founder.GetError(), ErrMemberRemoved) })
	c.killMembers(founder)
	c.waitForMoreWrites(voter, 50)
	c.requireConverged(20 + stop())
	require.Len(t, voter.GetMembers(), 2)

	c.launchMembers(founder)
	c.waitUntil("the removed member stops again", func() bool { return errors.Is(founder.GetError(), ErrMemberRemoved) })
}

func TestLearnersKeepUpWhenVotersFail(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	voters := slices.Clone(c.members)
	// This many learners fetch their entries from the followers.
	learners := []*testMember{c.addMember(true), c.addMember(true), c.addMember(true)}
	var requestCount uint64
	for _, voter := range voters {
		c.killMembers(voter)
		for _, learner := range learners {
			c.proposeRequests(learner, 20, 10<<10)
			requestCount += 20
		}
		c.startMembers(voter)
		c.requireConverged(requestCount)
	}
}

func TestMembershipRefusalsReachAFollower(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.MaxLearnerCount = 1 }
	c.startFounders(3)
	leader, followers := c.getRoles()
	m, ctx, leaderID := followers[0], c.newContext(), leader.GetStatus().ID
	unstarted, spare := c.newMember(), c.newMember()

	_, err := m.AddMember(ctx, []string{leader.url}, true)
	require.ErrorIs(t, err, ErrPeerURLExists)
	_, err = m.AddMember(ctx, []string{"localhost"}, true)
	require.ErrorIs(t, err, ErrInvalidPeerURL)
	require.ErrorIs(t, m.RemoveMember(ctx, 42), ErrMemberNotFound)
	require.ErrorIs(t, m.PromoteMember(ctx, leaderID), ErrMemberNotLearner)
	learner, err := m.AddMember(ctx, []string{unstarted.url}, true)
	require.NoError(t, err)
	_, err = m.AddMember(ctx, []string{spare.url}, true)
	require.ErrorIs(t, err, ErrTooManyLearners)
	require.ErrorIs(t, m.PromoteMember(ctx, learner.ID), ErrLearnerNotReady)
	require.ErrorIs(t, m.UpdateMember(ctx, learner.ID, []string{m.url}), ErrPeerURLExists)
	require.NoError(t, m.UpdateMember(ctx, learner.ID, []string{spare.url + "/"}))
	require.Equal(t, []string{spare.url}, getMember(m, learner.ID).PeerURLs)

	require.NoError(t, c.tryLaunch(unstarted))
	c.waitForReason(unstarted, "etcdctl member add")
}

func TestPeersUseMutualTLS(t *testing.T) {
	t.Parallel()
	// The test server is only a source of a certificate for 127.0.0.1.
	source := httptest.NewTLSServer(http.NotFoundHandler())
	source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	c := newTestCluster(t)
	c.scheme = "https"
	c.configure = func(o *Options) {
		o.PeerListeners[0] = tls.NewListener(o.PeerListeners[0], &tls.Config{Certificates: source.TLS.Certificates, ClientAuth: tls.RequireAnyClientCert})
		o.GetPeerClientTLS = func() (*tls.Config, error) {
			return &tls.Config{Certificates: source.TLS.Certificates, RootCAs: roots}, nil
		}
	}
	c.startFounders(3)
	for _, m := range c.members {
		c.proposeRequests(m, 3, 1<<20)
	}
	c.requireConverged(9)

	m := c.members[0]
	_, err := m.transport.Query(c.newContext(), []string{"http" + c.members[1].url[len("https"):]})
	require.Error(t, err, "a TLS listener has answered a plain connection")
}
