package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfAPausedCopierDelaysNoWrite(t *testing.T) {
	var e engine
	e.copied.Store(&copyProgress{})
	e.published.Store(&publishedState{indexState: indexState{loggedBytes: 2 * minPressureBacklogBytes}})
	e.statistics.Store(&engineStatistics{})
	require.Positive(t, e.getValuePressure())
	e.statistics.Store(&engineStatistics{isCopierPaused: true})
	require.Zero(t, e.getValuePressure())
}
