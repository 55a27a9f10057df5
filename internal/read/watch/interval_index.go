package watch

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc"
)

// watcherGroup holds the watchers of one key range and one eventTypes, and is a node of the intervalIndex.
type watcherGroup struct {
	// keyRange is immutable.
	keyRange mvcc.KeyRange
	watchers []*watcher

	left, right *watcherGroup
	// farthest is the group of this subtree with the highest End.
	farthest *watcherGroup
	priority uint16
	// previousWatcherCount counts the watchers that need previous values.
	previousWatcherCount int32
	// isPreviousBehind means that all of those were catching up at the last match. They keep previous values for themselves.
	isPreviousBehind bool
	// isShared means that the group has several watchers. Senders read it without Hub.mutex.
	isShared atomic.Bool

	// matches is the matcher's record of the current step, and is empty between steps.
	matches eventSpan
}

// intervalIndex holds the ranges that a matcher searches. Single keys are in a map.
// Other ranges are in a treap ordered by (Start, End) and augmented with each
// subtree's highest End, so a lookup costs O(log n) per match.
type intervalIndex struct {
	keys map[string]*watcherGroup
	root *watcherGroup
	// removalCount counts the deletions from keys since it was allocated.
	removalCount int
	// previousWatcherCount is the sum over all groups.
	previousWatcherCount int
}

func (x *intervalIndex) isEmpty() bool { return x.root == nil && len(x.keys) == 0 }

// add sets w.group. The index keeps keyRange, which must not change.
func (x *intervalIndex) add(w *watcher, keyRange mvcc.KeyRange) {
	group := x.findGroup(keyRange)
	if group == nil {
		group = &watcherGroup{keyRange: keyRange, priority: uint16(rand.Uint32())}
		switch {
		case !keyRange.IsSingleKey():
			x.root = x.root.insert(group)
		case x.keys == nil:
			x.keys = map[string]*watcherGroup{string(keyRange.Start): group}
		default:
			x.keys[string(keyRange.Start)] = group
		}
	}
	w.group, w.groupIndex = group, int32(len(group.watchers))
	group.watchers = append(group.watchers, w)
	x.updateCounts(w, 1)
}

// updateCounts follows the addition or removal of w, for which delta is 1 or -1.
func (x *intervalIndex) updateCounts(w *watcher, delta int) {
	w.group.isShared.Store(len(w.group.watchers) > 1)
	if w.filter.IncludesPrevious {
		w.group.previousWatcherCount += int32(delta)
		x.previousWatcherCount += delta
	}
}

func (x *intervalIndex) remove(w *watcher) {
	group := w.group
	lastIndex := len(group.watchers) - 1
	moved := group.watchers[lastIndex]
	group.watchers[w.groupIndex], moved.groupIndex = moved, w.groupIndex
	group.watchers[lastIndex] = nil
	group.watchers = trimCapacity(group.watchers[:lastIndex])
	x.updateCounts(w, -1)
	switch {
	case lastIndex > 0:
	case group.keyRange.IsSingleKey():
		delete(x.keys, string(group.keyRange.Start))
		// A map never shrinks, and no reservation covers its unused capacity.
		if x.removalCount++; x.removalCount > 4*len(x.keys)+64 {
			x.keys, x.removalCount = maps.Collect(maps.All(x.keys)), 0
		}
	default:
		x.root = x.root.remove(group)
		// A cached segment can outlive group, and must not retain other groups through it.
		group.left, group.right, group.farthest = nil, nil, nil
	}
}

// trimCapacity reallocates a mostly unused slice, whose capacity no reservation pays for.
func trimCapacity(watchers []*watcher) []*watcher {
	if cap(watchers) > 4*len(watchers)+64 {
		return append([]*watcher(nil), watchers...)
	}
	return watchers
}

func (x *intervalIndex) findGroup(keyRange mvcc.KeyRange) *watcherGroup {
	if keyRange.IsSingleKey() {
		return x.keys[string(keyRange.Start)]
	}
	for node := x.root; node != nil; {
		switch order := compareRanges(keyRange, node.keyRange); {
		case order < 0:
			node = node.left
		case order > 0:
			node = node.right
		default:
			return node
		}
	}
	return nil
}

func (x *intervalIndex) visitAll(visit func(*watcherGroup)) {
	for _, group := range x.keys {
		visit(group)
	}
	x.root.visitAll(visit)
}

// needsPreviousValues reports whether the dispatcher should keep the values of the group's events.
func (g *watcherGroup) needsPreviousValues() bool {
	return g.previousWatcherCount > 0 && !g.isPreviousBehind
}

func compareRanges(a, b mvcc.KeyRange) int {
	if order := bytes.Compare(a.Start, b.Start); order != 0 {
		return order
	}
	return mvcc.CompareEnds(a.End, b.End)
}

func (g *watcherGroup) visitAll(visit func(*watcherGroup)) {
	for ; g != nil; g = g.right {
		g.left.visitAll(visit)
		visit(g)
	}
}

// updateFarthest restores the augmentation after a child changed, and returns g.
func (g *watcherGroup) updateFarthest() *watcherGroup {
	g.farthest = g
	for _, child := range [...]*watcherGroup{g.left, g.right} {
		if child != nil && mvcc.CompareEnds(child.farthest.keyRange.End, g.farthest.keyRange.End) > 0 {
			g.farthest = child.farthest
		}
	}
	return g
}

// insert returns the root of the subtree g with node added.
func (g *watcherGroup) insert(node *watcherGroup) *watcherGroup {
	lower, upper := g.split(node.keyRange)
	return mergeTreaps(mergeTreaps(lower, node.updateFarthest()), upper)
}

// remove returns the root of the subtree g without node, which must be in it.
func (g *watcherGroup) remove(node *watcherGroup) *watcherGroup {
	switch {
	case g == node:
		return mergeTreaps(g.left, g.right)
	case compareRanges(node.keyRange, g.keyRange) < 0:
		g.left = g.left.remove(node)
	default:
		g.right = g.right.remove(node)
	}
	return g.updateFarthest()
}

// split divides the subtree g into the ranges before keyRange and the others.
func (g *watcherGroup) split(keyRange mvcc.KeyRange) (lower, upper *watcherGroup) {
	if g == nil {
		return nil, nil
	}
	if compareRanges(g.keyRange, keyRange) < 0 {
		g.right, upper = g.right.split(keyRange)
		return g.updateFarthest(), upper
	}
	lower, g.left = g.left.split(keyRange)
	return lower, g.updateFarthest()
}

// mergeTreaps requires every range of lower to be before every range of upper.
func mergeTreaps(lower, upper *watcherGroup) *watcherGroup {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		lower.right = mergeTreaps(lower.right, upper)
		return lower.updateFarthest()
	default:
		upper.left = mergeTreaps(lower, upper.left)
		return upper.updateFarthest()
	}
}
