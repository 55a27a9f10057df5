package mvcc

import (
	"fmt"

	"levee.example/levee/internal/storage/index"
)

// ErrIndexTooLarge means that the index is intact, but that the metadata of its tables needs a larger memory budget.
var ErrIndexTooLarge = index.ErrTooLarge

// CheckKeyCapacity returns ErrIndexTooLarge while no key of keyBytes may be put. Deleting long keys
// and compacting ends that. It takes no lock.
func (s *Store) CheckKeyCapacity(keyBytes int) error {
	if keyBytes <= index.MaxShortKeyBytes {
		return nil
	}
	return s.engine.Load().index.CheckKeyCapacity()
}

// CheckReplicaKeyCapacity estimates CheckKeyCapacity for a store with the same rows and a lower Options.IndexBytes.
func (s *Store) CheckReplicaKeyCapacity(keyBytes int, indexBytes int64) error {
	if keyBytes <= index.MaxShortKeyBytes || indexBytes >= s.options.IndexBytes {
		return nil
	}
	if !s.engine.Load().index.HasKeyCapacityWith(indexBytes) {
		s.engine.Load().hasRefusedReplicaKey.Store(true)
		return fmt.Errorf("%w of another member", ErrIndexTooLarge)
	}
	return nil
}

// CheckIndexCapacity returns ErrIndexTooLarge while the index must not grow at all. It takes no lock.
func (s *Store) CheckIndexCapacity() error {
	return s.engine.Load().index.CheckGrowth()
}
