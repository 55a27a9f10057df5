package limits

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/apply/applytest"
)

// The Puts of the fixture add to no growth count, like those before format 5 and those that a standby copies.
func TestMeasurementBeforeUncountedWritesAdmitsNoPut(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isStandby, isUpgraded bool }{
		"earlier format": {}, "after the upgrade": {isUpgraded: true}, "after the promotion": {isStandby: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const quotaBytes = 100
			f, registry, isFollowing := mvcctest.New(t, mvcctest.Options{}), new(tenant.Registry), testCase.isStandby
			require.NoError(t, registry.LoadTenants(f.Store))
			writer := f.Store.BeginWrite()
			require.NoError(t, registry.ApplyChange(writer, tenant.Change{Name: "ci", Prefix: new([]byte("ci/")), QuotaBytes: new(int64(quotaBytes))}, 1))
			require.NoError(t, writer.Commit(f.Store.GetAppliedState()))
			if testCase.isStandby {
				f.UpgradeFormat()
			}
			returnAtOnce := func(context.Context) error { return nil }
			limiter := NewLimiter(registry, f.Store, admission.NewScheduler(1),
				Cluster{WaitLinearizable: returnAtOnce, ResolveProposals: returnAtOnce, IsFollowing: func() bool { return isFollowing }})
			defer func() { limiter.meter.pin.Release() }()
			require.NoError(t, limiter.UpdateStoredSizes(t.Context()))

			f.Put("ci/a", strings.Repeat("v", quotaBytes-len("ci/a")))
			if isFollowing = false; testCase.isUpgraded {
				f.UpgradeFormat()
			}
			accounts := limiter.getAccounts()
			require.Empty(t, limiter.newQuotaCheck(accounts, Growth{accounts.byName["ci"]: 1}).Allowances)
			_, _, err := limiter.ReserveGrowth(t.Context(), 0, &pb.TxnRequest{Success: []*pb.RequestOp{applytest.NewPut("ci/b", "")}})
			require.ErrorIs(t, err, tenant.ErrLimitExceeded)
		})
	}
}
