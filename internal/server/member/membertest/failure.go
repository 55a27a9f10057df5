package membertest

import "time"

// WaitForFailure waits until the member fails, stops it, and returns the cause. It returns nil after a timeout.
func (m *Member) WaitForFailure() error {
	running := m.running
	select {
	case <-running.Failed():
	case <-time.After(readyTimeout):
	}
	m.running = nil
	return running.Stop()
}
