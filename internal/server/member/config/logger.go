package config

import (
	"fmt"
	"io"
	"log/slog"
	"os"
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
	options := &slog.HandlerOptions{Level: slog.Level(c.LogLevel)}
	if c.LogFormat == "console" {
		return slog.New(slog.NewTextHandler(io.MultiWriter(writers...), options)), nil
	}
	return slog.New(slog.NewJSONHandler(io.MultiWriter(writers...), options)), nil
}
