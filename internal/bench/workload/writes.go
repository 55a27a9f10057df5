package workload

import (
	"iter"
	"math/rand/v2"
	"time"
)

// Write is one change that a client requests.
type Write struct {
	KeyIndex int
	IsDelete bool
	// IsConditional asks for a compare-and-swap on the key's modification revision.
	IsConditional bool
	// IsLoad marks the first Put of a key.
	IsLoad bool
	// SizeBytes does not apply to a Kubernetes object, whose content determines its size.
	SizeBytes int
}

// GenerateLoad yields one Put for every key, in random order, in batches that
// fit a transaction under etcd's default limits.
func (t Traffic) GenerateLoad() iter.Seq[[]Write] {
	const maxBatchLength, targetBatchSizeBytes = 100, 256 << 10
	return func(yield func([]Write) bool) {
		random := t.newRandom(loadStream)
		var batch []Write
		batchSizeBytes := 0
		for _, keyIndex := range random.Perm(t.GetKeyspace().GetKeyCount()) {
			if len(batch) == maxBatchLength || batchSizeBytes >= targetBatchSizeBytes {
				if !yield(batch) {
					return
				}
				batch, batchSizeBytes = nil, 0
			}
			write := Write{KeyIndex: keyIndex, IsLoad: true, SizeBytes: t.drawSizeBytes(random, keyIndex)}
			batch = append(batch, write)
			batchSizeBytes += write.SizeBytes
		}
		yield(batch)
	}
}

// GenerateWrites yields an endless Poisson process of writes, each with its
// scheduled time.
func (t Traffic) GenerateWrites() iter.Seq2[time.Duration, Write] {
	// zipfOffset flattens the head of the distribution: at full scale the
	// busiest object gets about 1% of the object writes.
	const zipfOffset = 10
	return func(yield func(time.Duration, Write) bool) {
		random := t.newRandom(writeStream)
		heartbeatKeyCount := t.GetKeyspace().GetKeyCount() - t.ObjectCount
		objectByRank := random.Perm(t.ObjectCount)
		drawRank := func() uint64 { return random.Uint64N(uint64(t.ObjectCount)) }
		if t.ZipfExponent != 0 {
			drawRank = rand.NewZipf(random, t.ZipfExponent, zipfOffset, uint64(t.ObjectCount-1)).Uint64
		}
		heartbeatOrder, heartbeatCount := t.newRandom(heartbeatStream).Perm(heartbeatKeyCount), 0
		// Deleted objects are recreated in order, so the object count stays level.
		var deletedObjects []int
		maxDeletedCount := 1 + t.ObjectCount/2000
		for scheduledSeconds := 0.0; ; {
			scheduledSeconds += random.ExpFloat64() / float64(t.WritesPerSecond)
			var write Write
			switch isHeartbeat := random.Float64() < t.HeartbeatFraction; {
			case isHeartbeat && t.UsesKubernetesWrites:
				write.KeyIndex, heartbeatCount = t.ObjectCount+heartbeatOrder[heartbeatCount%heartbeatKeyCount], heartbeatCount+1
			case isHeartbeat:
				write.KeyIndex = t.ObjectCount + random.IntN(heartbeatKeyCount)
			case random.Float64() >= t.ChurnFraction:
				write.KeyIndex = objectByRank[drawRank()]
			case random.IntN(maxDeletedCount) < len(deletedObjects):
				write.KeyIndex, deletedObjects = deletedObjects[0], deletedObjects[1:]
			default:
				write.KeyIndex, write.IsDelete = random.IntN(t.ObjectCount), true
				deletedObjects = append(deletedObjects, write.KeyIndex)
			}
			write.IsConditional = write.KeyIndex < t.ObjectCount && random.Float64() < t.CompareFraction
			if !write.IsDelete {
				write.SizeBytes = t.drawSizeBytes(random, write.KeyIndex)
			}
			if !yield(time.Duration(scheduledSeconds*float64(time.Second)), write) {
				return
			}
		}
	}
}
