package budget

import (
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"

	"levee.example/levee/internal/base/cgroupstat"
)

// Target decides the budget that a process should have now, from its settings, an operator's
// request and its cgroup's limits. It outlives the plans of the process.
type Target struct {
	// isExplicit means that the budget was set at the start, so that it does not rise with the cgroup's limit.
	isExplicit   bool
	minimumBytes int64

	// mutex protects the fields below.
	mutex sync.Mutex
	// selectedBytes is the explicit budget, the last request, the last limit, or DefaultBytes.
	selectedBytes int64
	// limitBytes is the lowest limit at the last resolveBudget. requestLimitBytes is that at the
	// request which set selectedBytes, or zero. The monitor may learn of it after the request.
	limitBytes, requestLimitBytes int64
}

// NewTarget returns a target of explicitBytes. If that is zero, the target follows the lower of the
// cgroup's hard and throttling limit, and is DefaultBytes until there is one.
func NewTarget(explicitBytes, minimumBytes int64) *Target {
	target := &Target{isExplicit: explicitBytes != 0, minimumBytes: minimumBytes, selectedBytes: explicitBytes, limitBytes: cgroupstat.NoLimit}
	if !target.isExplicit {
		target.selectedBytes = DefaultBytes
	}
	return target
}

// RequestBudget replaces the budget until the process exits. Without an explicit budget, so does the next change of the limit.
func (t *Target) RequestBudget(budgetBytes int64) error {
	return t.requestBudgetUnder(budgetBytes, readOwnLimits())
}

func (t *Target) requestBudgetUnder(budgetBytes int64, limits cgroupstat.Limits) error {
	if budgetBytes < t.minimumBytes {
		return fmt.Errorf("memory budget %s is too small: the minimum of this member is %s (%d bytes)",
			humanize.IBytes(uint64(max(budgetBytes, 0))), humanize.IBytes(uint64(t.minimumBytes)), t.minimumBytes)
	}
	if err := checkLimits(budgetBytes, limits, "raise the limit first"); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.selectedBytes, t.requestLimitBytes = budgetBytes, limits.GetLowestBytes()
	return nil
}

// resolveBudget returns the budget under limits. isUnconfirmed means that neither a setting nor a visible limit has determined it.
func (t *Target) resolveBudget(limits cgroupstat.Limits) (budgetBytes int64, isUnconfirmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limitBytes := limits.GetLowestBytes()
	// The removal of a limit leaves the budget as it is.
	if !t.isExplicit && limitBytes != t.limitBytes && limitBytes != t.requestLimitBytes && limitBytes != cgroupstat.NoLimit {
		t.selectedBytes, t.requestLimitBytes = limitBytes, 0
	}
	t.limitBytes = limitBytes
	return t.selectedBytes - getDeficitBytes(t.selectedBytes, limits), !t.isExplicit && limitBytes == cgroupstat.NoLimit
}
