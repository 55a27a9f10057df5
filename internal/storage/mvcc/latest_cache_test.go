package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/raftlog"
)

const testGeneration = 7

// generateKeyState returns states of every encoded size.
func generateKeyState(random *rand.Rand) keyState {
	drawNumber := func() int64 { return random.Int64() >> random.IntN(64) }
	version := Version{Sequence: Sequence{Revision: Revision(drawNumber()), SubRevision: uint32(drawNumber())}}
	if random.IntN(4) == 0 {
		return keyState{version: version}
	}
	version.CreateRevision, version.VersionNumber = Revision(drawNumber()), drawNumber()
	version.Lease, version.ValueSizeBytes = LeaseID(-drawNumber()), int(drawNumber())
	version.address = valueAddress{
		position:         raftlog.NewPosition(raftlog.SegmentID(random.Uint32()), uint32(drawNumber())),
		encodedSizeBytes: uint32(drawNumber()), generation: testGeneration,
	}
	return keyState{version: version, isLive: true}
}

func TestLatestCacheMatchesModelWithinLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cache := newLatestCache(32<<10, testGeneration)
	expectedStates := map[string]keyState{}
	require.LessOrEqual(t, len(cache.entries)*latestEntrySizeBytes+len(cache.packed.buckets)*packedBucketSizeBytes, 32<<10)
	require.LessOrEqual(t, unsafe.Sizeof(latestEntry{})+3*unsafe.Sizeof(keyHash{}), uintptr(latestEntrySizeBytes))
	hitCount := 0
	for range 100_000 {
		if cache.getFreeCount() == 0 {
			cache.evictOldest(cache.getStepCount())
		}
		key := fmt.Appendf(nil, "key-%d", random.IntN(1000))
		switch random.IntN(6) {
		case 0:
			cache.removeState(key)
			delete(expectedStates, string(key))
		case 1, 2:
			expectedStates[string(key)] = generateKeyState(random)
			cache.addState(key, expectedStates[string(key)])
		default:
			if cached := cache.findState(key); cached != nil {
				require.Contains(t, expectedStates, string(key))
				require.Equal(t, expectedStates[string(key)], *cached)
				*cached = generateKeyState(random)
				expectedStates[string(key)] = *cached
				hitCount++
			}
		}
		require.LessOrEqual(t, len(cache.entryIndexes), len(cache.entries))
	}
	require.Greater(t, hitCount, 10_000, "most hits must come from packed states")
}

func TestLatestCacheKeepsHotKeysAmongColdKeys(t *testing.T) {
	// The hot keys exceed the unpacked entries several times.
	const capacityCount, hotKeyCount = 1000, 750
	cache := newLatestCache(capacityCount*latestEntrySizeBytes, testGeneration)
	missCount := 0
	accessKey := func(keyIndex int) {
		if cache.getFreeCount() == 0 {
			cache.evictOldest(cache.getStepCount())
		}
		if key := fmt.Appendf(nil, "%08d", keyIndex); cache.findState(key) == nil {
			cache.addState(key, keyState{})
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
