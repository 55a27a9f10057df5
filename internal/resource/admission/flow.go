package admission

import (
	"container/list"

	"levee.example/levee/internal/resource/budget"
)

// flow is one kind of request of one class: its steps, or its sends. Flows are served in the
// order of virtualTime, and the clients of a flow in turn.
type flow struct {
	class Class
	// virtualTime is the flow's use of limited resources, in seconds, divided by its weight.
	virtualTime float64
	// expectedCost is charged when a request is granted, for each of its units. A request
	// waits only for the resources that it is expected to use.
	expectedCost cost
	// freeWorkerCount is the number of further requests that may run.
	freeWorkerCount int

	// rotation holds one *clientQueue for each client that has requests.
	rotation     list.List
	queues       map[budget.ClientID]*clientQueue
	requestCount int
}

type clientQueue struct {
	client          budget.ClientID
	requests        list.List
	rotationElement *list.Element
}

// request waits in a flow.
type request struct {
	// unitCount is the size of a send in bytes, or 1 for a step.
	unitCount int
	// chargedCost is set before granted is closed.
	chargedCost cost
	granted     chan struct{}
	// queue is nil once the request has left the flow.
	queue   *clientQueue
	element *list.Element
}

func (f *flow) addRequest(client budget.ClientID, unitCount int) *request {
	queue := f.queues[client]
	if queue == nil {
		queue = &clientQueue{client: client}
		queue.rotationElement = f.rotation.PushBack(queue)
		f.queues[client] = queue
	}
	added := &request{unitCount: unitCount, granted: make(chan struct{}), queue: queue}
	added.element = queue.requests.PushBack(added)
	f.requestCount++
	return added
}

// popRequest requires requestCount > 0.
func (f *flow) popRequest() *request {
	queue := f.rotation.Front().Value.(*clientQueue)
	next := queue.requests.Front().Value.(*request)
	f.rotation.MoveToBack(queue.rotationElement)
	f.removeRequest(next)
	return next
}

func (f *flow) removeRequest(removed *request) {
	queue := removed.queue
	queue.requests.Remove(removed.element)
	removed.queue = nil
	f.requestCount--
	if queue.requests.Len() == 0 {
		f.rotation.Remove(queue.rotationElement)
		delete(f.queues, queue.client)
	}
}
