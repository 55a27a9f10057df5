package follow

import (
	"sync"

	"levee.example/levee/internal/storage/mvcc"
)

const maxQueuedAuthCheckCount = 64

// authCheckQueue has the last check of each status, by ascending revision, so that a change of users delays no earlier event. It is safe for concurrent use.
type authCheckQueue struct {
	mutex  sync.Mutex
	checks []*authCheck
}

// addCheck replaces the last check if that has the same status, or the queue is full.
func (q *authCheckQueue) addCheck(check *authCheck) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count := len(q.checks); count == maxQueuedAuthCheckCount || count > 0 && compareAuthStatuses(check.status, q.checks[count-1].status) == nil {
		q.checks = q.checks[:count-1]
	}
	q.checks = append(q.checks, check)
}

// findCheck returns the first check that covers revision, or nil. It removes the earlier ones.
func (q *authCheckQueue) findCheck(revision mvcc.Revision) *authCheck {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.checks) > 0; q.checks = q.checks[1:] {
		if q.checks[0].revision >= revision {
			return q.checks[0]
		}
	}
	return nil
}
