package watch

import (
	"context"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// arenaBytesPerEntry sizes the table, for values about as small as heartbeats.
	arenaBytesPerEntry = 384
	// These estimate the buffers of one Store.ReadValues call, apart from its largest value.
	readOverheadBytesPerValue = 24 << 10
	maxReadOverheadBytes      = 256 << 10
)

// readClass separates reads, so that slow ones do not queue ahead of fast ones.
type readClass int

const (
	// readRecent is for the values of new events, which the log has in memory.
	readRecent readClass = iota
	// readPrevious is for the previous values of new events.
	readPrevious
	// readHistorical is for catch-up, and is paced.
	readHistorical
	readClassCount
)

// valueSlot is a part of a response that receives the encoded key-value of
// version, from offsetBytes on.
type valueSlot struct {
	version     *mvcc.Version
	offsetBytes int
	destination []byte
}

type valueEntry struct {
	sequence mvcc.Sequence
	position uint64
}

// valueCache holds encoded mvccpb.KeyValue messages, identified by the sequence
// of their Put, so an event's previous value is often an earlier event's entry.
// It is a circular buffer with a direct-mapped table: it allocates nothing and
// has no pointers for the garbage collector to scan. Readers copy bytes out, so
// a stalled stream retains no part of it.
type valueCache struct {
	store   Store
	pacer   *budget.Pacer
	metrics *metrics
	// readBudgets limit the buffers of concurrent reads to readLimitBytes per class.
	readBudgets    [readClassCount]*semaphore.Weighted
	readLimitBytes int64

	// mutex protects the fields below.
	mutex sync.RWMutex
	arena []byte
	// endPosition counts the bytes ever written. Position p is at arena[p%len(arena)],
	// and is overwritten once endPosition-p > len(arena).
	endPosition uint64
	table       []valueEntry
	// loads has a channel for each value being read, which is closed after the read.
	loads map[mvcc.Sequence]chan struct{}
}

func newValueCache(store Store, pacer *budget.Pacer, metrics *metrics, sizeBytes int64) *valueCache {
	cache := &valueCache{store: store, pacer: pacer, metrics: metrics, readLimitBytes: max(sizeBytes/24, 1), loads: map[mvcc.Sequence]chan struct{}{}}
	for class := range cache.readBudgets {
		cache.readBudgets[class] = semaphore.NewWeighted(cache.readLimitBytes)
		sizeBytes -= cache.readLimitBytes
	}
	entryCount := max(sizeBytes/(arenaBytesPerEntry+int64(unsafe.Sizeof(valueEntry{}))), 1)
	cache.table, cache.arena = make([]valueEntry, entryCount), make([]byte, entryCount*arenaBytesPerEntry)
	return cache
}

// getEntryLocked maps consecutive revisions, and sub-revisions, to distinct entries.
func (c *valueCache) getEntryLocked(sequence mvcc.Sequence) *valueEntry {
	const subRevisionStride = 2654435761 // A prime, and therefore coprime to the table's length.
	return &c.table[(uint64(sequence.Revision)+uint64(sequence.SubRevision)*subRevisionStride)%uint64(len(c.table))]
}

// findEntryLocked returns nil unless the arena has the value of sequence.
func (c *valueCache) findEntryLocked(sequence mvcc.Sequence) *valueEntry {
	if entry := c.getEntryLocked(sequence); entry.sequence == sequence && c.endPosition-entry.position <= uint64(len(c.arena)) {
		return entry
	}
	return nil
}

func (c *valueCache) tryCopyLocked(slot valueSlot) bool {
	entry := c.findEntryLocked(slot.version.Sequence)
	if entry == nil {
		return false
	}
	copy(slot.destination, c.arena[entry.position%uint64(len(c.arena))+uint64(slot.offsetBytes):])
	return true
}

func (c *valueCache) insertLocked(sequence mvcc.Sequence, encoded []byte) {
	sizeBytes, arenaBytes := uint64(len(encoded)), uint64(len(c.arena))
	if sizeBytes > arenaBytes {
		return
	}
	if remainingBytes := arenaBytes - c.endPosition%arenaBytes; remainingBytes < sizeBytes {
		c.endPosition += remainingBytes
	}
	*c.getEntryLocked(sequence) = valueEntry{sequence: sequence, position: c.endPosition}
	copy(c.arena[c.endPosition%arenaBytes:], encoded)
	c.endPosition += sizeBytes
}

func (c *valueCache) dropCachedVersions(versions []mvcc.Version) []mvcc.Version {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(versions, func(version mvcc.Version) bool { return c.findEntryLocked(version.Sequence) != nil })
}

// fillCachedSlots overwrites the slice, and returns the slots whose values must be read.
func (c *valueCache) fillCachedSlots(slots []valueSlot) []valueSlot {
	if len(slots) == 0 {
		return nil
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(slots, c.tryCopyLocked)
}

// fillSlots fills every slot, and overwrites the slice. Of concurrent callers
// that lack a value, one reads it and the others wait.
func (c *valueCache) fillSlots(ctx context.Context, slots []valueSlot, class readClass) error {
	for len(slots) > 0 {
		var load chan struct{}
		c.mutex.RLock()
		slots = slices.DeleteFunc(slots, c.tryCopyLocked)
		if len(slots) > 0 {
			load = c.loads[slots[0].version.Sequence]
		}
		c.mutex.RUnlock()

		if load != nil {
			select {
			case <-load:
			case <-ctx.Done():
				return ctx.Err()
			}
		} else if len(slots) > 0 {
			var err error
			if slots, err = c.loadSlots(ctx, slots, class); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadSlots fills slots from the store, and returns those that another caller
// is reading. It claims values only once it may read, so that nobody waits for
// a read that is itself queued.
func (c *valueCache) loadSlots(ctx context.Context, slots []valueSlot, class readClass) (remaining []valueSlot, err error) {
	load := func() error {
		done := make(chan struct{})
		var claimed []valueSlot
		c.mutex.Lock()
		remaining = slices.DeleteFunc(slots, func(slot valueSlot) bool {
			if c.tryCopyLocked(slot) {
				return true
			}
			if c.loads[slot.version.Sequence] != nil {
				return false
			}
			c.loads[slot.version.Sequence] = done
			claimed = append(claimed, slot)
			return true
		})
		c.mutex.Unlock()
		if len(claimed) == 0 {
			return nil
		}

		err := c.readSlots(ctx, claimed, class)
		c.mutex.Lock()
		for _, slot := range claimed {
			if err == nil && slot.isWhole() {
				c.insertLocked(slot.version.Sequence, slot.destination)
			}
			delete(c.loads, slot.version.Sequence)
		}
		c.mutex.Unlock()
		close(done)
		return err
	}
	if class == readHistorical {
		err = c.pacer.Run(ctx, budget.WorkWatchCatchUp, load)
	} else {
		err = load()
	}
	return remaining, err
}

func (s valueSlot) isWhole() bool { return len(s.destination) == s.version.GetEncodedSizeBytes(0) }

func (c *valueCache) readSlots(ctx context.Context, slots []valueSlot, class readClass) error {
	c.metrics.loadedValues.Add(float64(len(slots)))
	versions := make([]mvcc.Version, len(slots))
	largestBytes := 0
	for i, slot := range slots {
		versions[i] = *slot.version
		largestBytes = max(largestBytes, slot.version.GetEncodedSizeBytes(0))
	}
	// The largest value exists compressed, decoded and encoded.
	costBytes := min(int64(min(len(slots)*(readOverheadBytesPerValue+largestBytes), maxReadOverheadBytes)+3*largestBytes), c.readLimitBytes)
	if err := c.readBudgets[class].Acquire(ctx, costBytes); err != nil {
		return err
	}
	defer c.readBudgets[class].Release(costBytes)
	return c.store.ReadValues(versions, func(i int, value []byte) {
		slot := slots[i]
		if slot.isWhole() {
			slot.version.AppendKeyValue(slot.destination[:0], value, 0)
			return
		}
		encoded := slot.version.AppendKeyValue(make([]byte, 0, slot.version.GetEncodedSizeBytes(0)), value, 0)
		copy(slot.destination, encoded[slot.offsetBytes:])
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.insertLocked(slot.version.Sequence, encoded)
	})
}
