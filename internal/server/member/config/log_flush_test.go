package config

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExitWaitsForASlowLogOutputButNotForABlockedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer}
		settings := &Config{logQueues: []*logQueue{queue}}
		for _, line := range []string{"first\n", "last\n"} {
			_, err := io.WriteString(queue, line)
			require.NoError(t, err)
		}
		startTime := time.Now()
		settings.FlushLogs()
		require.Equal(t, logFlushTimeout, time.Since(startTime))

		go func() {
			settings.FlushLogs()
			_ = writer.Close()
		}()
		time.Sleep(logFlushTimeout / 2)
		lines, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "first\nlast\n", string(lines))
	})
}
