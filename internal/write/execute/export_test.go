package execute

const (
	MaxSmallValueBytes    = maxSmallValueBytes
	MaxUnappliedCostBytes = maxUnappliedCostBytes
)

func (e *Executor) TryAcquireAllCompareSlots() bool {
	return e.largeCompareSlots.TryAcquire(largeCompareSlotCount)
}
