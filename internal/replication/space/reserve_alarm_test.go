package space

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
)

// lowSpaceLeader always finds that commits use its own reserve.
type lowSpaceLeader struct {
	laggingNode
	confirmationError error
	reportedSpace     consensus.DiskSpace
	reportedBytes     int64
}

func (n *lowSpaceLeader) ReportDiskSpace(space consensus.DiskSpace, credit capacity.Credit, _ int64) consensus.NodeID {
	n.reportedSpace, n.reportedBytes = space, credit.ReserveBytes
	return testMemberID
}

func (n *lowSpaceLeader) ConfirmLeadership(context.Context, uint64) error { return n.confirmationError }

func runMonitorForOneSecond(t *testing.T, monitor *Monitor) (alarmedMember consensus.NodeID) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	monitor.Run(ctx, func(_ context.Context, fullMember consensus.NodeID) { alarmedMember = fullMember })
	return alarmedMember
}

func TestReportedReserveExcludesTheExhaustionThreshold(t *testing.T) {
	for freeMebibytes, expectedBytes := range map[uint64]int64{26: 2 << 20, 24: 1} {
		synctest.Test(t, func(t *testing.T) {
			disk, fs := openTestDisk(t)
			fs.freeMebibytes = freeMebibytes
			node := &lowSpaceLeader{}
			runMonitorForOneSecond(t, NewMonitor(Options{Node: node, Disk: disk, GetStoredBytes: getNoStoredBytes, Store: node}))
			require.Equal(t, consensus.DiskSpaceLow, node.reportedSpace)
			require.Equal(t, expectedBytes, node.reportedBytes)
		})
	}
}

func TestOnlyAConfirmedLeaderRaisesTheDiskAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := openTestDisk(t)
		node := &lowSpaceLeader{confirmationError: consensus.ErrLeaderChanged}
		monitor := NewMonitor(Options{Node: node, Disk: disk, GetStoredBytes: getNoStoredBytes, Store: node})
		require.Zero(t, runMonitorForOneSecond(t, monitor))
		fullMember, err := monitor.ReserveBytes(t.Context(), 1)
		require.ErrorIs(t, err, budget.ErrExhausted)
		require.Zero(t, fullMember)

		node.confirmationError = nil
		require.Equal(t, testMemberID, runMonitorForOneSecond(t, monitor))
		fullMember, err = monitor.ReserveBytes(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, testMemberID, fullMember)
	})
}
