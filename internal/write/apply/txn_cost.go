package apply

import "levee.example/levee/internal/storage/mvcc"

// MaxEstimatedCostBytes is about 1,500 short keys, in the unit of maxCompareCostBytes.
const MaxEstimatedCostBytes = 256 << 10

// rangeOverheadBytes is the cost of a range apart from its bounds and keys: apply flushes its batch, and seeks in every level of the index.
const rangeOverheadBytes = 1 << 10

// UnboundedRead is a compare or a DeleteRange whose cost in apply depends on the stored data, and not on the size of the request.
type UnboundedRead struct {
	keyRange    mvcc.KeyRange
	readsValues bool
}

// IsRange reports whether the read can have more than one key.
func (r UnboundedRead) IsRange() bool { return !r.keyRange.IsSingleKey() }

// IsRangeOfValues reports whether the read keeps a batch of versions while it reads their values.
func (r UnboundedRead) IsRangeOfValues() bool { return r.readsValues && r.IsRange() }

// EstimateCostBytes returns the cost of reads, up to MaxEstimatedCostBytes, at the current revision
// of store. It reads at most that much of the index, and no value. Deleted keys count until they are
// compacted, so the result differs between members and must not affect apply.
func EstimateCostBytes(store *mvcc.Store, reads []UnboundedRead) (int64, error) {
	revision, _ := store.GetRevisions()
	remainingBytes := MaxEstimatedCostBytes
	for _, read := range reads {
		if read.IsRange() {
			if remainingBytes -= rangeOverheadBytes + len(read.keyRange.Start) + len(read.keyRange.End); remainingBytes < 0 {
				return MaxEstimatedCostBytes, nil
			}
		}
		maxKeyCount := remainingBytes/versionOverheadBytes + 1
		keyCount, _, err := store.VisitVersionsInStep(read.keyRange, mvcc.AtRevision(revision), maxKeyCount, func(version *mvcc.Version) bool {
			remainingBytes -= len(version.Key)
			if read.readsValues {
				remainingBytes -= valueReadOverheadBytes + version.ValueSizeBytes
			}
			return remainingBytes >= 0
		})
		if err != nil {
			return 0, err
		}
		if remainingBytes -= keyCount * versionOverheadBytes; remainingBytes < 0 {
			return MaxEstimatedCostBytes, nil
		}
	}
	return int64(MaxEstimatedCostBytes - remainingBytes), nil
}
