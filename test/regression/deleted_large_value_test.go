package regression

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestSmallMemberCatchesUpPastADeletedLargeValue(t *testing.T) {
	s := startLargeBudgetScenario(t, 1, longLogFlag)
	voter, learner := s.GetVoters()[0], s.GetLearners()[0]
	require.NoError(t, s.KillMembers(learner))
	s.putValue("key", strings.Repeat("v", oversizedValueBytes))
	s.putValue("key", "small")
	voterClient := s.dialMember(voter)
	s.waitUntil("the large value is compacted", func() bool {
		response, err := voterClient.Put(s.newContext(), "other", "")
		if err == nil {
			_, err = voterClient.Compact(s.newContext(), response.Header.Revision, clientv3.WithCompactPhysical())
		}
		return err == nil
	})
	s.startWithSmallBudget(learner)
	client := s.dialMember(learner)
	s.waitUntil("the member has the small value", func() bool {
		response, err := client.Get(s.newContext(), "key", clientv3.WithSerializable())
		return err == nil && len(response.Kvs) == 1 && string(response.Kvs[0].Value) == "small"
	})
}
