package activity

import (
	"hash/maphash"
	"iter"
	"sync"
)

const (
	rowsPerSet = 8
	// In a row's weight, a request counts as the bytes that take about as much CPU time, and a revision of lag as a typical event.
	requestWeightBytes  = 32 << 10
	revisionWeightBytes = 4 << 10
)

// table keeps the heaviest rows in fixed memory. It is set-associative, and each set runs the Space-Saving
// algorithm: a new row replaces the lightest and inherits its weight. A row with more than 1/rowsPerSet of
// its set's weight is therefore present. Its usage counts from its insertion, so it is never too high.
type table struct {
	seed maphash.Seed
	sets []rowSet
}

type rowSet struct {
	mutex sync.Mutex
	rows  [rowsPerSet]row
}

type rowKey struct {
	client *Client
	prefix keyHead
}

// row is unused if its weight is zero.
type row struct {
	hash   uint64
	weight int64
	rowKey
	usage Usage
}

func newTable(rowCount int) *table {
	return &table{seed: maphash.MakeSeed(), sets: make([]rowSet, rowCount/rowsPerSet)}
}

func (u *Usage) getWeight() int64 {
	return (u.RequestCount+u.RefusalCount)*requestWeightBytes + u.ReceivedBytes + u.SentBytes + u.HeldBytes + u.WatchLagRevisions*revisionWeightBytes
}

func (t *table) addUsage(key rowKey, usage Usage) {
	weight := usage.getWeight()
	if weight == 0 {
		return
	}
	hash := maphash.Comparable(t.seed, key)
	set := &t.sets[hash%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	lightest := &set.rows[0]
	for index := range set.rows {
		candidate := &set.rows[index]
		if candidate.hash == hash && candidate.rowKey == key {
			candidate.weight += weight
			candidate.usage.addUsage(usage)
			return
		}
		if candidate.weight < lightest.weight {
			lightest = candidate
		}
	}
	*lightest = row{hash: hash, weight: lightest.weight + weight, rowKey: key, usage: usage}
}

func (t *table) getRows() iter.Seq2[rowKey, Usage] {
	return func(yield func(rowKey, Usage) bool) {
		for index := range t.sets {
			set := &t.sets[index]
			set.mutex.Lock()
			rows := set.rows
			set.mutex.Unlock()
			for _, row := range rows {
				if row.weight != 0 && !yield(row.rowKey, row.usage) {
					return
				}
			}
		}
	}
}
