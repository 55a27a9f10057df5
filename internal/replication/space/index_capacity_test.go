package space

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
)

func TestFullIndexRaisesTheAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := openTestDisk(t)
		var capacityError error
		monitor := NewMonitor(Options{Node: &laggingNode{}, Disk: disk, GetStoredBytes: getNoStoredBytes, Store: &laggingNode{}, CheckIndexCapacity: func() error { return capacityError }})
		requireFullMember := func(expected consensus.NodeID) {
			fullMember, err := monitor.ReserveBytes(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, expected, fullMember)
		}
		requireFullMember(0)
		capacityError = errors.New("the index is full")
		requireFullMember(testMemberID)

		// The writes may arrive through other members.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var alarmedMember consensus.NodeID
		monitor.Run(ctx, func(_ context.Context, fullMember consensus.NodeID) { alarmedMember = fullMember })
		require.Equal(t, testMemberID, alarmedMember)
		capacityError = nil
		requireFullMember(0)
	})
}
