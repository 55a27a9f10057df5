package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/transfer/snapshot/archive"
)

// progressChecksPerTimeout limits the delay of ErrBackupStalled to this fraction of its timeout.
const progressChecksPerTimeout = 16

// ErrBackupStalled is an error of CreateBackupWithTimeout.
var ErrBackupStalled = errors.New("no backup of this member has made progress")

func (m *Manager) newBackupStepRunner(ctx context.Context) archive.StepRunner {
	runStep := m.newStepRunner(ctx, admission.List)
	return func(step func() error) error {
		defer m.backupStepCount.Add(1)
		return runStep(step)
	}
}

// CreateBackupWithTimeout is CreateBackup that returns although a hung disk blocks this backup, or those that it waits for:
// when ctx ends, or when no backup has made progress for timeout. The blocked goroutine keeps its slot, and closes its result.
func (m *Manager) CreateBackupWithTimeout(ctx context.Context, timeout time.Duration) (*Backup, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var backup *Backup
	result := make(chan error)
	go func() {
		var err error
		backup, err = m.CreateBackup(ctx)
		select {
		case result <- err:
		case <-ctx.Done():
			if err == nil {
				_ = backup.Close() // The call has failed already.
			}
		}
	}()
	ticker := time.NewTicker(timeout / progressChecksPerTimeout)
	defer ticker.Stop()
	// A ticker drops the ticks of a paused process, so a pause does not count.
	for lastStepCount, idleTickCount := m.backupStepCount.Load(), 0; idleTickCount < progressChecksPerTimeout; {
		select {
		case err := <-result:
			return backup, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
		idleTickCount++
		if stepCount := m.backupStepCount.Load(); stepCount != lastStepCount {
			lastStepCount, idleTickCount = stepCount, 0
		}
	}
	return nil, fmt.Errorf("%w for %s; check its disk", ErrBackupStalled, timeout)
}
