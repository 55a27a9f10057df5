package lease

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

const postponedTTL = 2 * time.Second

func (m *fakeMember) renewOnStream(t *testing.T, stream *Stream, id mvcc.LeaseID) {
	if !m.hasLease(id) {
		m.grantLease(t, id, int64(postponedTTL.Seconds()))
	}
	renewals, _, err := stream.Renew(t.Context(), []mvcc.LeaseID{id}, false)
	require.NoError(t, err)
	require.Equal(t, []Renewal{{ID: id, TTLSeconds: int64(postponedTTL.Seconds())}}, renewals)
}

func TestDelayedStreamPostponesOnlyItsOwnLeasesUpToTheLimit(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		var sampleCount int
		delayed, closed := m.OpenStream(func() bool { return true }), m.OpenStream(func() bool { return true })
		busy := m.OpenStream(func() bool { sampleCount++; return sampleCount%delayedSampleCount != 0 })
		m.renewOnStream(t, delayed, 1)
		m.renewOnStream(t, delayed, 2)
		m.renewOnStream(t, busy, 2)
		m.renewOnStream(t, closed, 3)
		closed.Close()
		time.Sleep(postponedTTL + 2*expiryCheckInterval)
		require.Equal(t, []mvcc.LeaseID{1}, m.ListIDs())

		// A renewal restores the whole of maxPostponement.
		m.renewOnStream(t, delayed, 1)
		time.Sleep(postponedTTL + maxPostponement - expiryCheckInterval)
		remainingSeconds, _, err := m.GetTimeToLive(t.Context(), 1)
		require.NoError(t, err)
		require.Zero(t, remainingSeconds)
		time.Sleep(3 * expiryCheckInterval)
		require.False(t, m.hasLease(1))
	})
}

func TestPostponedLeaseExpiresAfterTheDelayAndCanBeRevoked(t *testing.T) {
	testWithFakeMember(t, func(t *testing.T, m *fakeMember) {
		var isDrained atomic.Bool
		stream := m.OpenStream(func() bool { return !isDrained.Load() })
		m.renewOnStream(t, stream, 1)
		m.renewOnStream(t, stream, 2)
		time.Sleep(postponedTTL + time.Second)
		_, err := m.Revoke(t.Context(), 2)
		require.NoError(t, err)
		require.Equal(t, []mvcc.LeaseID{1}, m.ListIDs())
		isDrained.Store(true)
		time.Sleep(delayReportLifetime + 2*expiryCheckInterval)
		require.False(t, m.hasLease(1))
	})
}
