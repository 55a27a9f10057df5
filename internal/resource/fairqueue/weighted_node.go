package fairqueue

import (
	"cmp"
	"container/heap"
)

// weightedNode divides the service among its children by self-clocked fair queueing: it
// serves the child whose next entry would finish first if all children were served at once.
type weightedNode[ID comparable, Value any] struct {
	classifyEntry func(*Entry[Value]) (id ID, weight float64)
	newChildNode  func() node[Value]

	// children and order hold the children that have entries.
	children map[ID]*child[Value]
	order    childHeap[Value]
	// virtualTime is the finishTime with which the last entry was served.
	virtualTime float64
	turnCount   uint64
	// totalCost is that of all entries, and totalWeight that of all children.
	totalCost   int64
	totalWeight float64
}

type child[Value any] struct {
	node[Value]
	// weight is that of the entry with which the child got its turn.
	weight float64
	// finishTime is the virtual time at which the next entry is due. turnIndex breaks ties.
	finishTime float64
	turnIndex  uint64
	heapIndex  int
}

func newWeightedNode[ID comparable, Value any](classifyEntry func(*Entry[Value]) (ID, float64), newChildNode func() node[Value]) node[Value] {
	return &weightedNode[ID, Value]{classifyEntry: classifyEntry, newChildNode: newChildNode, children: map[ID]*child[Value]{}}
}

func (n *weightedNode[ID, Value]) pushEntry(entry *Entry[Value]) {
	id, _ := n.classifyEntry(entry)
	n.totalCost += entry.Cost
	if existing := n.children[id]; existing != nil {
		existing.pushEntry(entry)
		return
	}
	added := &child[Value]{node: n.newChildNode()}
	added.pushEntry(entry)
	n.assignTurn(added)
	n.children[id] = added
	heap.Push(&n.order, added)
}

func (n *weightedNode[ID, Value]) assignTurn(waiting *child[Value]) {
	next := waiting.peekEntry()
	_, weight := n.classifyEntry(next)
	n.turnCount++
	n.totalWeight, waiting.weight = n.totalWeight+weight-waiting.weight, weight
	waiting.finishTime, waiting.turnIndex = n.virtualTime+float64(next.Cost)/weight, n.turnCount
}

func (n *weightedNode[ID, Value]) estimatePrecedingCost(added *Entry[Value]) float64 {
	id, weight := n.classifyEntry(added)
	if owner := n.children[id]; owner != nil {
		return min(max(owner.estimatePrecedingCost(added), float64(added.Cost))*n.totalWeight/owner.weight, float64(n.totalCost))
	}
	return min(float64(added.Cost)*n.totalWeight/weight, float64(n.totalCost))
}

func (n *weightedNode[ID, Value]) peekEntry() *Entry[Value] {
	if len(n.order) == 0 {
		return nil
	}
	return n.order[0].peekEntry()
}

func (n *weightedNode[ID, Value]) removeEntry(entry *Entry[Value], isServed bool) {
	id, _ := n.classifyEntry(entry)
	owner := n.children[id]
	n.totalCost -= entry.Cost
	if owner.removeEntry(entry, isServed); isServed {
		n.virtualTime = owner.finishTime
	}
	if owner.peekEntry() == nil {
		delete(n.children, id)
		n.totalWeight -= owner.weight
		if heap.Remove(&n.order, owner.heapIndex); len(n.order) == 0 {
			// This keeps the precision of virtualTime.
			n.virtualTime = 0
		}
	} else if isServed {
		n.assignTurn(owner)
		heap.Fix(&n.order, owner.heapIndex)
	}
}

// childHeap implements heap.Interface.
type childHeap[Value any] []*child[Value]

func (h childHeap[Value]) Len() int { return len(h) }

func (h childHeap[Value]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].finishTime, h[j].finishTime), cmp.Compare(h[i].turnIndex, h[j].turnIndex)) < 0
}

func (h childHeap[Value]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *childHeap[Value]) Push(element any) {
	added := element.(*child[Value])
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *childHeap[Value]) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return removed
}
