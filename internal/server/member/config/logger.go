package config

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"
)

// NewLogger returns the logger that the --log-* flags describe. Its files stay
// open for the life of the process.
func (c *Config) NewLogger() (*slog.Logger, error) {
	var writers []io.Writer
	for _, output := range c.LogOutputs {
		switch output {
		case "default", "stderr", "systemd/journal":
			writers = append(writers, os.Stderr)
		case "stdout":
			writers = append(writers, os.Stdout)
		default:
			file, err := os.OpenFile(output, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			if err != nil {
				return nil, fmt.Errorf("--log-outputs: %w", err)
			}
			writers = append(writers, file)
		}
	}
	var logger *slog.Logger
	for index, writer := range writers {
		queue := &logQueue{output: writer, reportDropped: func(lineCount int) {
			logger.Error("dropped log lines while their output was blocked", "output", c.LogOutputs[index], "line_count", lineCount)
		}}
		writers[index], c.logQueues = queue, append(c.logQueues, queue)
	}
	options := &slog.HandlerOptions{Level: slog.Level(c.LogLevel)}
	if c.LogFormat == "console" {
		logger = slog.New(slog.NewTextHandler(io.MultiWriter(writers...), options))
	} else {
		logger = slog.New(slog.NewJSONHandler(io.MultiWriter(writers...), options))
	}
	return logger, nil
}

// FlushLogs waits for up to logFlushTimeout until the outputs have all queued lines. Call it before the process exits.
func (c *Config) FlushLogs() {
	deadline := time.Now().Add(logFlushTimeout)
	for _, queue := range c.logQueues {
		queue.waitUntilIdle(time.Until(deadline))
	}
}
