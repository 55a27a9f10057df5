package http2

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySpareMemoryRaisesABatchLimitAboveTheMaximum(t *testing.T) {
	for _, test := range []struct {
		hasSpareMemory                        bool
		currentKiB, requestedKiB, expectedKiB int
	}{
		{false, 16, 8, 16}, {false, 16, 32, 32}, {false, 32, 64, 32}, {false, 128, 256, 128}, {false, 256, 128, 128},
		{true, 32, 64, 64}, {true, 128, 256, 256}, {true, 256, 512, 256},
	} {
		options := Options{MaxBatchBytes: 32 << 10, HasSpareMemory: func() bool { return test.hasSpareMemory }}
		require.Equal(t, test.expectedKiB<<10, options.clampBatchLimit(test.currentKiB<<10, test.requestedKiB<<10), "%+v", test)
	}
}

func TestWaitForASocketWriterIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var socket Socket
		socket.ScheduleBulkWrites(func(write func()) {
			time.Sleep(slowWriteDuration)
			write()
		})
		writeCount := 0
		for range 2 {
			(*socket.runBulkWrite)(func() { writeCount++ })
		}
		require.Equal(t, 2, writeCount)
		require.Equal(t, 2*slowWriteDuration, socket.takeScheduledDuration())
		require.Zero(t, socket.takeScheduledDuration())
	})
}
