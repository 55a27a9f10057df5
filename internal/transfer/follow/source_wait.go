package follow

import (
	"context"
	"errors"
	"sync"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/write/changes"
)

// identifySourceUnlessPromoted sets m.source. The source may be stopped by a cutover that still runs, so the wait for it ends once
// the target is promoted. With an error, latest is the target's last known status; otherwise it is previous.
func (m *migration) identifySourceUnlessPromoted(ctx context.Context, sourceConnection *connection, previous changes.Status) (latest changes.Status, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	latest = previous
	poller.Go(func() {
		defer cancel()
		for latest.Phase != changes.Promoted && wait.SleepFor(ctx, lagCheckInterval) == nil {
			if status, err := m.target.readStatus(ctx); err == nil {
				latest = status
			}
		}
	})
	m.source, err = identifySource(ctx, sourceConnection)
	cancel()
	if poller.Wait(); err == nil {
		return previous, nil
	}
	return latest, err
}

// connectToSourceAfterStop repeats a connectToSource that has timed out and has begun or ended in the phase changes.Stopping.
// A cutover can stay in that phase for longer than connectTimeout after it has stopped the source.
func (m *migration) connectToSourceAfterStop(ctx context.Context, sourceConnection *connection, previous changes.Status) (changes.Status, error) {
	for {
		latest, err := m.connectToSource(ctx, sourceConnection, previous)
		if !errors.Is(err, errConnectTimeout) || previous.Phase != changes.Stopping && latest.Phase != changes.Stopping {
			return latest, err
		}
		m.reporter.reportStepf("waiting, because %v", err)
		previous = latest
	}
}
