package regression

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/testbed"
)

// A change takes effect on a member only once that member knows of its commit. The delay keeps that message in transit.
func TestAcknowledgedPromotionSurvivesTheLossOfTheLeader(t *testing.T) {
	s := startScenario(t, 2, "--election-timeout=2000")
	voters := s.getMembersLeaderFirst()
	learner, err := s.AddMember(s.newContext(), true)
	require.NoError(t, err)
	s.putKey(learner, "before")
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{voters[0].ClientURL}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	status, err := client.Status(s.newContext(), learner.ClientURL)
	require.NoError(t, err)

	s.Network.SetConditionBetween(testbed.GetIndexes(voters[0]), testbed.GetIndexes(voters[1], learner), peerproxy.Condition{Delay: 300 * time.Millisecond})
	s.waitUntil("the learner is promoted", func() bool {
		_, err := client.MemberPromote(s.newContext(), status.Header.MemberId)
		return err == nil
	})
	s.Network.Isolate(voters[0].Index)
	s.Network.ResetConnections()
	require.NoError(t, s.KillMembers(voters[0]))
	s.putKey(learner, "after")
}
