package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"levee.example/levee/internal/resource/fairqueue"
)

// errBuildPreempted means that a reader of a higher priority has taken the slot. The caller walks the index instead.
var errBuildPreempted = errors.New("a read of a higher priority has preempted the build of a table")

// buildSlots limits the tables that are being built. A build runs at the priority of its reader, and can take as
// long as a storm lasts. So a reader waits only for builds of at least its own priority, and preempts any other.
type buildSlots struct {
	semaphore *fairqueue.Semaphore
	slotCount int

	// mutex protects the fields below.
	mutex        sync.Mutex
	waiterCounts map[fairqueue.Priority]int
	builds       []*runningBuild
}

type runningBuild struct {
	priority fairqueue.Priority
	cancel   context.CancelCauseFunc
}

func newBuildSlots(slotCount int) *buildSlots {
	return &buildSlots{semaphore: fairqueue.NewSemaphore(int64(slotCount)), slotCount: slotCount, waiterCounts: map[fairqueue.Priority]int{}}
}

// runBuild calls build with a slot, and with an r.ctx that a preemption cancels. It then returns errBuildPreempted.
func (s *buildSlots) runBuild(r *reader, build func() error) error {
	readerContext := r.ctx
	ctx, cancel := context.WithCancelCause(readerContext)
	defer cancel(nil)
	running := &runningBuild{priority: fairqueue.GetTenant(ctx).Priority, cancel: cancel}
	s.updateState(func() { s.waiterCounts[running.priority]++ })
	err := s.semaphore.Acquire(ctx, fairqueue.Request{Client: r.client, Cost: 1})
	s.updateState(func() {
		if s.waiterCounts[running.priority]--; err == nil {
			s.builds = append(s.builds, running)
		}
	})
	if err != nil {
		return err
	}
	r.ctx = ctx
	err = build()
	r.ctx = readerContext
	s.updateState(func() {
		s.builds = slices.DeleteFunc(s.builds, func(other *runningBuild) bool { return other == running })
	})
	s.semaphore.Release(1)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errBuildPreempted) {
		return errBuildPreempted
	}
	return err
}

// updateState calls update under the mutex. If all slots are then held, it cancels the lowest build that delays a higher waiter.
func (s *buildSlots) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update(); len(s.builds) < s.slotCount {
		return
	}
	lowest := slices.MinFunc(s.builds, func(a, b *runningBuild) int { return cmp.Compare(a.priority, b.priority) })
	for priority := lowest.priority + 1; priority <= fairqueue.High; priority++ {
		if s.waiterCounts[priority] > 0 {
			lowest.cancel(errBuildPreempted)
		}
	}
}
