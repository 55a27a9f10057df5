package limits

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply/applytest"
)

func TestFirstCountOfALargePrefixDelaysNoOtherPrefix(t *testing.T) {
	t.Parallel()
	const keyCount, quotaBytes = (countStepsPerAdvance + 1) * stepItemCount, 100
	f, registry := mvcctest.New(t, mvcctest.Options{}), new(tenant.Registry)
	require.NoError(t, registry.LoadTenants(f.Store))
	writer := f.Store.BeginWrite()
	for _, prefix := range []string{"large/", "small/"} {
		require.NoError(t, registry.ApplyChange(writer, tenant.Change{Name: prefix[:5], Prefix: new([]byte(prefix)), QuotaBytes: new(int64(quotaBytes))}, 1))
	}
	require.NoError(t, writer.Commit(f.Store.GetAppliedState()))
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "large/%06d", index) }
	puts := make([]mvcctest.Operation, keyCount)
	for index := range puts {
		puts[index] = mvcctest.NewPut(formatKey(index), nil)
	}
	f.Apply(puts...)
	returnAtOnce := func(context.Context) error { return nil }
	limiter := NewLimiter(registry, f.Store, admission.NewScheduler(1), Cluster{WaitLinearizable: returnAtOnce, ResolveProposals: returnAtOnce, IsFollowing: func() bool { return false }})
	defer func() { limiter.meter.pin.Release() }()
	reserveGrowth := func(key string, valueBytes int) error {
		growth, _, err := limiter.ReserveGrowth(t.Context(), 0, &pb.TxnRequest{Success: []*pb.RequestOp{applytest.NewPut(key, strings.Repeat("v", valueBytes))}})
		growth.FinishWrite(false)
		return err
	}
	large := limiter.getAccounts().byName["large"].storage
	require.NoError(t, reserveGrowth("small/a", 1))
	require.False(t, large.getSizes().isMeasured, "the Put has waited for the count of another prefix")

	// These writes lie before, at and after the key with which the count continues.
	nextKey, random := string(large.partialCount.nextKey), rand.New(rand.NewPCG(1, 0))
	f.Put(nextKey, "value")
	for range 20 {
		index := random.IntN(keyCount)
		f.Put(string(formatKey(random.IntN(keyCount))), "value")
		f.Apply(mvcctest.NewDeleteRange(mvcc.NewKeyRange(formatKey(index), formatKey(index+3))))
	}
	revision := f.Put("large/", "first")
	require.ErrorIs(t, reserveGrowth("large/new", 1), tenant.ErrLimitExceeded)
	var expectedBytes int64
	for _, live := range f.Model.GetRange(mvcc.NewKeyRange([]byte("large/"), []byte("large0")), mvcc.AtRevision(revision)) {
		expectedBytes += int64(len(live.Key) + len(live.Value))
	}
	require.Equal(t, expectedBytes, large.getSizes().storedBytes)
}
