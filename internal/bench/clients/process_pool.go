package clients

import (
	"context"
	"fmt"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// poolCallTimeout ends a run that has lost a machine. TCP would retransmit for a quarter of an hour.
	poolCallTimeout = time.Minute
	// maxConnectionsPerProcess keeps a process of watchers below common limits on file descriptors.
	maxConnectionsPerProcess = 5000
)

// ProcessPool is the coordinator's handle of the processes that share the watchers,
// the controllers or the heartbeats of a run. They are its children, or have called JoinRun.
type ProcessPool struct {
	// clock is set when the shares start.
	clock     Clock
	processes []poolProcess
}

type poolProcess struct {
	name   string
	client *rpc.Client
	close  func()
}

// GetWatcherProcessCount returns the number of processes that the watchers need.
func (c Config) GetWatcherProcessCount() int {
	connectionCount := c.Traffic.WatcherCount / c.Traffic.WatchersPerStream
	if c.Traffic.UsesStockWatchers {
		connectionCount = c.Traffic.WatcherCount * len(c.Endpoints)
	}
	return 1 + (connectionCount-1)/maxConnectionsPerProcess
}

// StartProcessPool starts processCount children with command. The caller must call Close.
func StartProcessPool(command []string, processCount int) (*ProcessPool, error) {
	pool := &ProcessPool{}
	for index := range processCount {
		child, err := StartProcess(command)
		if err != nil {
			pool.Close()
			return nil, err
		}
		pool.processes = append(pool.processes, poolProcess{name: fmt.Sprint(index), client: child.client, close: child.Close})
	}
	return pool, nil
}

// Close ends the processes.
func (p *ProcessPool) Close() {
	for _, process := range p.processes {
		process.close()
	}
}

// callAllProcesses calls method concurrently, and returns the replies by process index.
func callAllProcesses[Reply any](ctx context.Context, p *ProcessPool, method string, newArgument func(index int) any) ([]Reply, error) {
	replies := make([]Reply, len(p.processes))
	ctx, cancel := context.WithTimeout(ctx, poolCallTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index, process := range p.processes {
		group.Go(func() (err error) {
			if replies[index], err = callClient[Reply](ctx, process.client, method, newArgument(index)); err != nil {
				return fmt.Errorf("client process %s: %w", process.name, err)
			}
			return nil
		})
	}
	return replies, group.Wait()
}

func newNone(int) any { return None{} }

func (p *ProcessPool) startShares(ctx context.Context, method string, template Share) error {
	p.clock = NewClock(template.Config.Epoch)
	_, err := callAllProcesses[None](ctx, p, method, func(index int) any {
		share := template
		share.Index, share.Count, share.SendTime = index, len(p.processes), p.clock.GetTime()
		return share
	})
	return err
}

// StartWatchers gives each process an equal share of the watchers.
func (p *ProcessPool) StartWatchers(ctx context.Context, config Config, afterRevision int64) error {
	return p.startShares(ctx, "StartWatchers", Share{Config: config, AfterRevision: afterRevision})
}

// StartControllers gives each process an equal share of the controllers.
func (p *ProcessPool) StartControllers(ctx context.Context, config Config, startTime time.Duration) error {
	return p.startShares(ctx, "StartControllers", Share{Config: config, StartTime: startTime})
}

// PollReaders returns the progress of all readers towards requiredRevision.
func (p *ProcessPool) PollReaders(ctx context.Context, requiredRevision int64) (total ReaderUpdate, err error) {
	updates, err := callAllProcesses[ReaderUpdate](ctx, p, "PollReaders", func(int) any {
		return ReaderPoll{RequiredRevision: requiredRevision, SendTime: p.clock.GetTime()}
	})
	for _, update := range updates {
		total.addUpdate(update)
	}
	return total, err
}

// TakeReaderProblems returns the readers' problems since its last call.
func (p *ProcessPool) TakeReaderProblems(ctx context.Context) (total Problems, err error) {
	replies, err := callAllProcesses[Problems](ctx, p, "TakeReaderProblems", newNone)
	for _, problems := range replies {
		total.AddProblems(problems)
	}
	return total, err
}

// RaisePriority calls Service.RaisePriority in every process.
func (p *ProcessPool) RaisePriority(ctx context.Context) error {
	_, err := callAllProcesses[None](ctx, p, "RaisePriority", newNone)
	return err
}

// RequestProgress calls Service.RequestProgress in every process.
func (p *ProcessPool) RequestProgress(ctx context.Context) error {
	_, err := callAllProcesses[None](ctx, p, "RequestProgress", newNone)
	return err
}

// FinishReaders stops the readers, and returns their records.
func (p *ProcessPool) FinishReaders(ctx context.Context) (total ReaderResult, err error) {
	results, err := callAllProcesses[ReaderResult](ctx, p, "FinishReaders", newNone)
	for _, result := range results {
		total.addResult(result)
	}
	return total, err
}
