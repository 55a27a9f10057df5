package space

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

// deletionCluster is the store of all its members. The first one leads.
type deletionCluster struct {
	members                 []consensus.Member
	limits                  []*DeletionLimit
	format                  version.Format
	liveBytes, leasedBytes  int64
	compacted               mvcc.Revision
	appliedIndex, lastIndex atomic.Uint64
}

func (c *deletionCluster) GetFormat() version.Format { return c.format }

func (c *deletionCluster) GetRevisions() (current, compacted mvcc.Revision) { return 100, c.compacted }

func (c *deletionCluster) MeasureDeletionSizes(context.Context) (mvcc.DeletionSizes, error) {
	return mvcc.DeletionSizes{UnleasedBytes: c.liveBytes, LeasedBytes: c.leasedBytes}, nil
}

type deletionMember struct {
	*deletionCluster
	id consensus.NodeID
}

func (m deletionMember) GetStatus() consensus.Status {
	return consensus.Status{ID: m.id, Term: 1, AppliedIndex: m.appliedIndex.Load(), LastIndex: m.lastIndex.Load()}
}
func (m deletionMember) GetMembers() []consensus.Member                { return m.members }
func (m deletionMember) HandleLeaderCalls(consensus.LeaderCallHandler) {}

func (m deletionMember) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	return m.limits[0].handleCall(ctx, request)
}

// startMembers starts a voter for each capacity, which must leave it without a reserve file.
func (c *deletionCluster) startMembers(t *testing.T, capacitiesMebibytes ...int) *deletionCluster {
	const marginMebibytes = 64
	for index, capacityMebibytes := range capacitiesMebibytes {
		disk, fs := openTestDisk(t)
		fs.freeMebibytes = 0
		disk.measureUsage()
		fs.freeMebibytes = uint64(marginMebibytes + capacityMebibytes)
		member := deletionMember{c, consensus.NodeID(index + 1)}
		c.members, c.limits = append(c.members, consensus.Member{ID: member.id}), append(c.limits, NewDeletionLimit(member, c, disk))
	}
	for _, limit := range c.limits {
		go limit.Run(t.Context())
	}
	time.Sleep(time.Second)
	return c
}

func (c *deletionCluster) admitDeletion(t *testing.T, memberIndex int, sizeBytes int64) (release func(), err error) {
	return c.limits[memberIndex].AdmitDeletion(t.Context(), true, func() (mvcc.DeletionSizes, error) { return mvcc.DeletionSizes{UnleasedBytes: sizeBytes}, nil })
}

func TestDeletionsOfAllMembersShareTheCapacityOfAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&deletionCluster{format: version.Format3, liveBytes: 1 << 30}).startMembers(t, 200, 100, 10)
		_, err := c.admitDeletion(t, 0, 101<<20)
		require.ErrorIs(t, err, mvcc.ErrDeletionTooLarge)
		release, err := c.admitDeletion(t, 2, 60<<20)
		require.NoError(t, err)
		_, err = c.admitDeletion(t, 1, 60<<20)
		require.ErrorIs(t, err, budget.ErrExhausted, "the first deletion is reserved")

		c.lastIndex.Add(1)
		release()
		_, err = c.admitDeletion(t, 1, 60<<20)
		require.ErrorIs(t, err, budget.ErrExhausted, "the first deletion is not applied")
		c.appliedIndex.Add(1)
		_, err = c.admitDeletion(t, 1, 60<<20)
		require.NoError(t, err)

		time.Sleep(reservationTimeout)
		_, err = c.admitDeletion(t, 0, 60<<20)
		require.NoError(t, err, "the second reservation has timed out")
	})
}

func TestSmallDeletionsContinueWithoutCapacityAfterEachCompaction(t *testing.T) {
	for _, format := range []version.Format{version.Format2, version.Format3} {
		synctest.Test(t, func(t *testing.T) {
			c := (&deletionCluster{format: format, liveBytes: 1 << 30}).startMembers(t, -20)
			for c.compacted = 1; c.compacted < 3; c.compacted++ {
				_, err := c.admitDeletion(t, 0, 600<<10)
				require.NoError(t, err)
				_, err = c.admitDeletion(t, 0, 600<<10)
				require.ErrorIs(t, err, mvcc.ErrDeletionTooLarge)
			}
		})
	}
}

func TestDeletionIsNotMeasuredIfAllKeysFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&deletionCluster{format: version.Format3, liveBytes: 100 << 20}).startMembers(t, 200, 200, 0)
		_, err := c.limits[1].AdmitDeletion(t.Context(), false, func() (mvcc.DeletionSizes, error) { return mvcc.DeletionSizes{}, context.Canceled })
		require.NoError(t, err)
	})
}
