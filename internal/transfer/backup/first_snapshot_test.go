package backup_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAgeIsFiniteFromTheFirstSnapshotOn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	leaseID := f.grantLeaseWithKeys()
	proxy := f.startProxy()
	defer proxy.blockMethod(pb.Lease_LeaseLeases_FullMethodName)()
	f.options.Interval = time.Hour
	startTime := time.Now()
	f.startRecordingWithoutWaiting()
	headTime := time.Now()
	f.waitUntil(func() bool { return !math.IsInf(f.getMetric("levee_backup_age_seconds"), 1) })

	ageSeconds := f.getMetric("levee_backup_age_seconds")
	require.Less(t, ageSeconds, time.Since(startTime).Seconds())
	f.requireAgeIncludes(headTime)
	f.requireRestoredLeases(0, leaseID)
}
