package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyUninterruptedRepetitionsShowThatAClientHasNoOtherEndpoint(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name          string
		streamIDStep  uint32
		interval      time.Duration
		expectedCount int
	}{
		{"retries of clientv3", 2, 25 * time.Millisecond, 100 - minRepetitionCount + 1},
		{"concurrent calls", 2, time.Millisecond, 0},
		{"other calls in between", 4, 25 * time.Millisecond, 0},
		{"a call for each renewal stream", 2, 500 * time.Millisecond, 0},
	} {
		var r repetitions
		answeredCount := 0
		for index := range uint32(100) {
			if r.addCall(1+index*c.streamIDStep, time.Duration(index)*c.interval, 0, repetitionRule{memberCount: 3}) {
				answeredCount++
			}
		}
		require.Equal(t, c.expectedCount, answeredCount, c.name)
	}
}

func TestLoginSucceedsWithinHalfOfItsAttemptsInAClusterOfAnySize(t *testing.T) {
	t.Parallel()
	for memberCount := 1; memberCount <= 9; memberCount++ {
		var r repetitions
		isAnswered := false
		for index := range uint32(50 / memberCount) {
			isAnswered = r.addCall(1+2*index, time.Duration(index)*100*time.Millisecond, 0, repetitionRule{memberCount: memberCount})
		}
		require.True(t, isAnswered, "%d members", memberCount)
	}
}

func TestOnlyAsManyConnectionsOfAHostAreDelayedAsWereDrained(t *testing.T) {
	t.Parallel()
	var e expectedReconnections
	now, drained := time.Unix(1, 0), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1}
	sameHost, otherHost := &net.TCPAddr{IP: drained.IP, Port: 2}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 1}
	e.expectConnection(drained, now)
	e.expectConnection(drained, now)
	require.False(t, e.takeConnection(otherHost, now))
	require.Equal(t, []bool{true, true, false}, []bool{e.takeConnection(sameHost, now), e.takeConnection(sameHost, now), e.takeConnection(sameHost, now)})
	e.expectConnection(drained, now)
	require.False(t, e.takeConnection(sameHost, now.Add(2*maxReconnectionTime)))
	require.Empty(t, e.byHost)
}

func TestRepetitionsSpanPausesOnlyWithOneDeadline(t *testing.T) {
	t.Parallel()
	getRemainingTime := func(now time.Duration) time.Duration { return time.Hour - now }
	for name, c := range map[string]struct {
		burstCallCount uint32
		getTimeout     func(now time.Duration) time.Duration
		isOnlyEndpoint bool
	}{
		"stalled attempts":        {5, getRemainingTime, true},
		"logins with one context": {1, getRemainingTime, false},
		"no deadline":             {5, func(time.Duration) time.Duration { return 0 }, false},
		"equal timeouts":          {5, func(time.Duration) time.Duration { return time.Minute }, false},
		"varying timeouts":        {5, func(now time.Duration) time.Duration { return time.Minute - now%(70*time.Millisecond) }, false},
	} {
		var r repetitions
		var now time.Duration
		isAnswered := false
		for index := range uint32(100) {
			if now += 25 * time.Millisecond; index%c.burstCallCount == 0 {
				now += maxRepetitionInterval
			}
			isAnswered = r.addCall(1+2*index, now, c.getTimeout(now), repetitionRule{memberCount: 3}) || isAnswered
		}
		require.Equal(t, c.isOnlyEndpoint, isAnswered, name)
	}
}
