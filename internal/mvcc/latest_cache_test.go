package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatestCacheMatchesModelWithinLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cache := newLatestCache(64 << 10)
	expectedVersions := map[string]int64{}
	for versionNumber := range int64(100_000) {
		if cache.isFull() {
			cache.evictUnused()
		}
		key := fmt.Appendf(nil, "key-%d", random.IntN(1000))
		if cached := cache.find(key); cached != nil {
			require.Contains(t, expectedVersions, string(key))
			require.Equal(t, expectedVersions[string(key)], cached.version.VersionNumber)
		}
		if random.IntN(4) == 0 {
			cache.remove(key)
			delete(expectedVersions, string(key))
		} else {
			cache.add(key, keyState{version: Version{VersionNumber: versionNumber}})
			expectedVersions[string(key)] = versionNumber
		}
		require.LessOrEqual(t, cache.sizeBytes, cache.limitBytes)
	}
}

func TestLatestCacheKeepsHotKeysAmongColdKeys(t *testing.T) {
	const capacityCount, hotKeyCount = 1000, 750
	cache := newLatestCache(capacityCount * getLatestEntrySizeBytes(8))
	missCount := 0
	accessKey := func(keyIndex int) {
		if cache.isFull() {
			cache.evictUnused()
		}
		if key := fmt.Appendf(nil, "%08d", keyIndex); cache.find(key) == nil {
			cache.add(key, keyState{})
			missCount++
		}
	}
	const coldKeyCount = 10 * capacityCount
	for accessIndex := range 10 * coldKeyCount {
		accessKey(accessIndex % hotKeyCount)
		if accessIndex%10 == 0 {
			accessKey(hotKeyCount + accessIndex)
		}
	}
	require.Equal(t, hotKeyCount+coldKeyCount, missCount, "each key must miss only on its first access")
}
