package client

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// Cache is a PersistentView in memory, for one Mirror at a time. Any goroutine may read it, and sees the
// range at one position, also during a list. Callers must not change the key-values that it returns.
// A View that extends a Cache embeds it.
type Cache struct {
	onChange func(previous, current *mvccpb.KeyValue)
	// pending holds the uncommitted changes, with nil for a deletion. It and the flags belong to Mirror's goroutine.
	pending                   map[string]*mvccpb.KeyValue
	isListing, isListComplete bool

	// mutex protects the fields below. Only Mirror's goroutine writes them.
	mutex     sync.RWMutex
	keyValues map[string]*mvccpb.KeyValue
	position  Position
	// startRevision is the cluster's revision when a checkpoint was loaded, until the next full list is committed.
	startRevision int64
	// committed is closed and replaced by each commit, and when startRevision is set.
	committed chan struct{}
}

// NewCache returns an empty cache. After each commit, it calls onChange, unless that is nil, for each key that differs
// from the previous commit, in no order. previous is nil for a new key, and current is nil for a deleted one.
func NewCache(onChange func(previous, current *mvccpb.KeyValue)) *Cache {
	return &Cache{onChange: onChange, pending: map[string]*mvccpb.KeyValue{}, keyValues: map[string]*mvccpb.KeyValue{}, committed: make(chan struct{})}
}

// Get returns nil if key does not exist.
func (c *Cache) Get(key string) *mvccpb.KeyValue {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.keyValues[key]
}

// GetSnapshot returns all key-values in key order, and their position, which is zero before the first commit.
func (c *Cache) GetSnapshot() ([]*mvccpb.KeyValue, Position) {
	keyValues, position := c.collectKeyValues()
	slices.SortFunc(keyValues, compareKeys)
	return keyValues, position
}

func (c *Cache) collectKeyValues() ([]*mvccpb.KeyValue, Position) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.AppendSeq(slices.Grow([]*mvccpb.KeyValue(nil), len(c.keyValues)), maps.Values(c.keyValues)), c.position
}

func compareKeys(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) }

// ExportKeyValues implements PersistentView.
func (c *Cache) ExportKeyValues() iter.Seq[*mvccpb.KeyValue] {
	keyValues, _ := c.collectKeyValues()
	return func(yield func(*mvccpb.KeyValue) bool) {
		slices.SortFunc(keyValues, compareKeys)
		slices.Values(keyValues)(yield)
	}
}

func (c *Cache) setStartRevision(revision int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.committed)
	c.startRevision, c.committed = revision, make(chan struct{})
}

// WaitForRevision waits until the cache has reached revision. Revision 1 waits for the first list, or until
// a loaded checkpoint has caught up with the revision at which Mirror began.
func (c *Cache) WaitForRevision(ctx context.Context, revision int64) error {
	for {
		c.mutex.RLock()
		isReached, committed := c.position.Revision >= max(revision, c.startRevision), c.committed
		c.mutex.RUnlock()
		if isReached {
			return nil
		}
		select {
		case <-committed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetKeys implements KeyedView.
func (c *Cache) GetKeys() iter.Seq[string] {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Values(slices.Collect(maps.Keys(c.keyValues)))
}

// Reset implements View.
func (c *Cache) Reset() {
	c.pending, c.isListing = map[string]*mvccpb.KeyValue{}, true
}

// Apply implements View.
func (c *Cache) Apply(event *mvccpb.Event) error {
	key := string(event.Kv.Key)
	switch previous := c.keyValues[key]; {
	case event.Type == mvccpb.Event_DELETE:
		c.pending[key] = nil
	case c.isListing && proto.Equal(previous, event.Kv):
		// A second list does not double the memory of unchanged keys.
		c.pending[key] = previous
	default:
		c.pending[key] = proto.CloneOf(event.Kv)
	}
	return nil
}

// setListComplete distinguishes the Commit of a list from that of a ResumePosition, which can have the same position.
func (c *Cache) setListComplete(isComplete bool) { c.isListComplete = isComplete }

// Commit implements View.
func (c *Cache) Commit(position Position) error {
	if position == c.position && !c.isListComplete {
		// Anything pending is left over from a Mirror that has ended.
		clear(c.pending)
	} else if c.isListing {
		for key := range c.keyValues {
			if _, isListed := c.pending[key]; !isListed {
				c.pending[key] = nil
			}
		}
	}
	type change struct{ previous, current *mvccpb.KeyValue }
	var changes []change
	c.mutex.Lock()
	for key, current := range c.pending {
		if previous := c.keyValues[key]; previous != current && c.onChange != nil {
			changes = append(changes, change{previous, current})
		}
		if current == nil {
			delete(c.keyValues, key)
		} else {
			c.keyValues[key] = current
		}
	}
	close(c.committed)
	c.position, c.committed = position, make(chan struct{})
	c.mutex.Unlock()
	c.pending, c.isListing = map[string]*mvccpb.KeyValue{}, false
	for _, changed := range changes {
		c.onChange(changed.previous, changed.current)
	}
	return nil
}
