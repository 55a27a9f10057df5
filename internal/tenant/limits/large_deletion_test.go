package limits

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tenant"
)

func TestMeterDoesNotReadAllEventsOfALargeDeletion(t *testing.T) {
	t.Parallel()
	const keyCount = 4 * stepItemCount
	for deleted, prefixes := range map[[2]string][]string{{"m/", "m0"}: {"a/", "z/"}, {"a/3", "m/9"}: {"a/", "m/", "z/"}, {"m/1", "z/3"}: {"m/", "z/"}} {
		t.Run(fmt.Sprint(deleted, prefixes), func(t *testing.T) {
			t.Parallel()
			f, tenants := mvcctest.New(t, mvcctest.Options{}), tenant.Set{}
			f.UpgradeFormat()
			var puts []mvcctest.Operation
			for prefix, count := range map[string]int{"a/": 10, "m/": keyCount, "z/": 10} {
				for index := range count {
					puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "%s%d", prefix, index), nil))
				}
			}
			f.Apply(puts...)
			for _, prefix := range prefixes {
				tenants[prefix] = &tenant.Tenant{Settings: tenant.Settings{Name: prefix, Prefix: []byte(prefix)}}
			}
			meter, accounts := newStorageMeter(f.Store, admission.NewScheduler(1), func() bool { return false }), newAccountSet(&tenants, &accountSet{})
			defer func() { meter.pin.Release() }()
			_, err := meter.updateSizes(t.Context(), func() *accountSet { return accounts }, func(*prefixUsage) bool { return true }, latestRevision)
			require.NoError(t, err)
			f.Put("z/0", "before")
			f.Apply(mvcctest.NewDeleteRange(mvcc.NewKeyRange([]byte(deleted[0]), []byte(deleted[1]))))
			f.Put("m/0", "after")
			revision, eventCount := f.Put("a/0", "after"), 0

			skipper := &deletionSkipper{meter: meter, accounts: accounts, revision: revision, storedBytes: map[*account]int64{}}
			require.NoError(t, meter.visitSizeChanges(t.Context(), revision, skipper, func([]byte, int64) { eventCount++ }))
			require.Less(t, eventCount, 3*stepItemCount)

			require.NoError(t, meter.advanceRevision(t.Context(), accounts))
			for _, owner := range accounts.byPrefix {
				var expectedBytes int64
				for _, live := range f.Model.GetRange(mvcc.NewKeyRange(owner.Prefix, []byte{owner.Prefix[0], '0'}), mvcc.AtRevision(revision)) {
					expectedBytes += int64(len(live.Key) + len(live.Value))
				}
				require.Equal(t, expectedBytes, owner.storage.getSizes().storedBytes, "prefix %q", owner.Prefix)
			}
		})
	}
}
