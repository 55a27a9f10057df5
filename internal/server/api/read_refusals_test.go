package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRefusalsThatAreRepeatedInVainAreDelayed(t *testing.T) {
	var pacer refusalPacer
	now := time.Now()
	require.False(t, pacer.recordRefusal(time.Second, now))
	require.False(t, pacer.recordRefusal(975*time.Millisecond, now), "the client has not tried every member yet")
	require.True(t, pacer.recordRefusal(700*time.Millisecond, now))
	require.True(t, pacer.recordRefusal(time.Second, now.Add(pacingDuration/2)))
	require.False(t, pacer.recordRefusal(100*time.Millisecond, now.Add(2*pacingDuration)), "a later overload has its own timeouts")
}
