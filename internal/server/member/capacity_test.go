package member_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/lease"
)

func TestSmallestMemberLimitsLeasesAndKeys(t *testing.T) {
	t.Parallel()
	large, small := membertest.New(t, "large"), membertest.New(t, "small")
	large.Arguments = append(large.Arguments, "--max-key-bytes", "256KiB")
	small.Arguments = append(small.Arguments, "--memory-budget", "128MiB")
	membertest.StartMembers([]*membertest.Member{large, small})
	client := large.NewClient()
	const maxLeaseCount = budget.MinimumBytes / 100 / lease.TimerSizeBytes
	var grantors errgroup.Group
	for range 64 {
		grantors.Go(func() error {
			for {
				// A saturated machine causes other errors.
				if _, err := client.Grant(t.Context(), 3600); err != nil && strings.Contains(err.Error(), lease.ErrTooManyLeases.Error()) {
					return err
				}
			}
		})
	}
	require.ErrorContains(t, grantors.Wait(), fmt.Sprintf("allows %d;", maxLeaseCount))

	_, err := client.Put(t.Context(), strings.Repeat("k", 200<<10), "")
	require.ErrorContains(t, err, "the smallest --memory-budget of a member allows 131072")
}
