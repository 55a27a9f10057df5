package execute

import (
	"context"
	"sync"

	"levee.example/levee/internal/resource/admission"
)

// abandonedWrites keeps the window of proposed writes whose callers have left, because they are still applied.
type abandonedWrites struct {
	node Node
	gate *admission.Gate

	mutex sync.Mutex
	calls []*admission.Call
	// isRunning means that the one goroutine of finishCalls exists.
	isRunning bool
}

func (a *abandonedWrites) addCall(call *admission.Call) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.calls = append(a.calls, call); !a.isRunning {
		a.isRunning = true
		go a.finishCalls()
	}
}

// finishCalls waits for the log before each call. A read ends within the request timeout, or when the node stops.
func (a *abandonedWrites) finishCalls() {
	for calls := a.takeCalls(); len(calls) > 0; calls = a.takeCalls() {
		outcome := admission.Late
		if a.node.WaitLinearizable(context.Background()) != nil {
			outcome = admission.Unserved
		}
		for _, call := range calls {
			a.gate.Finish(call, outcome)
		}
	}
}

func (a *abandonedWrites) takeCalls() (calls []*admission.Call) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	calls, a.calls, a.isRunning = a.calls, nil, len(a.calls) > 0
	return calls
}
