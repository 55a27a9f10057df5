package regression

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/localcluster"
)

const oversizedValueBytes = 20 << 20

// largeBudgetScenario is a cluster that accepts data for which the smallest budget does not suffice.
type largeBudgetScenario struct{ *scenario }

func startLargeBudgetScenario(t *testing.T, learnerCount int, arguments ...string) largeBudgetScenario {
	t.Parallel()
	// The checkers would record every large value, so this cluster has no session.
	return largeBudgetScenario{&scenario{t: t, Cluster: &verifytest.Cluster{Testbed: verifytest.StartTestbed(t, testbed.Options{
		MemberCount: 1, LearnerCount: learnerCount, MemoryBudgetBytes: budget.DefaultBytes,
		Arguments: append([]string{"--max-request-bytes=21MiB", "--max-key-bytes=2MiB"}, arguments...),
	})}}}
}

func (s largeBudgetScenario) dialMember(member *localcluster.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, MaxCallSendMsgSize: 2 * oversizedValueBytes, Logger: zap.NewNop()})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (s largeBudgetScenario) putValue(key, value string) {
	client := s.dialMember(s.GetVoters()[0])
	s.waitUntil("the Put succeeds", func() bool {
		_, err := client.Put(s.newContext(), key, value)
		return err == nil
	})
}

func (s largeBudgetScenario) startWithSmallBudget(member *localcluster.Member) {
	testbed.SetArguments(member, "--memory-budget=128MiB", "--max-request-bytes=1536KiB", "--max-key-bytes=8KiB")
	require.NoError(s.t, s.StartMembers(member))
}

// requireRecovery returns the member to its large budget, with which it must have the value.
func (s largeBudgetScenario) requireRecovery(member *localcluster.Member, key, value string) {
	require.NoError(s.t, s.KillMembers(member))
	testbed.SetArguments(member)
	s.restartMembers(member)
	client := s.dialMember(member)
	s.waitUntil("the member has the value", func() bool {
		response, err := client.Get(s.newContext(), key, clientv3.WithSerializable())
		return err == nil && len(response.Kvs) == 1 && string(response.Kvs[0].Value) == value
	})
}

func TestSmallMemberRefusesTheLogOfALargeOne(t *testing.T) {
	t.Parallel()
	for name, put := range map[string]struct{ key, value, expectedError string }{
		"value": {"key", strings.Repeat("v", oversizedValueBytes), "a log entry of"},
		"key":   {strings.Repeat("k", 1<<20), "value", "a key of 1048576 bytes: raise --memory-budget to 1025MiB"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startLargeBudgetScenario(t, 1, longLogFlag)
			learner := s.GetLearners()[0]
			require.NoError(t, s.KillMembers(learner))
			s.putValue(put.key, put.value)
			s.startWithSmallBudget(learner)
			s.waitUntil("the member states the budget that it needs", func() bool {
				log, err := os.ReadFile(learner.LogPath)
				return err == nil && strings.Contains(string(log), put.expectedError)
			})
			s.requireRecovery(learner, put.key, put.value)
		})
	}
}

func TestSmallMemberDoesNotLoadAStoredValueOfALargeOne(t *testing.T) {
	s := startLargeBudgetScenario(t, 0)
	member, value := s.GetVoters()[0], strings.Repeat("v", oversizedValueBytes)
	s.putValue("key", value)
	require.NoError(t, s.KillMembers(member))
	s.startWithSmallBudget(member)
	// The first to need the value is the replay of the log, or this compare.
	client := s.dialMember(member)
	stop := s.startLoops(1, func(ctx context.Context, _ int) {
		_, _ = client.Txn(ctx).If(clientv3.Compare(clientv3.Value("key"), ">", "")).Then(clientv3.OpPut("other", "")).Commit()
	})
	s.waitUntil("the member exits", func() bool { return !member.IsRunning() })
	stop()
	require.ErrorContains(t, member.GetExitError(), "raise --memory-budget to 1281MiB")
	s.requireRecovery(member, "key", value)
}
