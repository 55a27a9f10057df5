package clusterstatus

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableCombinesWhatTheMembersReport(t *testing.T) {
	usage := Usage{LogBytes: 1 << 30, MemoryBytes: 900 << 20, MemoryBudgetBytes: 2 << 30, UsableMemoryBytes: 2 << 30, RunningListCount: 12, QueuedListCount: 3, WatcherCount: 1600, EvictionCount: 2, RefusalCount: 7}
	sheddingUsage := usage
	sheddingUsage.IsShedding, sheddingUsage.Pools = true, []Pool{{"a", 1, 100, 0, 0}, {"b", 90, 100, 4, 7}, {"c", 5, 100, 0, 0}, {"d", 20, 100, 0, 0}}
	sheddingUsage.UsableMemoryBytes, sheddingUsage.IsThrashing, usage.IsBudgetUnconfirmed = 1<<30, true, true
	members := []Member{{ID: "1", Name: "a"}, {ID: "2", Name: "b\n"}, {ID: "3", Name: "c", IsDemoted: true}, {ID: "4", Name: "d"}, {Endpoint: "http://e:2379"}}
	follower := &report{
		id: "2", role: RoleFollower, commitIndex: 995, appliedIndex: 990, usage: sheddingUsage,
		firstNeededIndexes: map[string]int64{"3": 1}, retainedBytes: map[string]int64{"3": 64 << 20},
	}
	applyResults(members, []result{
		{report: &report{
			id: "1", role: RoleLeader, commitIndex: 1000, appliedIndex: 1000, usage: usage,
			firstNeededIndexes: map[string]int64{"2": 996, "3": 401}, retainedBytes: map[string]int64{"3": 128 << 20},
		}},
		{report: follower}, {problem: "connection refused"}, {report: follower}, {problem: "no such host"},
	})
	require.Equal(t, `NAME           ID  ROLE         LAG  RETAINED  LOG      MEMORY             LISTS  WATCHERS  EVICTIONS  REFUSALS  FULLEST POOLS
a              1   leader       0    0 B       1.0 GiB  900 MiB / 2.0 GiB  12+3   1600      2          7         all below 1%
b              2   follower     10   0 B       1.0 GiB  900 MiB / 2.0 GiB  12+3   1600      2          7         b 90%, d 20%, c 5%
c              3   unreachable  600  128 MiB   -        -                  -      -         -          -         -
d              4   unreachable  -    0 B       -        -                  -      -         -          -         -
http://e:2379  -   unreachable  -    0 B       -        -                  -      -         -          -         -

a:              no memory limit is visible, so the budget may exceed what the member has: set --memory-budget, or a limit on its own cgroup
b :             other processes or memory pressure leave only 1.0 GiB of the budget
b :             the kernel evicts pages that the member uses: its cgroup or its machine lacks memory
b :             memory is near the budget, so the member sheds load
c:              connection refused
c:              demoted until it returns to a cluster that has a leader
d:              the endpoint belongs to the member 2
http://e:2379:  no such host
`, FormatTable(members, false))
}

func TestEndpointsWithoutAnIDKeepTheirRows(t *testing.T) {
	known := &report{id: "1", appliedIndex: 9, knownMembers: []Member{{ID: "1", Name: "a", Endpoint: "http://a"}, {ID: "2", Name: "b", Endpoint: "http://b"}}}
	members, _ := discoverMembers([]result{
		{endpoint: "http://b", report: &report{}}, {endpoint: "http://c", report: &report{}}, {endpoint: "http://d", report: &report{}},
		{endpoint: "http://localhost", report: known},
	})
	require.Equal(t, []Member{
		{Endpoint: "http://c"}, {Endpoint: "http://d"}, {ID: "1", Name: "a", Endpoint: "http://localhost"}, {ID: "2", Name: "b", Endpoint: "http://b"},
	}, members)
	applyResults(members[3:], []result{{report: &report{role: RoleFollower}, problem: "waiting"}})
	require.Equal(t, RoleFollower, members[3].Role)
}

func TestAnotherServerIsNotShownWithZeros(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("etcd_server_version{server_version=\"3.7.4\"} 1\n"))
	}))
	defer server.Close()
	members := Collect(t.Context(), server.Client(), []string{server.URL})
	require.Len(t, members, 1)
	require.Nil(t, members[0].Usage)
	require.Contains(t, members[0].Problem, "is not Levee")
}
