package execute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// admitTombstones applies the limits of a Put's key to each key that batch deletes and that is not live. Unlike a
// client's deletion, such a change adds the key to the index. A live key can always be deleted.
func (e *Executor) admitTombstones(ctx context.Context, batch changes.Batch) error {
	waitLinearizable := sync.OnceValue(func() error { return e.node.WaitLinearizable(ctx) })
	admittedKeyBytes := 0
	return batch.Visit(func(change changes.Change, _ int) error {
		for key := range change.GetDeletedKeys().GetKeys() {
			if len(key) <= admittedKeyBytes {
				continue
			}
			refusal := cmp.Or(e.checkKeySize(len(key)), e.admitKey(len(key)))
			if refusal == nil {
				admittedKeyBytes = len(key)
				continue
			}
			if err := waitLinearizable(); err != nil {
				return err
			}
			current, _ := e.store.GetRevisions()
			if _, isLive, err := e.store.GetVersion(key, mvcc.AtRevision(current)); err != nil {
				return err
			} else if !isLive && errors.Is(refusal, ErrKeyTooLarge) {
				return fmt.Errorf("%w; the source has deleted this key, and a compaction at a later revision removes it", refusal)
			} else if !isLive {
				return refusal
			}
		}
		return nil
	})
}
