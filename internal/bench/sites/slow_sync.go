package sites

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// delaySyncs attaches strace to a member's process, and delays each of its fsyncs until stop is called.
// The tracing also adds tens of microseconds to every other system call of that process.
func delaySyncs(ctx context.Context, processID int, delay time.Duration) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(ctx, "strace", "--follow-forks", "--output", os.DevNull, "--trace=fsync,fdatasync",
		fmt.Sprintf("--inject=fsync,fdatasync:delay_enter=%d", delay.Microseconds()), "--attach", strconv.Itoa(processID))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("a slow fsync needs strace: %w", err)
	}
	stop = func() {
		cancel()
		_, _ = io.Copy(io.Discard, output)
		_ = command.Wait() // It reports the interruption.
	}
	if line, _ := bufio.NewReader(output).ReadString('\n'); !strings.Contains(line, "attached") {
		stop()
		return nil, fmt.Errorf("strace did not attach to process %d: %s", processID, strings.TrimSpace(line))
	}
	return stop, nil
}
