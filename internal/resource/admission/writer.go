package admission

import (
	"context"
	"io"
)

type scheduledWriter struct {
	waitToSend func(sizeBytes int) error
	writer     io.Writer
}

// NewWriter returns a writer to the network that calls WaitToSend before each write.
func (s *Scheduler) NewWriter(ctx context.Context, class Class, writer io.Writer) io.Writer {
	return scheduledWriter{func(sizeBytes int) error { return s.WaitToSend(ctx, class, NoClient, sizeBytes) }, writer}
}

func (w scheduledWriter) Write(data []byte) (int, error) {
	if err := w.waitToSend(len(data)); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}
