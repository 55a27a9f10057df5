package admission

import (
	"context"
	"time"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// RequestSend is WaitToSend without a goroutine. It calls notify at the grant, which can be during this call. notify must not block or
// use the Scheduler. ctx gives only the tenant, so a caller that ends must call cancel, which has no effect after the grant.
func (s *Scheduler) RequestSend(ctx context.Context, class Class, client budget.ClientID, sizeBytes int, notify func()) (cancel func()) {
	requests, tenant := s.sendFlows[class].requests, fairqueue.GetTenant(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := requests.PushRequest(tenant, fairqueue.Request{Client: client, Cost: int64(sizeBytes)}, grant{notify: notify})
	s.dispatchLocked(time.Now())
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		requests.CancelEntry(entry)
	}
}
