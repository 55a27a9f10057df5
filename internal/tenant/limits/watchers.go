package limits

import (
	"fmt"
	"sync"

	"levee.example/levee/internal/tenant"
)

// watcherCounts covers every name that has a watcher, so that a new tenant's earlier watchers count.
type watcherCounts struct {
	mutex  sync.Mutex
	byName map[string]int64
}

func (w *watcherCounts) getCount(name string) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byName[name]
}

// AddWatcher counts a watcher of name until RemoveWatcher, or returns tenant.ErrLimitExceeded.
func (l *Limiter) AddWatcher(name string) error {
	found := l.getAccounts().byName[name]
	l.watchers.mutex.Lock()
	defer l.watchers.mutex.Unlock()
	if count := l.watchers.byName[name]; found != nil && found.MaxWatcherCount > 0 && count >= int64(found.MaxWatcherCount) {
		found.refusalCounts[Watchers].Add(1)
		return fmt.Errorf("%w: tenant %q has %d watchers on this member, and --max-watchers is %d", tenant.ErrLimitExceeded, name, count, found.MaxWatcherCount)
	}
	l.watchers.byName[name]++
	return nil
}

// RemoveWatcher undoes a successful AddWatcher.
func (l *Limiter) RemoveWatcher(name string) {
	l.watchers.mutex.Lock()
	defer l.watchers.mutex.Unlock()
	if l.watchers.byName[name]--; l.watchers.byName[name] == 0 {
		delete(l.watchers.byName, name)
	}
}
