package execute

const (
	MaxSmallValueBytes    = maxSmallValueBytes
	MaxUnappliedCostBytes = maxUnappliedCostBytes
)

func (e *Executor) TryAcquireAllCompareSlots() bool {
	return e.largeCompareSlots.TryAcquire(largeCompareSlotCount)
}

func (e *Executor) HasRangeTxnBacklog() bool {
	e.rangeTxns.mutex.Lock()
	defer e.rangeTxns.mutex.Unlock()
	return e.rangeTxns.overdueCount > 0
}
