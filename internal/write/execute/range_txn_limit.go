package execute

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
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
	slots *fairqueue.Semaphore

	mutex        sync.Mutex
	overdueCount int
	// backlog is valid while overdueCount is positive, and ends when that returns to zero.
	backlog    context.Context
	endBacklog context.CancelFunc
}

func newRangeTxnLimit() *rangeTxnLimit {
	return &rangeTxnLimit{slots: fairqueue.NewSemaphore(backlogSlotCount)}
}

// admitTxn waits for up to txnQueueTimeout. The caller calls release when its Txn is applied, or has failed.
func (l *rangeTxnLimit) admitTxn(ctx context.Context, client budget.ClientID) (release func(), err error) {
	hasSlot, err := l.waitForSlot(ctx, client)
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
			l.slots.Release(1)
		}
	}, nil
}

// waitForSlot returns without one if there is no backlog.
func (l *rangeTxnLimit) waitForSlot(ctx context.Context, client budget.ClientID) (hasSlot bool, err error) {
	l.mutex.Lock()
	backlog, hasBacklog := l.backlog, l.overdueCount > 0
	l.mutex.Unlock()
	if !hasBacklog {
		return false, nil
	}
	queueContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(backlog, cancel)()
	err = acquireApplyCapacity(queueContext, l.slots, fairqueue.Request{Client: client, Cost: 1})
	if err != nil && backlog.Err() != nil {
		return false, ctx.Err()
	}
	return err == nil, err
}

func (l *rangeTxnLimit) addOverdueTxns(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.overdueCount == 0 {
		l.backlog, l.endBacklog = context.WithCancel(context.Background())
	}
	if l.overdueCount += count; l.overdueCount == 0 {
		l.endBacklog()
	}
}
