package config

import (
	"io"
	"sync"
	"time"
)

const (
	// maxLogWait is how long a line waits for an idle output. A working output thus has every line before the process can exit.
	maxLogWait = 250 * time.Millisecond
	// logFlushTimeout is how long a blocked output delays the exit.
	logFlushTimeout = 5 * time.Second
	// maxQueuedLogBytes limits the lines that wait for a blocked output.
	maxQueuedLogBytes = 256 << 10
)

// logQueue keeps a blocked output, such as a file on a hung disk, from blocking the goroutines that log.
type logQueue struct {
	output io.Writer
	// reportDropped runs when the output has caught up after lines were dropped.
	reportDropped func(lineCount int)

	// mutex protects the fields below.
	mutex        sync.Mutex
	queued       []byte
	isWriting    bool
	droppedCount int
	// writerDone is closed when the latest call of writeQueuedLines has returned. It is nil before the first line.
	writerDone chan struct{}
}

// Write takes one line. It ignores the output's errors, as slog.Logger does.
func (q *logQueue) Write(line []byte) (int, error) {
	if wasIdle := q.addLine(line); wasIdle {
		q.waitUntilIdle(maxLogWait)
	}
	return len(line), nil
}

func (q *logQueue) addLine(line []byte) (wasIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued) < maxQueuedLogBytes {
		q.queued = append(q.queued, line...)
	} else {
		q.droppedCount++
	}
	if wasIdle, q.isWriting = !q.isWriting, true; wasIdle {
		done := make(chan struct{})
		q.writerDone = done
		go func() {
			defer close(done)
			q.writeQueuedLines()
		}()
	}
	return wasIdle
}

func (q *logQueue) waitUntilIdle(timeout time.Duration) {
	q.mutex.Lock()
	done := q.writerDone
	q.mutex.Unlock()
	if done == nil {
		return
	}
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

func (q *logQueue) writeQueuedLines() {
	q.mutex.Lock()
	for len(q.queued) > 0 {
		lines := q.queued
		q.queued = nil
		q.mutex.Unlock()
		_, _ = q.output.Write(lines)
		q.mutex.Lock()
	}
	droppedCount := q.droppedCount
	q.isWriting, q.droppedCount = false, 0
	q.mutex.Unlock()
	if droppedCount > 0 {
		q.reportDropped(droppedCount)
	}
}
