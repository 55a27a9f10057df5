package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// logTailSizeBytes is how much of a member's log an error message quotes.
const logTailSizeBytes = 2048

// Member is one server, which may be started and stopped any number of times.
// Its methods are safe for concurrent use. Its exported fields may change only
// in Options.ConfigureMember, except that ExtraArguments and ExtraEnvironment
// may also change between starts.
type Member struct {
	Index            int
	Name             string
	ClientURL        string
	ListenPeerURL    string
	AdvertisePeerURL string
	DataDirectory    string
	// LogPath receives the standard output and standard error of every start.
	LogPath          string
	ExtraArguments   []string
	ExtraEnvironment []string

	cluster             *Cluster
	initialCluster      string
	initialClusterState string
	isReplacement       bool
	// isRemoved is set when the member leaves the cluster or the cluster is
	// closed. Start fails from then on.
	isRemoved atomic.Bool
	// pausedProcessID is the process that Pause has stopped, or zero after Resume.
	pausedProcessID atomic.Int64

	// mutex protects the fields below.
	mutex sync.Mutex
	// cgroup is nil without memory cgroups, and after close.
	cgroup memoryCgroup
	// diskCgroup is nil until the first call of SetDiskLimit.
	diskCgroup diskCgroup
	// cpuCgroup is nil until the first call of SetCPULimit.
	cpuCgroup cpuCgroup
	// process is the latest process, which may have exited, or nil.
	process *process
	// earlierUsage holds the cumulative counters of the processes before it.
	earlierUsage Usage
}

// Start starts the member's process, and does not wait until it serves.
func (m *Member) Start() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRemoved.Load() {
		return fmt.Errorf("start %s: the member was removed", m.Name)
	}
	if m.process != nil && !m.process.hasExited() {
		return fmt.Errorf("start %s: process %d is still running", m.Name, m.process.id)
	}
	options := &m.cluster.options
	command := options.Command
	if options.MemoryLimitFlag != "" && options.MemoryLimitBytes > 0 {
		command = append(slices.Clip(command), fmt.Sprintf("%s=%d", options.MemoryLimitFlag, options.MemoryLimitBytes))
	}
	// Like XDG_STATE_HOME, the default witness directory would have the record of an earlier member with the same ports. etcd has no such flag.
	hasWitnessFlag := slices.ContainsFunc(command, func(argument string) bool { return strings.HasPrefix(argument, "--witness-directory") })
	if slices.Contains(command, "serve") && !hasWitnessFlag {
		command = append(slices.Clip(command), "--witness-directory="+filepath.Clean(m.DataDirectory)+".witness")
	}
	arguments := slices.Concat(command, []string{
		"--name=" + m.Name,
		"--data-dir=" + m.DataDirectory,
		"--listen-client-urls=" + m.ClientURL,
		"--advertise-client-urls=" + m.ClientURL,
		"--listen-peer-urls=" + m.ListenPeerURL,
		"--initial-advertise-peer-urls=" + m.AdvertisePeerURL,
		"--initial-cluster=" + m.initialCluster,
		"--initial-cluster-state=" + m.initialClusterState,
	}, m.cluster.certificate.formatMemberArguments(), options.ExtraArguments, m.ExtraArguments)
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "ETCD_") })
	environment := slices.Concat(inherited, []string{"XDG_STATE_HOME=" + m.GetStateHome()}, options.ExtraEnvironment, m.ExtraEnvironment)
	started, err := startProcess(arguments, environment, m.LogPath, m.addToCgroupsLocked)
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	if m.process != nil {
		m.earlierUsage.addCounters(m.process.getUsage())
	}
	m.process = started
	return nil
}

// GetStateHome returns the member's XDG_STATE_HOME. In the user's own, a later member with the same ports would find this one's files.
func (m *Member) GetStateHome() string { return filepath.Clean(m.DataDirectory) + ".state" }

func (m *Member) getCgroupsLocked() []processCgroup {
	return slices.DeleteFunc([]processCgroup{m.diskCgroup, m.cpuCgroup, m.cgroup}, func(cgroup processCgroup) bool { return cgroup == nil })
}

func (m *Member) addToCgroupsLocked(processID int) error {
	for _, cgroup := range m.getCgroupsLocked() {
		if err := cgroup.addProcess(processID); err != nil {
			return err
		}
	}
	return nil
}

func (m *Member) getProcess() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

// IsRunning reports whether the member has a process, paused or not.
func (m *Member) IsRunning() bool { return m.GetProcessID() != 0 }

// GetProcessID returns the ID of the member's process, or 0 if it has none.
func (m *Member) GetProcessID() int {
	if current := m.getProcess(); current != nil && !current.hasExited() {
		return current.id
	}
	return 0
}

// GetExitError returns an error, with the end of the log, if the latest process
// has exited although neither Stop nor Kill was called. Otherwise it returns nil.
func (m *Member) GetExitError() error {
	current := m.getProcess()
	if current == nil || !current.hasExited() || current.isExitRequested.Load() {
		return nil
	}
	return fmt.Errorf("%s exited (%s); its log ends with:\n%s", m.Name, current.state, m.ReadLogTail())
}

// ReadLogTail returns the last lines of the member's log, or the read error's text.
func (m *Member) ReadLogTail() string {
	file, err := os.Open(m.LogPath)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	// The seek fails, and leaves the offset at zero, if the log is shorter than the tail.
	_, _ = file.Seek(-logTailSizeBytes, io.SeekEnd)
	tail, err := io.ReadAll(io.LimitReader(file, logTailSizeBytes))
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

// Stop sends SIGTERM and waits for the process to exit. If ctx ends first, it
// kills the process and returns an error. It does nothing without a process.
func (m *Member) Stop(ctx context.Context) error {
	current := m.getProcess()
	if current == nil {
		return nil
	}
	if err := current.terminate(ctx, syscall.SIGTERM); err != nil {
		return errors.Join(fmt.Errorf("stop %s with SIGTERM: %w", m.Name, err), m.Kill())
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to exit. It does nothing without a process.
func (m *Member) Kill() error {
	if current := m.getProcess(); current != nil {
		return current.terminate(context.Background(), syscall.SIGKILL)
	}
	return nil
}

// Pause suspends the process with SIGSTOP.
func (m *Member) Pause() error {
	m.pausedProcessID.Store(int64(m.GetProcessID()))
	return m.sendSignal(syscall.SIGSTOP)
}

// IsPaused reports whether the member's process is between Pause and Resume.
func (m *Member) IsPaused() bool {
	processID := m.GetProcessID()
	return processID != 0 && int64(processID) == m.pausedProcessID.Load()
}

// Resume continues a paused process.
func (m *Member) Resume() error {
	m.pausedProcessID.Store(0)
	return m.sendSignal(syscall.SIGCONT)
}

func (m *Member) sendSignal(signal syscall.Signal) error {
	current := m.getProcess()
	if current == nil || current.hasExited() {
		return fmt.Errorf("send signal %q to %s: the member is not running", signal, m.Name)
	}
	return current.sendSignal(signal)
}

// ThrottleDisk limits the member's reads and its writes to bytesPerSecond each. Zero removes the limit.
func (m *Member) ThrottleDisk(bytesPerSecond uint64) error {
	return m.SetDiskLimit(DiskLimit{ReadBytesPerSecond: bytesPerSecond, WriteBytesPerSecond: bytesPerSecond})
}

// SetDiskLimit replaces the member's limit. Under cgroup v1 it covers direct and
// synchronous I/O, but not background writeback.
func (m *Member) SetDiskLimit(limit DiskLimit) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cgroup == nil {
		return fmt.Errorf("throttle the disk of %s: the member has no cgroup", m.Name)
	}
	if m.diskCgroup == nil {
		if m.diskCgroup, err = m.cgroup.openDiskCgroup(); err != nil {
			return fmt.Errorf("create the disk cgroup of %s: %w", m.Name, err)
		}
		if err := m.addRunningProcessLocked(m.diskCgroup); err != nil {
			return err
		}
	}
	return m.diskCgroup.setDiskLimit(m.cluster.options.DataDirectory, limit)
}

// SetCPULimit replaces the member's CPU quota, whether the member runs or not. Zero is unlimited.
func (m *Member) SetCPULimit(limitCores float64) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cgroup == nil {
		return fmt.Errorf("limit the CPU time of %s: the member has no cgroup", m.Name)
	}
	if m.cpuCgroup == nil {
		if m.cpuCgroup, err = m.cgroup.openCPUCgroup(); err != nil {
			return fmt.Errorf("create the CPU cgroup of %s: %w", m.Name, err)
		}
		if err := m.addRunningProcessLocked(m.cpuCgroup); err != nil {
			return err
		}
	}
	if err := m.cpuCgroup.setCPUQuota(int64(math.Ceil(limitCores * cpuPeriodMicroseconds))); err != nil {
		return fmt.Errorf("limit %s to %g cores: %w", m.Name, limitCores, err)
	}
	return nil
}

func (m *Member) addRunningProcessLocked(cgroup processCgroup) error {
	if m.process == nil || m.process.hasExited() {
		return nil
	}
	return cgroup.addProcess(m.process.id)
}

// SetMemoryLimit changes the hard limit of the member's cgroup, whether the member runs or not.
func (m *Member) SetMemoryLimit(limitBytes int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cgroup == nil {
		return fmt.Errorf("set the memory limit of %s: the member has no cgroup", m.Name)
	}
	return m.cgroup.setMemoryLimit(limitBytes)
}

// close kills the process and removes the member's cgroups.
func (m *Member) close() error {
	m.isRemoved.Store(true)
	var closeErrors []error
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.diskCgroup != nil {
		// A process cannot exit before its throttled I/O completes.
		closeErrors = append(closeErrors, m.diskCgroup.setDiskLimit(m.cluster.options.DataDirectory, DiskLimit{}))
	}
	if m.process != nil {
		closeErrors = append(closeErrors, m.process.terminate(context.Background(), syscall.SIGKILL))
	}
	for _, cgroup := range m.getCgroupsLocked() {
		closeErrors = append(closeErrors, cgroup.remove())
	}
	m.cgroup, m.diskCgroup, m.cpuCgroup = nil, nil, nil
	return errors.Join(closeErrors...)
}
