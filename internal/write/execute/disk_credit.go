package execute

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	creditRetryInterval = 20 * time.Millisecond
	// creditWaitTimeout is how long a command waits for the members to renew their disk credit.
	creditWaitTimeout = 5 * time.Second
)

// chargeAndPropose calls propose until the leader has accepted its charge, or has refused it for good.
// measureDeletion runs only if a majority lacks the space to delete all keys. It may be nil unless charge has a capacity.UnmeasuredDeletion.
func (e *Executor) chargeAndPropose(ctx context.Context, charge capacity.Amounts, measureDeletion func() (mvcc.DeletionSizes, error), propose func(capacity.Amounts) error) error {
	for waitedTime := time.Duration(0); waitedTime < creditWaitTimeout; waitedTime += creditRetryInterval {
		err := propose(charge)
		refusal, isRefusal := errors.AsType[*capacity.Refusal](err)
		switch {
		case !isRefusal:
			return err
		case refusal.Class == capacity.UnmeasuredDeletion:
			var sizes mvcc.DeletionSizes
			sizes, err = measureDeletion()
			charge = capacity.Amounts{capacity.Put: charge[capacity.Put], capacity.UnleasedDeletion: sizes.UnleasedBytes, capacity.LeasedDeletion: sizes.LeasedBytes}
		case refusal.IsTemporary():
			err = wait.SleepFor(ctx, creditRetryInterval)
		case refusal.Class == capacity.Put:
			e.RaiseSpaceAlarm(ctx, refusal.FullVoter)
			return rpctypes.ErrGRPCNoSpace
		default:
			return fmt.Errorf("%w: %w", mvcc.ErrDeletionTooLarge, refusal)
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: waited %s for disk credit", budget.ErrExhausted, creditWaitTimeout)
}
