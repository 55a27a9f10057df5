package fairqueue

// fifoNode serves its entries in the order of their arrival.
type fifoNode[Value any] struct {
	first, last *Entry[Value]
	totalCost   int64
}

func (n *fifoNode[Value]) pushEntry(entry *Entry[Value]) {
	if entry.previous = n.last; n.last == nil {
		n.first = entry
	} else {
		n.last.next = entry
	}
	n.last = entry
	n.totalCost += entry.Cost
}

func (n *fifoNode[Value]) estimatePrecedingCost(*Entry[Value]) float64 { return float64(n.totalCost) }

func (n *fifoNode[Value]) peekEntry() *Entry[Value] { return n.first }

func (n *fifoNode[Value]) removeEntry(entry *Entry[Value], _ bool) {
	if entry.previous == nil {
		n.first = entry.next
	} else {
		entry.previous.next = entry.next
	}
	if entry.next == nil {
		n.last = entry.previous
	} else {
		entry.next.previous = entry.previous
	}
	entry.previous, entry.next = nil, nil
	n.totalCost -= entry.Cost
}
