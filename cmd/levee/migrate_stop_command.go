package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

// descendantExitTimeout is how long the processes that a stop command has started may outlast it without counting as pending.
const descendantExitTimeout = time.Second

// stopCommand runs --stop-source-command once. Its processes inherit a pipe, whose end shows that all have exited.
// A process group would show that too, but would keep ssh and sudo from the terminal.
type stopCommand struct {
	script string
	output io.Writer
	// drainStarted is closed by follow.CutoverOptions.ReportDrain. The script's file descriptor 4 then reaches its end.
	drainStarted chan struct{}
	// descendantsExited is set by runScript.
	descendantsExited chan struct{}
}

func (s *stopCommand) runScript(ctx context.Context) error {
	s.descendantsExited = make(chan struct{})
	reader, writer, err := os.Pipe()
	if err != nil {
		close(s.descendantsExited)
		return fmt.Errorf("--stop-source-command: %w", err)
	}
	go func() {
		defer close(s.descendantsExited)
		_, _ = io.Copy(io.Discard, reader) // Only the end of the pipe matters.
		_ = reader.Close()
	}()
	drainReader, drainWriter, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("--stop-source-command: %w", errors.Join(err, writer.Close()))
	}
	go func() {
		select {
		case <-s.drainStarted:
		case <-ctx.Done():
		}
		_ = drainWriter.Close() // Nothing was written.
	}()
	shell := exec.CommandContext(ctx, "sh", "-c", s.script)
	shell.Stdout, shell.Stderr, shell.ExtraFiles = s.output, s.output, []*os.File{writer, drainReader}
	if err := errors.Join(shell.Run(), writer.Close(), drainReader.Close()); err != nil {
		return fmt.Errorf("--stop-source-command: %w", err)
	}
	return nil
}

func (s *stopCommand) hasRunningDescendant() bool {
	select {
	case <-s.descendantsExited:
		return false
	case <-time.After(descendantExitTimeout):
		return true
	}
}
