package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/grpccall"
)

// A reader with more input gets a low priority after each refusalsPerYield refusals.
const refusalsPerYield = 4

// admitStream is the http2.Handler of a connection, so it runs on the reader.
func (c *connection) admitStream(opened *http2.Stream) {
	if c.isProtocolAssumed && !isGRPCRequest(opened.GetRequest().Fields) {
		// An unanswered stream gets REFUSED_STREAM. After GOAWAY, its client repeats the request at once on a new connection.
		c.transport.Load().Drain()
		return
	}
	call := grpccall.NewCall(opened)
	if call == nil {
		c.recordRefusal()
		return
	}
	method := c.server.methodsByName[call.GetMethodName()]
	if method == nil {
		call.Refuse(c.server.newUnimplementedError(call.GetMethodName()))
		c.recordRefusal()
		return
	}
	if c.divertCall(call, opened.GetID(), method) {
		return
	}
	var backlogRefusal error
	if method.CheckBacklog != nil {
		backlogRefusal = method.CheckBacklog(c.clientID, call.GetTimeout())
	}
	if backlogRefusal != nil && method.IsRefusable == nil {
		var record activity.Call
		c.startCall(&record, method, call.GetMetadata)
		call.Refuse(c.endCall(&record, method, backlogRefusal))
		c.recordRefusal()
		return
	}
	s := &Stream{connection: c, method: method, id: opened.GetID(), transport: call, openTime: c.server.getRunningTime()}
	s.raiseProxiedWindows()
	c.startCall(&s.call, method, call.GetMetadata)
	isAccepted := call.Accept((*streamAccount)(s))
	if !isAccepted && s.waitForAdmission() {
		isAccepted = call.Accept((*streamAccount)(s))
	}

	c.mutex.Lock()
	if isAccepted {
		c.streams[s.id] = s
	} else {
		s.releaseMemoryLocked()
	}
	isQueued, streamLimit := s.state == streamQueued, c.updateStreamLimitLocked(s)
	c.mutex.Unlock()
	if streamLimit != 0 {
		c.transport.Load().AdvertiseStreamLimit(streamLimit)
	}
	if !isAccepted {
		call.Refuse(c.endCall(&s.call, method, s.newAdmissionError()))
		c.recordRefusal()
		return
	}
	c.requestSweep()
	if c.server.goroutines.Add(1); isQueued {
		s.socketDelay, _ = c.measureSocketBacklog()
	}
	switch {
	case backlogRefusal != nil:
		s.refuseIfRefusable(backlogRefusal, isQueued)
		c.recordRefusal()
	case isQueued:
		opened.NotifyReadable(s.scheduleQueuedWrite)
	default:
		go s.runHandler()
	}
}

// refuseIfRefusable waits without a goroutine for the start of the request. Unless Method.IsRefusable, the call then proceeds.
func (s *Stream) refuseIfRefusable(refusal error, isQueued bool) {
	s.connection.mutex.Lock()
	s.startReceiveTimeoutLocked()
	s.connection.mutex.Unlock()
	s.transport.GetStream().NotifyReadable(func() {
		switch {
		case s.transport.MatchesRequest(s.method.IsRefusable) && s.tryMarkFinished():
			s.finishCall(refusal)
		case isQueued:
			s.scheduleQueuedWrite()
		default:
			go s.runHandler()
		}
	})
}

// tryMarkFinished reports false if the sweeper has already ended s, which is then a queued write.
func (s *Stream) tryMarkFinished() (wasUnfinished bool) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	wasUnfinished, s.state = s.state != streamFinished, streamFinished
	return wasUnfinished
}

// newUnimplementedError has the texts of grpc-go, which clients match.
func (s *Server) newUnimplementedError(fullName string) error {
	separatorIndex := strings.LastIndexByte(fullName, '/')
	if separatorIndex < 1 || fullName[0] != '/' {
		return status.Errorf(codes.Unimplemented, "malformed method name: %.128q", fullName)
	}
	for servedName := range s.methodsByName {
		if strings.HasPrefix(servedName, fullName[:separatorIndex+1]) {
			return status.Errorf(codes.Unimplemented, "unknown method %.128s for service %s", fullName[separatorIndex+1:], fullName[1:separatorIndex])
		}
	}
	return status.Errorf(codes.Unimplemented, "unknown service %.128s", fullName[1:separatorIndex])
}

// tryAdmitLocked charges a new stream, and selects its state. It neither waits nor preempts.
func (s *Stream) tryAdmitLocked() bool {
	if s.needsIdleMemory() && !s.tryReserveIdleMemoryLocked() {
		return false
	}
	if !s.method.isWrite() {
		return s.tryReserveHandlerLocked()
	}
	if s.connection.writes.shouldQueueNext() {
		return s.tryQueueLocked() || s.tryReserveHandlerLocked()
	}
	return s.tryReserveHandlerLocked() || s.tryQueueLocked()
}

// waitForAdmission follows a failure of tryAdmitLocked, and reports whether the stream now has its memory.
func (s *Stream) waitForAdmission() bool {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// deniedBytes is zero if the connection has ended.
	if s.memory.deniedBytes == 0 || s.needsIdleMemory() {
		return false
	}
	return s.reserveOrPauseLocked(s.tryAdmitLocked) || s.waitForHealthCheckLocked()
}

// waitForHealthCheckLocked queues a health check that is its connection's only stream. Otherwise a flood of checks
// would take all memory that is freed. It stops the connection's reader, and releases connection.mutex meanwhile.
func (s *Stream) waitForHealthCheckLocked() (isReserved bool) {
	c, pool, sizeBytes := s.connection, s.method.Pools.Streams, s.memory.fixedBytes+s.method.getRunningBytes()
	if pool != c.server.options.Plan.Health.Streams || s.method.Kind != Unary || len(c.streams) > 0 || c.isClosed {
		return false
	}
	// The pool serves the clients that hold nothing first.
	s.memory.tryResize(0)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.pauseTimeout)
	reservation, err := pool.ReserveWithoutTimeout(ctx, c.clientID, sizeBytes)
	cancel()
	if c.mutex.Lock(); err != nil {
		return false
	}
	s.memory.charge = charge{reservation: reservation, reservedBytes: sizeBytes}
	return s.tryReserveHandlerLocked()
}

// newAdmissionError counts a refusal in the pool that had no memory for the stream.
func (s *Stream) newAdmissionError() error {
	if s.needsIdleMemory() {
		return s.method.Pools.IdleStreams.RefuseCall()
	}
	return s.method.Pools.Streams.RefuseCall()
}

// recordRefusal runs on the reader. A client that waits for its answers is not part of a flood, and is not delayed.
func (c *connection) recordRefusal() {
	if c.refusalCount++; c.refusalCount%refusalsPerYield != 0 {
		return
	}
	if t := c.transport.Load(); t.readEndOffset-t.readStartOffset >= socketio.SmallBufferBytes || getQueuedBytes(c.rawSocket, queryReceiveQueue) > 0 {
		c.server.refusedReaders.yieldProcessor(c.server.ctx)
	}
}
