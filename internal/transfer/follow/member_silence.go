package follow

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
)

// maxSilenceDuration is the longest time without a reaction of a running member that a stop tolerates after its last check.
const maxSilenceDuration = 2 * time.Second

// findLastSilence returns the end of the last interval above maxSilenceDuration in which this process was paused or reached no member,
// or the zero time. It returns once no watch is open, or ctx has ended. A failed check is no such sign, because a stopping cluster loses its majority.
func (m *memberMonitor) findLastSilence(ctx context.Context, startTime time.Time) (endTime time.Time) {
	for isRunning := true; isRunning; {
		isRunning = wait.SleepFor(ctx, pollInterval) == nil && m.waitForReaction(ctx)
		reactionTime := time.Now()
		if reactionTime.Sub(startTime) > maxSilenceDuration {
			endTime = reactionTime
		}
		startTime = reactionTime
	}
	return endTime
}

// waitForReaction returns once a member with an open watch has answered or refused a call, or ctx has ended. It reports whether there is such a member.
func (m *memberMonitor) waitForReaction(ctx context.Context) (hasOpenWatch bool) {
	calls, ctx := errgroup.WithContext(ctx)
	m.mutex.Lock()
	for index, state := range m.endpoints {
		if state.isOpen {
			hasOpenWatch = true
			calls.Go(func() error {
				_ = m.source.runAttempt(ctx, m.source.clients[index].ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) error {
					_, err := pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
					return err
				})
				return context.Canceled // It ends the other calls.
			})
		}
	}
	m.mutex.Unlock()
	_ = calls.Wait() // Any result is a reaction.
	return hasOpenWatch
}
