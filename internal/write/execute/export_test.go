package execute

import (
	"context"

	"levee.example/levee/internal/resource/fairqueue"
)

const (
	MaxSmallValueBytes = maxSmallValueBytes
	InitialWindow      = initialWindow
	OperationCostBytes = operationCostBytes
)

func (e *Executor) TryAcquireAllCompareSlots() bool {
	heldCount, _ := e.largeCompareSlots[fairqueue.Normal].GetUsage()
	return heldCount == 0 && e.largeCompareSlots[fairqueue.Normal].Acquire(context.Background(), fairqueue.Request{Cost: largeCompareSlotCount}) == nil
}
