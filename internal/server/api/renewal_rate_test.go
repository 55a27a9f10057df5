package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestSuccessiveAndRepeatedLeasesAreNoHighRenewalRate(t *testing.T) {
	var detector renewalRateDetector
	now := time.Now()
	for id := range mvcc.LeaseID(100) {
		now = now.Add(time.Second)
		for range highRateLeaseCount {
			require.False(t, detector.addRenewals([]mvcc.LeaseID{id}, now))
		}
	}
}
