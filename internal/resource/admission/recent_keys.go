package admission

import (
	"hash/maphash"
	"sync/atomic"
)

// recentKeysPerWorker is about one key for each 64 KiB of the budget, so their blocks fit in the caches.
const recentKeysPerWorker = 4096

// recentKeys predicts which keys can be read without the disk: those that were read recently. No cache could
// tell, because most values are in the page cache. Each slot holds a fingerprint of the last key that hashes to it.
type recentKeys struct {
	seed  maphash.Seed
	slots []atomic.Uint32
}

func newRecentKeys(workerCount int) recentKeys {
	return recentKeys{seed: maphash.MakeSeed(), slots: make([]atomic.Uint32, max(workerCount, 1)*recentKeysPerWorker)}
}

func (r *recentKeys) findSlot(key []byte) (slot *atomic.Uint32, fingerprint uint32) {
	hash := maphash.Bytes(r.seed, key)
	return &r.slots[hash%uint64(len(r.slots))], uint32(hash>>32) | 1
}

// GetPointReadClass returns CachedRead if RecordPointRead has recently had key, and otherwise PointRead.
func (s *Scheduler) GetPointReadClass(key []byte) Class {
	if slot, fingerprint := s.recentKeys.findSlot(key); slot.Load() == fingerprint {
		return CachedRead
	}
	return PointRead
}

// RecordPointRead follows a PointRead of key.
func (s *Scheduler) RecordPointRead(key []byte) {
	slot, fingerprint := s.recentKeys.findSlot(key)
	slot.Store(fingerprint)
}
