package execute

import (
	"cmp"
	"fmt"

	"levee.example/levee/internal/resource/budget"
)

func (e *Executor) checkKeySize(keyBytes int) error {
	if keyBytes > e.maxKeyBytes {
		return fmt.Errorf("%w: it has %d bytes, and --max-key-bytes is %d", ErrKeyTooLarge, keyBytes, e.maxKeyBytes)
	}
	return nil
}

// admitKey refuses a key for which the index of some member has no memory. That member could
// raise the alarm only after it has applied the key, which is too late if it is behind.
func (e *Executor) admitKey(keyBytes int) error {
	err := e.store.CheckKeyCapacity(keyBytes)
	if e.getSmallestBudgetBytes != nil {
		budgetBytes := e.getSmallestBudgetBytes()
		if maxBytes := budgetBytes / budget.BytesPerKeyByte; int64(keyBytes) > maxBytes {
			return fmt.Errorf("%w: it has %d bytes, and the smallest --memory-budget of a member allows %d", ErrKeyTooLarge, keyBytes, maxBytes)
		}
		err = cmp.Or(err, e.store.CheckReplicaKeyCapacity(keyBytes, budget.GetIndexBytes(budgetBytes)))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", budget.ErrExhausted, err)
	}
	return nil
}
