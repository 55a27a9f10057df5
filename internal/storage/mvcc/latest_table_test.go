package mvcc

import (
	"fmt"
	"math"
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

// Lookups complete after any number of events, evictions and removals, as those of readers and of prefetches do.
func TestLatestTableNeverReturnsAStaleState(t *testing.T) {
	type lookup struct {
		hash        keyHash
		state       keyState
		seenThrough Sequence
	}
	random := rand.New(rand.NewPCG(1, 2))
	table := newLatestTable(16<<10, testGeneration, Sequence{})
	clear(table.salt[:])
	require.LessOrEqual(t, len(table.buckets)*int(unsafe.Sizeof(latestBucket{})), 16<<10)
	expectedStates, lookups := map[keyHash]keyState{}, make([]lookup, 300)
	var lastEvent Sequence
	hitCount := 0
	for step := range 200_000 {
		hash := table.hashKey(fmt.Appendf(nil, "key-%d", random.IntN(1+random.IntN(1000))))
		switch random.IntN(4) {
		case 0:
			state := generateKeyState(random)
			if lastEvent = lastEvent.GetSuccessor(); random.IntN(2) == 0 {
				lastEvent = Sequence{Revision: lastEvent.Revision + 1}
			}
			state.version.Sequence, expectedStates[hash] = lastEvent, keyState{}
			if step%1000 != 0 {
				expectedStates[hash] = state
				table.recordEvent(hash, &state)
			} else {
				table.removeAllStates(lastEvent)
			}
		case 1:
			slot := &lookups[random.IntN(1+random.IntN(1+random.IntN(len(lookups))))]
			if slot.hash.tag != 0 {
				table.addState(slot.hash, &slot.state, slot.seenThrough, random.IntN(2) == 0)
			}
			*slot = lookup{hash, expectedStates[hash], lastEvent}
		case 2:
			table.addState(hash, new(expectedStates[hash]), lastEvent, random.IntN(2) == 0)
		default:
			var state keyState
			if isFound, droppedThrough := table.findState(hash, &state); isFound {
				require.Equal(t, expectedStates[hash], state, "step %d", step)
				hitCount++
			} else {
				require.LessOrEqual(t, expectedStates[hash].version.Sequence.Compare(droppedThrough), 0, "step %d", step)
			}
		}
	}
	require.Greater(t, hitCount, 10_000)
}

func TestLatestTableHoldsALeasedKeyOfAnOldCluster(t *testing.T) {
	table := newLatestTable(0, testGeneration, Sequence{})
	expected := keyState{isLive: true, version: Version{
		Sequence: Sequence{Revision: 1<<35 - 1, SubRevision: 127}, CreateRevision: 1 << 34, VersionNumber: 1 << 20, Lease: math.MaxInt64, ValueSizeBytes: 10_000,
		address: valueAddress{position: raftlog.NewPosition(1<<20, 1<<26), encodedSizeBytes: 5000, checksum: math.MaxUint32, generation: testGeneration},
	}}
	table.addState(table.hashKey(nil), &expected, expected.version.Sequence, false)
	var actual keyState
	table.findState(table.hashKey(nil), &actual)
	require.Equal(t, expected, actual)
}

func TestLatestTableKeepsTheWritersHotKeys(t *testing.T) {
	for name, test := range map[string]struct {
		// hotPercent of the capacity are written in turn. After each tenth write, coldKeyCount new keys are read or written.
		hotPercent, coldKeyCount int
		isReader                 bool
		maxMissPercent           int
	}{
		"cold writes": {50, 10, false, 3}, "flood of reads": {50, 100, true, 3}, "cycle above the capacity": {300, 1, false, 75},
	} {
		t.Run(name, func(t *testing.T) {
			table := newLatestTable(256<<10, testGeneration, Sequence{})
			clear(table.salt[:])
			states, lastEvent := map[int]keyState{}, Sequence{}
			accessKey := func(keyIndex int, isReader bool) (isFound bool) {
				hash := table.hashKey(fmt.Append(nil, keyIndex))
				if isFound, _ = table.findState(hash, nil); !isFound {
					table.addState(hash, new(states[keyIndex]), lastEvent, isReader)
				}
				if !isReader {
					lastEvent.Revision++
					states[keyIndex] = keyState{version: Version{Sequence: lastEvent}}
					table.recordEvent(hash, new(states[keyIndex]))
				}
				return isFound
			}
			for index := range 2 * table.getCapacity() {
				accessKey(-1-index, false)
			}
			const warmUpCycleCount, measuredCycleCount = 3, 3
			hotKeyCount, missCount := table.getCapacity()*test.hotPercent/100, 0
			for accessIndex := range (warmUpCycleCount + measuredCycleCount) * hotKeyCount {
				if !accessKey(accessIndex%hotKeyCount, false) && accessIndex >= warmUpCycleCount*hotKeyCount {
					missCount++
				}
				for index := 0; accessIndex%10 == 0 && index < test.coldKeyCount; index++ {
					accessKey(hotKeyCount+accessIndex*test.coldKeyCount+index, test.isReader)
				}
			}
			t.Logf("%.1f%% misses", 100*float64(missCount)/float64(measuredCycleCount*hotKeyCount))
			require.Less(t, missCount, measuredCycleCount*hotKeyCount*test.maxMissPercent/100)
		})
	}
}
