package clients

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"time"
)

// handshakeTimeout is how long an accepted connection has to answer as a joined process.
const handshakeTimeout = 10 * time.Second

// Role is the kind of clients that a joined process runs.
type Role string

// The roles of a joined process.
const (
	RoleControllers Role = "controllers"
	RoleWatchers    Role = "watchers"
	RoleHeartbeats  Role = "heartbeats"
)

// JoinedProcesses holds a pool for each role that has processes which called JoinRun.
type JoinedProcesses map[Role]*ProcessPool

// AcceptProcesses waits until processCounts[role] processes of each role have joined,
// and closes listener. The caller must call Close.
func AcceptProcesses(ctx context.Context, listener net.Listener, processCounts map[Role]int, logProgress func(format string, arguments ...any)) (JoinedProcesses, error) {
	defer func() { _ = listener.Close() }()
	stop := context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer stop()
	joined, totalCount := JoinedProcesses{}, 0
	for role, processCount := range processCounts {
		if totalCount += processCount; processCount > 0 {
			joined[role] = &ProcessPool{}
		}
	}
	for joinedCount := 0; joinedCount < totalCount; {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			joined.Close()
			return nil, fmt.Errorf("%d of %d client processes have joined at %s: %w", joinedCount, totalCount, listener.Addr(), err)
		}
		client := rpc.NewClient(connection)
		// The error of Close says only that the connection had ended.
		process := poolProcess{name: "at " + connection.RemoteAddr().String(), client: client, close: func() { _ = client.Close() }}
		handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		description, err := callClient[ProcessDescription](handshakeCtx, client, "DescribeProcess", None{})
		cancel()
		pool := joined[description.Role]
		if err == nil && (pool == nil || len(pool.processes) == processCounts[description.Role]) {
			err = fmt.Errorf("the run has its %d processes with role %q", processCounts[description.Role], description.Role)
		}
		if err != nil {
			logProgress("%s is not accepted as a client process: %v", connection.RemoteAddr(), err)
			process.close()
			continue
		}
		pool.processes, joinedCount = append(pool.processes, process), joinedCount+1
		logProgress("client process %d of %d has joined from %s, with %d CPUs for %s", joinedCount, totalCount, connection.RemoteAddr(), description.CPUCount, description.Role)
	}
	return joined, nil
}

// Close ends the processes.
func (j JoinedProcesses) Close() {
	for _, pool := range j {
		pool.Close()
	}
}
