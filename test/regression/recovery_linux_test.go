package regression

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// unavailableDuration is several election timeouts, within which a wrong election would happen.
const unavailableDuration = 6 * time.Second

// diskDamage is what happens to a stopped member.
type diskDamage struct{ isEmpty, losesWitness bool }

func forEachDiskDamage(t *testing.T, runTest func(*testing.T, diskDamage)) {
	for name, damage := range map[string]diskDamage{
		"old disk": {}, "old disk after a reboot": {losesWitness: true},
		"empty disk": {isEmpty: true}, "empty disk after a reboot": {isEmpty: true, losesWitness: true},
	} {
		t.Run(name, func(t *testing.T) { runTest(t, damage) })
	}
}

// saveDisks copies the directories of running members, one member at a time.
func (s *scenario) saveDisks(members ...*localcluster.Member) {
	s.t.Helper()
	for _, member := range members {
		require.NoError(s.t, s.KillMembers(member))
		require.NoError(s.t, testbed.SaveDisk(member))
		s.restartMembers(member)
	}
}

func (s *scenario) damageDisk(member *localcluster.Member, damage diskDamage) {
	s.t.Helper()
	if damage.isEmpty {
		require.NoError(s.t, s.WipeDisk(member))
	} else {
		require.NoError(s.t, s.RestoreDisk(member))
	}
	if damage.losesWitness {
		require.NoError(s.t, testbed.ClearWitness(member))
	}
}

// requireUnavailable requires that the members keep running, and answer no
// linearizable read and no write.
func (s *scenario) requireUnavailable(members ...*localcluster.Member) {
	s.t.Helper()
	stop := s.startLoops(len(members), func(ctx context.Context, index int) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		client := s.getClient(members[index])
		if read := client.ReadRange(ctx, history.ReadRequest{Keys: s.getKeyRange("key")}); read.Error == nil {
			s.t.Errorf("%s answered a read: %+v", members[index].Name, read)
		}
		time.Sleep(50 * time.Millisecond)
	})
	defer stop()
	defer s.startLoops(len(members), func(ctx context.Context, index int) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if write := s.getClient(members[index]).WriteActions(ctx, record.NewPut(s.GetKey("probe"), 0)); write.Error == nil {
			s.t.Errorf("%s acknowledged a write at revision %d", members[index].Name, write.HeaderRevision)
		}
		time.Sleep(50 * time.Millisecond)
	})()
	time.Sleep(unavailableDuration)
	for _, member := range members {
		require.NoError(s.t, member.GetExitError())
	}
}

// requireKeyEverywhere requires that every member returns "key" as written at revision.
func (s *scenario) requireKeyEverywhere(revision int64) {
	s.t.Helper()
	for _, member := range s.GetMembers() {
		read := s.readRange(member, history.ReadRequest{Keys: s.getKeyRange("key")})
		require.Len(s.t, read.KeyValues, 1, member.Name)
		require.GreaterOrEqual(s.t, read.KeyValues[0].ModRevision, revision, member.Name)
	}
	s.RequirePromises()
}

// https://github.com/etcd-io/etcd/issues/13509: a member with an old data directory panicked or was accepted.
//
// A bare majority acknowledges a write. One holder returns without it, and can
// reach only the members that also lack it, with which it would form a majority.
func TestDamagedHolderCannotFormMajority(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("members=%d", memberCount), func(t *testing.T) {
			t.Parallel()
			forEachDiskDamage(t, func(t *testing.T, damage diskDamage) {
				s := startScenario(t, memberCount)
				members := s.getMembersLeaderFirst()
				majority := memberCount/2 + 1
				holders, damaged, others := members[:majority], members[majority-1], members[majority:]
				s.putKey(members[0], "key")
				s.saveDisks(damaged)

				s.Network.Partition(testbed.GetIndexes(holders...), testbed.GetIndexes(others...))
				revision := s.putKey(members[0], "key")
				require.NoError(t, s.KillMembers(holders...))
				s.Network.ResetConnections()
				s.Network.Heal()
				s.damageDisk(damaged, damage)
				require.NoError(t, s.StartMembers(damaged))
				s.requireUnavailable(members[majority-1:]...)

				require.NoError(t, s.StartMembers(holders...))
				s.requireKeyEverywhere(revision)
			})
		})
	}
}

// The same report, where the leader remembers what the member had acknowledged.
func TestDamagedFollowerRecoversUnderLiveLeader(t *testing.T) {
	t.Parallel()
	forEachDiskDamage(t, func(t *testing.T, damage diskDamage) {
		s := startScenario(t, 3)
		members := s.getMembersLeaderFirst()
		s.saveDisks(members[1])
		revision := s.putKey(members[1], "key")
		require.NoError(t, s.KillMembers(members[1]))
		s.damageDisk(members[1], damage)
		require.NoError(t, s.StartMembers(members[1]))
		s.requireKeyEverywhere(revision)
	})
}

func TestRestartingOneOfThreeKilledMembersRestoresService(t *testing.T) {
	s := startScenario(t, 5)
	members := s.getMembersLeaderFirst()
	revision := s.putKey(members[0], "key")
	require.NoError(t, s.KillMembers(members[:3]...))
	s.requireUnavailable(members[3:]...)

	require.NoError(t, s.StartMembers(members[2]))
	for _, member := range members[2:] {
		s.putKey(member, "after")
	}
	require.NoError(t, s.StartMembers(members...))
	s.requireKeyEverywhere(revision)
}

// After all machines reboot, four members cannot know whether the fifth holds a
// write that they lost, so they wait for it and say so.
func TestServiceResumesAfterAllMembersReboot(t *testing.T) {
	t.Parallel()
	for _, oldDiskCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("old disks=%d", oldDiskCount), func(t *testing.T) {
			s := startScenario(t, 5)
			members := s.GetMembers()
			s.saveDisks(members[:oldDiskCount]...)
			revision := s.putKey(members[0], "key")
			require.NoError(t, s.KillMembers(members...))
			for i, member := range members {
				if require.NoError(t, testbed.ClearWitness(member)); i < oldDiskCount {
					require.NoError(t, s.RestoreDisk(member))
				}
			}
			require.NoError(t, s.StartMembers(members[:4]...))
			s.requireUnavailable(members[:4]...)
			for _, member := range members[:4] {
				namesRemedy := func(text string) bool {
					return strings.Contains(text, members[4].Name) && strings.Contains(text, "--trust-disk")
				}
				s.waitUntil(member.Name+" names the missing member and the remedy on /readyz", func() bool { return namesRemedy(getReadinessFailure(member)) })
				s.waitUntil(member.Name+" names them in its log", func() bool { return namesRemedy(member.ReadLogTail()) })
			}
			require.NoError(t, s.StartMembers(members[4]))
			s.requireKeyEverywhere(revision)
		})
	}
}

func TestDeclaringAVoterLostEndsTheWaitAfterReboots(t *testing.T) {
	s := startScenario(t, 3)
	members := s.GetMembers()
	lost, remaining := members[0], members[1:]
	revision := s.putKey(lost, "key")
	for _, member := range remaining {
		s.waitUntil(member.Name+" has the current format", func() bool { return s.readMetric(member, "levee_cluster_format_version") >= 4 })
		s.putKey(member, "after the upgrade")
	}
	declareLost := func(arguments ...string) (string, error) {
		arguments = append([]string{"member", "declare-lost", "--endpoints", remaining[0].ClientURL}, arguments...)
		output, err := exec.CommandContext(s.newContext(), verifytest.GetServerCommand(t)[0], arguments...).CombinedOutput()
		return string(output), err
	}
	requireRefusal := func(expected string, arguments ...string) {
		output, err := declareLost(arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	requireRefusal("is running and connected", remaining[0].Name, "--yes")
	requireRefusal(`0 members have the name or ID "unknown"`, "unknown", "--yes")

	require.NoError(t, s.KillMembers(members...))
	for _, member := range remaining {
		require.NoError(t, testbed.ClearWitness(member))
	}
	require.NoError(t, s.StartMembers(remaining...))
	s.waitUntil("/readyz names the command", func() bool {
		reason := getReadinessFailure(remaining[0])
		return strings.Contains(reason, "levee member declare-lost") && strings.Contains(reason, "older copy")
	})
	requireRefusal("can never rejoin", lost.Name)
	output, err := declareLost(lost.Name, "--yes")
	require.NoError(t, err, output)
	for _, member := range remaining {
		read := s.readRange(member, history.ReadRequest{Keys: s.getKeyRange("key")})
		require.Len(t, read.KeyValues, 1)
		require.Equal(t, revision, read.KeyValues[0].ModRevision)
	}
	require.Equal(t, 2.0, s.readMetric(remaining[0], "levee_member_info"))
}

// getReadinessFailure returns the body of /readyz if its status is 503.
func getReadinessFailure(member *localcluster.Member) string {
	client := http.Client{Timeout: 20 * time.Second}
	response, err := client.Get(member.ClientURL + "/readyz")
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusServiceUnavailable {
		return ""
	}
	return string(body)
}
