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
		{false, 16, 8, 16}, {false, 64, 128, 128}, {false, 128, 256, 128}, {false, 256, 512, 256}, {false, 512, 256, 256},
		{true, 128, 256, 256}, {true, 512, 1024, 512},
	} {
		options := Options{MaxBatchBytes: 128 << 10, HasSpareMemory: func() bool { return test.hasSpareMemory }}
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
