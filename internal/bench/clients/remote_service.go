package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/tools/localcluster"
)

// RemoteService is what a joined process offers to the coordinator of a run, in
// the form that net/rpc requires. It takes only the parameters of the clients of its
// role. Those of RoleHeartbeats write the run's heartbeat keys, and the others only read.
type RemoteService struct {
	options    JoinOptions
	local      Service
	isFinished atomic.Bool

	// mutex protects clockSamples.
	mutex        sync.Mutex
	clockSamples []clockSample
}

var errNotStarted = errors.New("neither StartControllers nor StartWatchers was called")

// JoinOptions configures JoinRun.
type JoinOptions struct {
	// SharesProcess leaves the threads and the garbage collector as they are, because the process has other work.
	SharesProcess bool
	Role          Role
	// ConnectTimeout limits the wait for the coordinator to listen.
	ConnectTimeout time.Duration
	// Certificate is used if the run's endpoints use TLS.
	Certificate localcluster.Certificate
}

// JoinRun connects to the coordinator at address, which may begin to listen
// later, and runs a share of its clients. It returns when that run ends.
func JoinRun(ctx context.Context, address string, options JoinOptions) error {
	if roles := []Role{RoleControllers, RoleWatchers, RoleHeartbeats}; !slices.Contains(roles, options.Role) {
		return fmt.Errorf("role (%q) must be one of %q", options.Role, roles)
	}
	connection, err := dialCoordinator(ctx, address, options.ConnectTimeout)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	defer stop()
	service := &RemoteService{options: options}
	if err := ServeService(ctx, connection, connection, func(ctx context.Context) any {
		service.local.ctx, service.local.sharesProcess = ctx, options.SharesProcess
		return service
	}); err != nil || service.isFinished.Load() {
		return err
	}
	return errors.Join(fmt.Errorf("the connection to %s ended before the run was complete", address), ctx.Err())
}

func dialCoordinator(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return connection, nil
		}
		if wait.SleepFor(ctx, retryInterval) != nil {
			return nil, fmt.Errorf("no coordinator within %s: %w", timeout, err)
		}
	}
}

// ProcessDescription is a joined process's answer to the coordinator's first call.
type ProcessDescription struct {
	Role     Role
	CPUCount int
}

// DescribeProcess returns this process's role, and the number of CPUs of its machine.
func (s *RemoteService) DescribeProcess(_ None, description *ProcessDescription) error {
	*description = ProcessDescription{Role: s.options.Role, CPUCount: runtime.NumCPU()}
	return nil
}

// StartControllers schedules a share of the controllers, and does not wait for them.
func (s *RemoteService) StartControllers(share Share, _ *None) error {
	return s.startShare(RoleControllers, share, s.local.startControllerShare)
}

// StartWatchers starts a share of the long-lived watchers, and does not wait for them.
func (s *RemoteService) StartWatchers(share Share, _ *None) error {
	return s.startShare(RoleWatchers, share, s.local.startWatcherShare)
}

func (s *RemoteService) startShare(role Role, share Share, startClients func(share Share, localProcessCount int) error) error {
	if role != s.options.Role {
		return fmt.Errorf("this process has role %q, not %q", s.options.Role, role)
	}
	if share.Index < 0 || share.Index >= share.Count || len(share.Config.Endpoints) == 0 || s.local.readers.Load() != nil && !s.isFinished.Load() {
		return fmt.Errorf("share %d of %d with %d endpoints is invalid, or another share is running", share.Index, share.Count, len(share.Config.Endpoints))
	}
	if share.Config.Certificate != (localcluster.Certificate{}) {
		// A joined process reads no file that the coordinator names.
		if share.Config.Certificate = s.options.Certificate; share.Config.Certificate == (localcluster.Certificate{}) {
			return errors.New("the cluster uses TLS, so join needs --cacert, --cert and --key")
		}
	}
	if err := share.Config.Traffic.Validate(); err != nil {
		return err
	}
	// The machines' wall clocks may differ by any amount.
	share.Config.Epoch = time.Now().Round(0).Add(-share.SendTime)
	s.mutex.Lock()
	s.clockSamples = nil
	s.mutex.Unlock()
	s.isFinished.Store(false)
	return startClients(share, 1)
}

// PollReaders returns the readers' progress.
func (s *RemoteService) PollReaders(poll ReaderPoll, update *ReaderUpdate) error {
	group := s.local.readers.Load()
	if group == nil {
		return errNotStarted
	}
	group.clockOffset.Store(int64(s.addClockSample(poll.SendTime, group.clock)))
	*update = group.getUpdate(poll.RequiredRevision)
	return nil
}

// TakeReaderProblems returns the readers' problems since its last call.
func (s *RemoteService) TakeReaderProblems(_ None, problems *Problems) error {
	if s.local.readers.Load() == nil {
		return errNotStarted
	}
	return s.local.TakeReaderProblems(None{}, problems)
}

// RequestProgress calls Service.RequestProgress.
func (s *RemoteService) RequestProgress(_ None, _ *None) error {
	if s.local.readers.Load() == nil {
		return errNotStarted
	}
	return s.local.RequestProgress(None{}, nil)
}

// FinishReaders stops the readers, and returns their records. The start
// times of the lists are in the coordinator's time, and never too late.
func (s *RemoteService) FinishReaders(_ None, result *ReaderResult) error {
	group := s.local.readers.Load()
	if group == nil {
		return errNotStarted
	}
	*result = group.stopReaders()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range result.Lists {
		result.Lists[i].StartTime = computeEarliestCoordinatorTime(s.clockSamples, result.Lists[i].StartTime)
	}
	for i := range result.ConsistentReads {
		record := &result.ConsistentReads[i].Record
		record.StartTime = computeEarliestCoordinatorTime(s.clockSamples, record.StartTime)
	}
	s.isFinished.Store(true)
	return nil
}

// clockSample is a call, sent at a time of the coordinator's clock and received at a time of the local one.
type clockSample struct{ sendTime, receiveTime time.Duration }

// offsetSampleCount polls give the offset between the two clocks. The least delayed of them decides.
const offsetSampleCount = 50

// addClockSample returns what must be added to clock to get a lower bound of the coordinator's time.
func (s *RemoteService) addClockSample(sendTime time.Duration, clock Clock) (offset time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	receiveTime := clock.GetTime()
	s.clockSamples = append(s.clockSamples, clockSample{sendTime: sendTime, receiveTime: receiveTime})
	return computeEarliestCoordinatorTime(s.clockSamples[max(0, len(s.clockSamples)-offsetSampleCount):], receiveTime) - receiveTime
}

// maxClockDrift bounds the relative speed of two monotonic clocks. NTP slews each by at most 500 ppm.
const maxClockDrift = 0.001

// computeEarliestCoordinatorTime returns a lower bound of the coordinator's time
// at localTime. A list that is stale at that bound is certainly stale.
func computeEarliestCoordinatorTime(samples []clockSample, localTime time.Duration) (bound time.Duration) {
	for _, sample := range samples {
		elapsed := localTime - sample.receiveTime
		bound = max(bound, sample.sendTime+elapsed-time.Duration(maxClockDrift*float64(elapsed.Abs())))
	}
	return bound
}
