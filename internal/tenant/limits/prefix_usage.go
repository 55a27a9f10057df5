package limits

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

// prefixUsage is the size of the current keys and values under one prefix, and of this member's writes to it.
// A write keeps its reservation until a measurement includes it, or until it cannot be applied.
type prefixUsage struct {
	// queue is held by the first of the writes that did not fit. writeFinished has that write as its only receiver.
	queue         *semaphore.Weighted
	writeFinished wait.Signal
	// partialCount is the unfinished count at storageMeter.revision, or nil.
	partialCount *prefixCount

	// mutex protects the fields below.
	mutex sync.Mutex
	prefixSizes
	// unresolvedBytes is the part of reservedBytes whose calls have ended, and whose commands may still be applied.
	unresolvedBytes int64
	// waiterCount is the number of writes that hold or wait for queue.
	waiterCount int
}

type prefixSizes struct {
	// storedBytes is the size at revision, if isMeasured.
	isMeasured  bool
	storedBytes int64
	revision    mvcc.Revision
	// growthCount is that of revision, or an earlier one.
	growthCount tenant.GrowthCount
	// isGrowthCounted means that apply adds each Put after revision to the count. It does not before version.Format5, or on a standby.
	isGrowthCounted bool
	// reservedBytes bounds what this member's writes add after that revision. finishedBytes is the part that is applied, or never will be.
	reservedBytes, finishedBytes int64
}

func newPrefixUsage() *prefixUsage {
	return &prefixUsage{queue: semaphore.NewWeighted(1), writeFinished: wait.NewSignal()}
}

func (u *prefixUsage) getSizes() prefixSizes {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.prefixSizes
}

func (u *prefixUsage) tryReserve(sizeBytes, quotaBytes int64, isFirstWaiter bool) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isAvailable := (u.waiterCount == 0 || isFirstWaiter) && u.isMeasured && u.storedBytes+u.reservedBytes+sizeBytes <= quotaBytes
	if isAvailable {
		u.reservedBytes += sizeBytes
	}
	return isAvailable
}

func (u *prefixUsage) reserveBytes(sizeBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.reservedBytes += sizeBytes
}

func (u *prefixUsage) finishWrite(sizeBytes int64, isOutcomeUnknown bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isOutcomeUnknown {
		u.unresolvedBytes += sizeBytes
	} else {
		u.finishedBytes += sizeBytes
	}
	if u.waiterCount > 0 {
		u.writeFinished.Notify()
	}
}

func (u *prefixUsage) addWaiters(count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.waiterCount += count
}

// enterQueue returns once the caller is the first waiter. Unless it fails, leaveQueue must follow.
func (u *prefixUsage) enterQueue(ctx context.Context) error {
	u.addWaiters(1)
	err := u.queue.Acquire(ctx, 1)
	if err != nil {
		u.addWaiters(-1)
	}
	return err
}

func (u *prefixUsage) leaveQueue() {
	u.addWaiters(-1)
	u.queue.Release(1)
}

// waitForWrites returns nil once all of reservedBytes is finished. The caller must be the first waiter.
func (u *prefixUsage) waitForWrites(ctx context.Context, resolveProposals func(context.Context) error) error {
	for {
		u.mutex.Lock()
		isRunning, unresolvedBytes := u.reservedBytes > u.finishedBytes+u.unresolvedBytes, u.unresolvedBytes
		u.mutex.Unlock()
		if !isRunning {
			return u.resolveWrites(ctx, unresolvedBytes, resolveProposals)
		}
		select {
		case <-u.writeFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (u *prefixUsage) resolveWrites(ctx context.Context, sizeBytes int64, resolveProposals func(context.Context) error) error {
	if sizeBytes == 0 {
		return nil
	}
	if err := resolveProposals(ctx); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.unresolvedBytes, u.finishedBytes = u.unresolvedBytes-sizeBytes, u.finishedBytes+sizeBytes
	return nil
}
