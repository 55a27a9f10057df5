package wait

import (
	"container/list"
	"context"
	"sync"
)

// ContextCallbacks runs the many callbacks of one context in turn, on one goroutine. context.AfterFunc starts
// a goroutine for each, so the end of a context that all streams share takes one stack for each stream. The zero value is ready.
type ContextCallbacks struct {
	// mutex protects groups and their lists. It is a leaf in the lock order.
	mutex  sync.Mutex
	groups map[<-chan struct{}]*callbackGroup
}

type callbackGroup struct {
	// callbacks has a func() for each callback that has neither started nor been stopped.
	callbacks list.List
	stop      func() bool
}

// AfterFunc is context.AfterFunc for a callback that does not block. Once ctx has ended, stop reports false, even if it has prevented the callback.
func (c *ContextCallbacks) AfterFunc(ctx context.Context, callback func()) (stop func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	group := c.groups[ctx.Done()]
	if group == nil {
		if c.groups == nil {
			c.groups = map[<-chan struct{}]*callbackGroup{}
		}
		group = new(callbackGroup)
		group.stop = context.AfterFunc(ctx, func() { c.runCallbacks(ctx, group) })
		c.groups[ctx.Done()] = group
	}
	element := group.callbacks.PushBack(callback)
	return func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if group.callbacks.Remove(element); group.callbacks.Len() == 0 && group.stop() {
			delete(c.groups, ctx.Done())
		}
		return ctx.Err() == nil
	}
}

func (c *ContextCallbacks) runCallbacks(ctx context.Context, group *callbackGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group.callbacks.Len() > 0 {
		callback := group.callbacks.Remove(group.callbacks.Front()).(func())
		c.mutex.Unlock()
		callback()
		c.mutex.Lock()
	}
	delete(c.groups, ctx.Done())
}
