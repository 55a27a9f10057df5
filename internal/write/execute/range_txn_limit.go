package execute

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/write/apply"
)

const (
	// overdueTxnAge is the time from its admission after which an unapplied Txn shows a backlog.
	overdueTxnAge = time.Second
	// backlogSlotCount Txns fit in maxUnappliedCostBytes, whatever their estimates should have been.
	backlogSlotCount = maxUnappliedCostBytes / apply.MaxEstimatedCostBytes
)

// rangeTxnLimit admits the Txns with a range and a low estimate, which lacks the keys of unapplied Puts.
// It limits their number only during a backlog, because it would otherwise limit them for each commit.
type rangeTxnLimit struct {
	slots chan struct{}

	mutex        sync.Mutex
	overdueCount int
	// backlogEnded is closed while overdueCount is zero.
	backlogEnded chan struct{}
}

func newRangeTxnLimit() *rangeTxnLimit {
	limit := &rangeTxnLimit{slots: make(chan struct{}, backlogSlotCount), backlogEnded: make(chan struct{})}
	close(limit.backlogEnded)
	return limit
}

// admitTxn waits for up to txnQueueTimeout. The caller calls release when its Txn is applied, or has failed.
func (l *rangeTxnLimit) admitTxn(ctx context.Context) (release func(), err error) {
	hasSlot, err := l.waitForSlot(ctx)
	if err != nil {
		return nil, err
	}
	markOverdue := sync.OnceFunc(func() { l.addOverdueTxns(1) })
	timer := time.AfterFunc(overdueTxnAge, markOverdue)
	return func() {
		if !timer.Stop() {
			markOverdue()
			l.addOverdueTxns(-1)
		}
		if hasSlot {
			<-l.slots
		}
	}, nil
}

// waitForSlot returns without one if there is no backlog.
func (l *rangeTxnLimit) waitForSlot(ctx context.Context) (hasSlot bool, err error) {
	l.mutex.Lock()
	backlogEnded, hasBacklog := l.backlogEnded, l.overdueCount > 0
	l.mutex.Unlock()
	if !hasBacklog {
		return false, nil
	}
	select {
	case l.slots <- struct{}{}:
		return true, nil
	case <-backlogEnded:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	case <-time.After(txnQueueTimeout):
		return false, errTxnQueueTimeout
	}
}

func (l *rangeTxnLimit) addOverdueTxns(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.overdueCount == 0 {
		l.backlogEnded = make(chan struct{})
	}
	if l.overdueCount += count; l.overdueCount == 0 {
		close(l.backlogEnded)
	}
}
