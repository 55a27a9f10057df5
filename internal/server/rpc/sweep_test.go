package rpc

import "testing"

func TestSweepDoesNotWaitForALockedConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, echoMessage)
	locked := &connection{server: server.server}
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	locked.isClosed = true
	locked.requestSweep()
	startCount := server.server.sweepCount.Load()
	waitUntil(t, func() bool { return server.server.sweepCount.Load() > startCount+2 && locked.isSweepRequested.Load() })
}
