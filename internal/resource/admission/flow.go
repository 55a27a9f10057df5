package admission

import "levee.example/levee/internal/resource/fairqueue"

// flow is one kind of request of one class: its steps, or its sends. Flows are served in the order of virtualTime.
type flow struct {
	class Class
	// virtualTime is the flow's use of limited resources, in seconds, divided by its weight.
	virtualTime float64
	// expectedCost is charged when a request is granted, for each of its units. A request
	// waits only for the resources that it is expected to use.
	expectedCost cost
	// freeWorkerCount is the number of further requests that may run.
	freeWorkerCount int
	// The cost of each of requests is its number of units: the size of a send in bytes, or 1 for a step.
	requests *fairqueue.Queue[grant]
}

// grant is the answer to a waiting request.
type grant struct {
	// chargedCost is set before notify runs, under the Scheduler's mutex.
	chargedCost cost
	notify      func()
}
