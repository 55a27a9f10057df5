package rpc

import (
	"sync"

	"levee.example/levee/internal/base/stack"
)

// handlerPool reuses the goroutines of handlers, whose stacks have already grown.
type handlerPool struct {
	// mutex protects idle, which has a channel for each parked goroutine. No other mutex is taken under it.
	mutex sync.Mutex
	idle  []chan *Stream
}

const maxIdleHandlerCount = 256

func (p *handlerPool) startHandler(stream *Stream) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runHandlers(stream)
		return
	}
	next := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	next <- stream
}

func (p *handlerPool) runHandlers(stream *Stream) {
	stack.GrowTo8KiB()
	for next := make(chan *Stream, 1); ; stream = <-next {
		if stream.handleRequest == nil {
			stream.runHandler()
		} else {
			stream.handleRequests()
		}
		p.mutex.Lock()
		if len(p.idle) >= maxIdleHandlerCount {
			p.mutex.Unlock()
			return
		}
		p.idle = append(p.idle, next)
		p.mutex.Unlock()
	}
}
