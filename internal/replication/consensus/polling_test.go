package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireNever is require.Never without goroutines, whose last call of condition can outlast it and race with killMembers.
func requireNever(t testing.TB, condition func() bool, duration, interval time.Duration, message ...any) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(interval) {
		require.False(t, condition(), message...)
	}
}
