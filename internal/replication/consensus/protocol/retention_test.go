package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetentionAllowance(t *testing.T) {
	const gib = 1 << 30
	for name, test := range map[string]struct {
		limitBytes, snapshotBytes, freeBytes, retainedBytes int64
		followsSnapshot                                     bool
		expectedBytes                                       int64
	}{
		"four snapshots":                    {32 * gib, 3 * gib, 100 * gib, 0, false, 12 * gib},
		"floor for a small store":           {32 * gib, 1 << 20, 100 * gib, 0, false, gib},
		"operator's limit":                  {gib / 4, 3 * gib, 100 * gib, 0, false, gib / 4},
		"snapshot receiver passes it":       {gib / 4, 3 * gib, 100 * gib, 0, true, 12 * gib},
		"half of the free and retained log": {32 * gib, 3 * gib, 3 * gib, 5 * gib, true, 4 * gib},
	} {
		usage := DiskUsage{SnapshotSizeBytes: test.snapshotBytes, FreeBytes: test.freeBytes}
		actualBytes, _ := NewRetentionPolicy(test.limitBytes).getAllowance(usage, test.retainedBytes, test.followsSnapshot)
		require.Equal(t, test.expectedBytes, actualBytes, name)
	}
}
