package regression

import (
	"context"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// listFilesByType groups a member's files by their paths without numbers.
func listFilesByType(t *testing.T, member *localcluster.Member) map[string][]testbed.File {
	t.Helper()
	files, err := testbed.ListFiles(member.DataDirectory)
	require.NoError(t, err)
	numberPattern, filesByType := regexp.MustCompile(`[0-9][0-9a-f]*`), map[string][]testbed.File{}
	for _, file := range files {
		fileType := numberPattern.ReplaceAllString(strings.TrimPrefix(file.Path, member.DataDirectory), "N")
		filesByType[fileType] = append(filesByType[fileType], file)
	}
	return filesByType
}

// TestRecoveryFromCorruptFile damages one file of each type in turn. The member
// may exit when it notices, but must then recover without an operator.
func TestRecoveryFromCorruptFile(t *testing.T) {
	t.Parallel()
	for _, damage := range []testbed.Damage{testbed.DamageDelete, testbed.DamageTruncate, testbed.DamageOverwrite} {
		t.Run(string(damage), func(t *testing.T) {
			s := startScenario(t, 3, "--log-segment-size=1MiB")
			members, random := s.getMembersLeaderFirst(), rand.New(rand.NewPCG(1, 0))
			member := members[2]
			s.writePastRetention(member)
			require.NoError(t, s.KillMembers(member))
			for _, fileType := range slices.Sorted(maps.Keys(listFilesByType(t, member))) {
				files := listFilesByType(t, member)[fileType]
				if len(files) == 0 {
					continue // The member has deleted its last file of this type.
				}
				require.NoError(t, testbed.SaveDisk(member))
				description, err := s.CorruptFile(member, files[random.IntN(len(files))], damage, random)
				require.NoError(t, err)
				t.Log(description)
				require.NoError(t, s.StartMembers(member))
				s.putKey(members[0], "key")
				if err := s.RetryCall(t.Context(), s.getClients(member), func(ctx context.Context, client *record.Client) *history.Error {
					return client.ReadRange(ctx, history.ReadRequest{Keys: s.GetPrefixRange(""), IsStream: true}).Error
				}); err != nil {
					t.Fatalf("%v; the log ends with:\n%s", err, member.ReadLogTail())
				}
				// The next damage starts from the intact copy.
				require.NoError(t, s.KillMembers(member))
				require.NoError(t, s.RestoreDisk(member))
				s.restartMembers(member)
				require.NoError(t, s.KillMembers(member))
			}
			s.restartMembers(member)
			s.UpdateHistory(func(h *history.History) {
				h.Faults = append(h.Faults, history.Fault{CorruptEndpoint: member.ClientURL})
			})
			s.RequirePromises()
		})
	}
}
