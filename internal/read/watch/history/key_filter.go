package history

import (
	"github.com/cespare/xxhash/v2"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// With this many bits, the filter of a full block has 1.6% false positives.
	keyFilterBitCount = 64 * maxBlockEventCount
	// Building a filter costs about as much as searching the block for minFilteredLoadCount loads.
	minFilteredLoadCount = 8
)

// keyHash is below keyFilterBitCount, or anyKeyHash for a range of several keys.
type keyHash int32

const anyKeyHash keyHash = -1

func computeKeyHash(key []byte) keyHash { return keyHash(xxhash.Sum64(key) % keyFilterBitCount) }

func computeRangeHash(keys *mvcc.KeyRange) keyHash {
	if !keys.IsSingleKey() {
		return anyKeyHash
	}
	return computeKeyHash(keys.Start)
}

// keyFilter is a Bloom filter of a block's keys. It spares most watchers of one key the search of the block.
type keyFilter [keyFilterBitCount / 64]uint64

func (f *keyFilter) addEvents(events []mvcc.Event) {
	for index := range events {
		hash := computeKeyHash(events[index].Version.Key)
		f[hash/64] |= 1 << (hash % 64)
	}
}

func (f *keyFilter) mayContain(hash keyHash) bool {
	return hash == anyKeyHash || f[hash/64]&(1<<(hash%64)) != 0
}
