package follow

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
)

// silenceTimeout is the duration of a call after which its member is probed, and that of the probe after which the other members are.
const silenceTimeout = 250 * time.Millisecond

// streamSilenceTimeout is how long a watch waits for a member that the calls of its connection have left.
const streamSilenceTimeout = 2 * time.Second

// cancelIfAbandoned calls cancel once member is not the one in use, and activityCount has not changed for streamSilenceTimeout.
// An odd count means that the caller is busy instead of waiting for member. It returns at the end of ctx.
func (c *connection) cancelIfAbandoned(ctx context.Context, member *grpc.ClientConn, activityCount *atomic.Uint64, cancel context.CancelFunc) {
	for previousCount := activityCount.Load(); wait.SleepFor(ctx, streamSilenceTimeout) == nil; {
		count := activityCount.Load()
		if count == previousCount && count%2 == 0 && c.getClient(c.memberIndex.Load()).ActiveConnection() != member {
			cancel()
		}
		previousCount = count
	}
}

// runAttemptUnlessSilent is runAttempt on the member at index. If that member does not answer a probe and another does,
// it makes the other the member in use, and cancels the attempt.
func (c *connection) runAttemptUnlessSilent(ctx context.Context, index uint64, needsToken bool, attempt attemptFunc) error {
	var prober sync.WaitGroup
	defer prober.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prober.Go(func() {
		for wait.SleepFor(ctx, silenceTimeout) == nil {
			if responsiveIndex := c.findResponsiveMember(ctx, index); responsiveIndex != index {
				c.memberIndex.CompareAndSwap(index, responsiveIndex)
				cancel()
			}
		}
	})
	return c.runAttempt(ctx, c.getClient(index).ActiveConnection(), needsToken, attempt)
}

// findResponsiveMember returns the index of the first member that answers a linearizable read, or preferredIndex once ctx has ended.
// The other members get their read silenceTimeout later.
func (c *connection) findResponsiveMember(ctx context.Context, preferredIndex uint64) uint64 {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responsiveIndexes := make(chan uint64, len(c.clients))
	for index := preferredIndex; index < preferredIndex+uint64(len(c.clients)); index++ {
		probes.Go(func() {
			delay := silenceTimeout
			if index == preferredIndex {
				delay = 0
			}
			for ; wait.SleepFor(ctx, delay) == nil; delay = silenceTimeout {
				if c.isMemberResponsive(ctx, index) {
					responsiveIndexes <- index
					return
				}
			}
		})
	}
	select {
	case index := <-responsiveIndexes:
		return index
	case <-ctx.Done():
		return preferredIndex
	}
}

// isMemberResponsive counts the refusal of a token as an answer.
func (c *connection) isMemberResponsive(ctx context.Context, index uint64) bool {
	err := c.runAttempt(ctx, c.getClient(index).ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) error {
		_, err := readHeader(ctx, member, 0)
		return err
	})
	_, isOtherCluster := errors.AsType[*otherClusterError](err)
	return err == nil || !isOtherCluster && !isTransientError(err)
}
