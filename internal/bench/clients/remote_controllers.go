package clients

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// handshakeTimeout is how long an accepted connection has to answer as a joined process.
	handshakeTimeout = 10 * time.Second
	// remoteCallTimeout ends a run that has lost a machine. TCP would retransmit for a quarter of an hour.
	remoteCallTimeout = time.Minute
)

// RemoteControllers is the coordinator's handle of the processes that JoinRun
// has connected. Its methods are those of one Process that runs all controllers.
type RemoteControllers struct {
	clock     Clock
	processes []remoteProcess
}

type remoteProcess struct {
	client  *rpc.Client
	address net.Addr
}

// AcceptControllers waits until processCount processes have joined, and closes
// listener. The caller must call Close.
func AcceptControllers(ctx context.Context, listener net.Listener, processCount int, clock Clock, logProgress func(format string, arguments ...any)) (*RemoteControllers, error) {
	defer func() { _ = listener.Close() }()
	stop := context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer stop()
	remote := &RemoteControllers{clock: clock}
	for len(remote.processes) < processCount {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			remote.Close()
			return nil, fmt.Errorf("%d of %d client processes have joined at %s: %w", len(remote.processes), processCount, listener.Addr(), err)
		}
		process := remoteProcess{client: rpc.NewClient(connection), address: connection.RemoteAddr()}
		handshakeCtx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		cpuCount, err := callClient[int](handshakeCtx, process.client, "GetCPUCount", None{})
		cancel()
		if err != nil {
			logProgress("%s is not a client process: %v", process.address, err)
			_ = process.client.Close()
			continue
		}
		remote.processes = append(remote.processes, process)
		logProgress("client process %d of %d has joined from %s, with %d CPUs", len(remote.processes), processCount, process.address, cpuCount)
	}
	return remote, nil
}

// Close ends the connections, upon which the processes exit.
func (r *RemoteControllers) Close() {
	for _, process := range r.processes {
		_ = process.client.Close() // The error says only that the connection had ended.
	}
}

// callAllProcesses calls method concurrently, and returns the replies by process index.
func callAllProcesses[Reply any](ctx context.Context, r *RemoteControllers, method string, newArgument func(index int) any) ([]Reply, error) {
	replies := make([]Reply, len(r.processes))
	ctx, cancel := context.WithTimeout(ctx, remoteCallTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index, process := range r.processes {
		group.Go(func() (err error) {
			if replies[index], err = callClient[Reply](ctx, process.client, method, newArgument(index)); err != nil {
				return fmt.Errorf("client process at %s: %w", process.address, err)
			}
			return nil
		})
	}
	return replies, group.Wait()
}

func newNone(int) any { return None{} }

// StartControllers gives each process an equal share of the controllers.
func (r *RemoteControllers) StartControllers(ctx context.Context, config Config, startTime time.Duration) error {
	_, err := callAllProcesses[None](ctx, r, "StartControllers", func(index int) any {
		return ControllerShare{Config: config, Index: index, Count: len(r.processes), SendTime: r.clock.GetTime(), StartTime: startTime}
	})
	return err
}

// PollReaders returns the progress of all controllers towards requiredRevision.
func (r *RemoteControllers) PollReaders(ctx context.Context, requiredRevision int64) (total ReaderUpdate, err error) {
	updates, err := callAllProcesses[ReaderUpdate](ctx, r, "PollControllers", func(int) any {
		return ControllerPoll{RequiredRevision: requiredRevision, SendTime: r.clock.GetTime()}
	})
	for _, update := range updates {
		total.ListedCount += update.ListedCount
		total.LastListTime = max(total.LastListTime, update.LastListTime)
		total.CurrentCount += update.CurrentCount
		total.ListedBytes += update.ListedBytes
		total.CPUTime += update.CPUTime
	}
	return total, err
}

// TakeReaderProblems returns the controllers' problems since its last call.
func (r *RemoteControllers) TakeReaderProblems(ctx context.Context) (total Problems, err error) {
	replies, err := callAllProcesses[Problems](ctx, r, "TakeProblems", newNone)
	for _, problems := range replies {
		total.AddProblems(problems)
	}
	return total, err
}

// FinishReaders stops the controllers, and returns their records.
func (r *RemoteControllers) FinishReaders(ctx context.Context) (total ReaderResult, err error) {
	results, err := callAllProcesses[ReaderResult](ctx, r, "FinishControllers", newNone)
	for _, result := range results {
		total.Lists = append(total.Lists, result.Lists...)
		total.Watches = append(total.Watches, result.Watches...)
		total.RelistCount += result.RelistCount
		total.Problems.AddProblems(result.Problems)
	}
	return total, err
}
