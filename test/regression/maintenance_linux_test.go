package regression

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

// https://github.com/etcd-io/etcd/issues/9222: defragmentation blocked every request on the member.
func TestDefragmentBlocksNoRequest(t *testing.T) {
	s := startScenario(t, 3)
	leader := s.getMembersLeaderFirst()[0]
	const valueSizeBytes, keyCount, deletesPerWrite = 256 << 10, 3 * budgetBytes / (256 << 10), 64
	s.writeBulk(leader, bulkLoad{writeCount: keyCount, keyCount: keyCount, valueSizeBytes: valueSizeBytes})
	maintenance, err := clientv3.New(clientv3.Config{Endpoints: []string{leader.ClientURL}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer func() { require.NoError(t, maintenance.Close()) }()
	defragment := func() (sizeBytes float64) {
		_, err := maintenance.Defragment(s.newContext(), leader.ClientURL)
		require.NoError(t, err)
		return s.readMetric(leader, "etcd_mvcc_db_total_size_in_bytes")
	}
	// The baseline must not count values that are both in the log and in the store.
	fullSizeBytes := defragment()

	// Every other key goes, so that no file can simply be deleted.
	var deletes []history.Action
	for index := 0; index < keyCount; index += 2 {
		if deletes = append(deletes, record.NewDelete(s.GetKey("bulk/%06d", index))); len(deletes) == deletesPerWrite {
			s.writeActions(leader, deletes...)
			deletes = nil
		}
	}

	// This wait can outlast the lease's TTL, so it comes before the grant.
	compactedRevision := s.GetNewestRevision()
	require.NoError(t, s.Observer.WaitForRevision(s.newContext(), compactedRevision))

	client := s.getClient(leader)
	grant := client.GrantLease(s.newContext(), 10*time.Second)
	require.Nil(t, grant.Error)
	leasedPut := record.NewPut(s.GetKey("leased"), 100)
	leasedPut.Lease = grant.Lease
	revision := s.writeActions(leader, leasedPut)
	stream := s.openWatches(leader, history.Watch{Keys: s.getKeyRange("written"), StartRevision: revision})
	require.Nil(t, client.CompactRevision(s.newContext(), compactedRevision, false).Error)

	// A round is a put, its watch event, a linearizable read and a renewal, all on the leader.
	var roundCount atomic.Int64
	stop := s.startLoops(1, func(context.Context, int) {
		ctx := t.Context()
		write := client.WriteActions(ctx, record.NewPut(s.GetKey("written"), 100))
		assert.Nil(t, write.Error)
		for isOpen := true; isOpen && !stream.HasReached(write.HeaderRevision); {
			_, isOpen = stream.ReceiveResponse()
			assert.True(t, isOpen, "the watch ended")
		}
		assert.Nil(t, client.ReadRange(ctx, history.ReadRequest{Keys: s.getKeyRange("bulk/000001")}).Error)
		assert.Positive(t, client.RenewLease(ctx, grant.Lease).TTL)
		roundCount.Add(1)
	})
	initialRoundCount := roundCount.Load()
	halfSizeBytes := defragment()
	concurrentRoundCount := roundCount.Load() - initialRoundCount
	stop()
	stream.Close()
	t.Logf("%d rounds finished while Defragment shrank the data from %.0f to %.0f bytes", concurrentRoundCount, fullSizeBytes, halfSizeBytes)

	// A blocking call would leave time for at most one round before it and one after it.
	require.Greater(t, concurrentRoundCount, int64(2))
	require.Less(t, halfSizeBytes, 0.65*fullSizeBytes)
	require.Nil(t, client.RevokeLease(s.newContext(), grant.Lease).Error, "the lease expired")
	s.RequirePromises()
}
