package budget

// minSharedDivisor is the inverse of the smallest fraction of a budget that a plan shares.
const minSharedDivisor = 10

// getPlannedSharedBytes returns what the constant sizes and the floors leave of budgetBytes. It may be negative.
func (p *Plan) getPlannedSharedBytes(budgetBytes int64) int64 {
	return int64(float64(budgetBytes)*(processPercent-garbagePercent)/100) - p.unshrinkableBytes
}

// resizeLedger gives the pools and the caches their part of usableBytes. The constant sizes and the floors stay.
// They are rarely in full use, so some memory is always shared, and the monitor withholds it if they are.
func (p *Plan) resizeLedger(usableBytes int64) {
	sharedBytes := max(p.getPlannedSharedBytes(usableBytes), usableBytes/minSharedDivisor)
	p.setSharedBytes(sharedBytes, usableBytes*garbagePercent/100/overdraftDivisor, float64(usableBytes)/float64(p.TotalBytes))
}

// findReplacementBytes returns the budget of a smaller plan if p cannot shrink far enough, and otherwise zero. A budget is a promise, so
// all of p must fit in it. Other processes may end soon, so only the constant sizes and the floors must fit in the availableBytes that they leave.
func (p *Plan) findReplacementBytes(budgetBytes, availableBytes, minimumBytes int64) int64 {
	switch {
	case budgetBytes < p.TotalBytes && p.getPlannedSharedBytes(budgetBytes) < budgetBytes/minSharedDivisor:
		return budgetBytes
	case availableBytes < p.unshrinkableBytes && minimumBytes < p.TotalBytes:
		return max(availableBytes, minimumBytes)
	}
	return 0
}

// GetReplacementBudgets receives a budget while Enforce finds less memory than the plan can shrink to. The owner must replace the plan.
func (p *Plan) GetReplacementBudgets() <-chan int64 { return p.replacementBudgets }
