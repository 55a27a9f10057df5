package execute

const MaxSmallValueBytes = maxSmallValueBytes

func (e *Executor) TryAcquireAllCompareSlots() bool {
	return e.largeCompareSlots.TryAcquire(largeCompareSlotCount)
}
