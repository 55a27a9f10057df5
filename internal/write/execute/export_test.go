package execute

import (
	"context"

	"levee.example/levee/internal/resource/fairqueue"
)

const (
	MaxSmallValueBytes    = maxSmallValueBytes
	MaxUnappliedCostBytes = maxUnappliedCostBytes
)

func (e *Executor) TryAcquireAllCompareSlots() bool {
	heldCount, _ := e.largeCompareSlots[fairqueue.Normal].GetUsage()
	return heldCount == 0 && e.largeCompareSlots[fairqueue.Normal].Acquire(context.Background(), fairqueue.Request{Cost: largeCompareSlotCount}) == nil
}

func (e *Executor) HasRangeTxnBacklog() bool {
	e.rangeTxns.mutex.Lock()
	defer e.rangeTxns.mutex.Unlock()
	return e.rangeTxns.overdueCount > 0
}
