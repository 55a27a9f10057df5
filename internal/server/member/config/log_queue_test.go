package config

import (
	"bufio"
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputBlocksNoCallerAndCountsDroppedLines(t *testing.T) {
	const lineCount, testTimeout = 20_000, 30 * time.Second
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, pipe.Close()) }()
	settings, err := Parse("--log-outputs", path)
	require.NoError(t, err)
	logger, err := settings.NewLogger()
	require.NoError(t, err)

	logged := make(chan struct{})
	go func() {
		defer close(logged)
		for index := range lineCount {
			logger.Info("line", "index", index)
		}
	}()
	select {
	case <-logged:
	case <-time.After(testTimeout):
		require.FailNow(t, "the logger waits for its output")
	}

	for lines, receivedCount := json.NewDecoder(bufio.NewReader(pipe)), 0; ; receivedCount++ {
		var line struct {
			Index        int `json:"index"`
			DroppedCount int `json:"line_count"`
		}
		require.NoError(t, lines.Decode(&line))
		if line.DroppedCount > 0 {
			require.Equal(t, lineCount, receivedCount+line.DroppedCount)
			return
		}
		require.Equal(t, receivedCount, line.Index)
	}
}
