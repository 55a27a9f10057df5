// Package fairqueue is the order in which requests get anything that is limited: by the
// priority of their tenant, then by the tenant's weight, and then in turns among its clients.
//
// Each class of work has a Queue for each thing that it waits for. Package admission weighs the classes against each other.
package fairqueue

import (
	"math"

	"levee.example/levee/internal/resource/budget"
)

// Request describes what waits in a Queue.
type Request struct {
	Client budget.ClientID
	// Cost is positive, in a unit that all requests of the queue share.
	Cost int64

	// Only a key-ordered queue uses the fields below. It retains Key.
	Key []byte
	// IsResumed marks work that has already begun, which precedes new work of its tenant.
	IsResumed bool
}

// Entry is a request in a Queue.
type Entry[Value any] struct {
	Request
	Tenant Tenant
	Value  Value

	isQueued bool
	// The fields below belong to the entry's fifoNode or sweepNode.
	previous, next           *Entry[Value]
	sweepIndex, arrivalIndex uint64
}

// node is one level of a Queue.
type node[Value any] interface {
	pushEntry(entry *Entry[Value])
	// peekEntry returns the next entry to serve, or nil.
	peekEntry() *Entry[Value]
	// removeEntry takes the result of peekEntry if isServed, and otherwise any entry of the node.
	removeEntry(entry *Entry[Value], isServed bool)
	// estimatePrecedingCost returns the cost that the node would serve before added.
	estimatePrecedingCost(added *Entry[Value]) float64
}

// Queue is a weighted fair queue. It keeps nothing for a tenant or a client without requests. It is not safe for concurrent use.
type Queue[Value any] struct {
	root       node[Value]
	entryCount int
	// probe saves EstimatePrecedingCost an allocation.
	probe Entry[Value]
}

// NewQueue returns a queue in which the clients of a tenant have equal shares, and the requests of a client keep their order.
func NewQueue[Value any]() *Queue[Value] {
	return newTenantQueue(func() node[Value] {
		return newWeightedNode(
			func(entry *Entry[Value]) (budget.ClientID, float64) { return entry.Client, 1 },
			func() node[Value] { return &fifoNode[Value]{} })
	})
}

// resumedWeight is high enough that work ends faster than new work begins, although it resumes hundreds of times.
const resumedWeight = 1024

// NewKeyOrderedQueue returns a queue that serves the requests of a tenant in circular order of
// their keys, so that those which leave it together read the same data.
func NewKeyOrderedQueue[Value any]() *Queue[Value] {
	return newTenantQueue(func() node[Value] {
		return newWeightedNode(func(entry *Entry[Value]) (bool, float64) {
			if entry.IsResumed {
				return true, resumedWeight
			}
			return false, 1
		}, newSweepNode[Value])
	})
}

func newTenantQueue[Value any](newTenantNode func() node[Value]) *Queue[Value] {
	classifyByPriority := func(entry *Entry[Value]) (Priority, float64) {
		return entry.Tenant.Priority, math.Pow(priorityRatio, float64(entry.Tenant.Priority))
	}
	classifyByTenant := func(entry *Entry[Value]) (string, float64) {
		return entry.Tenant.Name, float64(max(entry.Tenant.Weight, 1))
	}
	return &Queue[Value]{root: newWeightedNode(classifyByPriority, func() node[Value] { return newWeightedNode(classifyByTenant, newTenantNode) })}
}

// GetLength returns the number of entries.
func (q *Queue[Value]) GetLength() int { return q.entryCount }

// PushRequest adds a request of tenant.
func (q *Queue[Value]) PushRequest(tenant Tenant, request Request, value Value) *Entry[Value] {
	entry := &Entry[Value]{Request: request, Tenant: tenant, Value: value, isQueued: true}
	q.root.pushEntry(entry)
	q.entryCount++
	return entry
}

// EstimatePrecedingCost returns the cost that would be served before a new request of client. It assumes that the
// waiting clients use their whole shares meanwhile, up to the cost of all entries.
func (q *Queue[Value]) EstimatePrecedingCost(tenant Tenant, client budget.ClientID, cost int64) int64 {
	q.probe = Entry[Value]{Request: Request{Client: client, Cost: cost}, Tenant: tenant}
	return int64(q.root.estimatePrecedingCost(&q.probe))
}

// PeekEntry returns what PopEntry would, or nil if the queue is empty.
func (q *Queue[Value]) PeekEntry() *Entry[Value] { return q.root.peekEntry() }

// PopEntry serves the next entry. The queue must not be empty.
func (q *Queue[Value]) PopEntry() *Entry[Value] {
	entry := q.root.peekEntry()
	q.removeEntry(entry, true)
	return entry
}

// CancelEntry removes entry at no cost to its tenant, and reports whether it was still in the queue.
func (q *Queue[Value]) CancelEntry(entry *Entry[Value]) (wasQueued bool) {
	if wasQueued = entry.isQueued; wasQueued {
		q.removeEntry(entry, false)
	}
	return wasQueued
}

func (q *Queue[Value]) removeEntry(entry *Entry[Value], isServed bool) {
	q.root.removeEntry(entry, isServed)
	entry.isQueued = false
	q.entryCount--
}
