package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait/waittest"
)

func requireNever(t testing.TB, condition func() bool, duration, interval time.Duration, message ...any) {
	t.Helper()
	require.False(t, waittest.PollCondition(condition, duration, interval), message...)
}
