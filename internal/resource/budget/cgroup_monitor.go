package budget

import (
	"log/slog"
	"time"

	"levee.example/levee/internal/base/cgroupstat"
)

// cgroupMonitor follows the limits of the process's cgroup, and measures the cgroup that holds the lowest one.
type cgroupMonitor struct {
	logger *slog.Logger
	// own is zero if the process has no cgroup.
	own cgroupstat.Cgroup
	// limits is the result of the last successful read, at limitsReadTime.
	limits         cgroupstat.Limits
	limitsReadTime time.Time
	// isFailing means that the last measurement failed, and that its error was logged.
	isFailing bool
}

func newCgroupMonitor(logger *slog.Logger) *cgroupMonitor {
	own, err := cgroupstat.FindOwn("memory")
	if err != nil {
		logger.Info("cannot find the cgroup, so only the process's own memory is monitored", "error", err)
	}
	return &cgroupMonitor{logger: logger, own: own, limits: getAbsentLimits()}
}

// measureCgroup returns zero memory if the cgroup cannot be read.
func (m *cgroupMonitor) measureCgroup() (memory cgroupstat.Memory, limits cgroupstat.Limits) {
	if m.own == (cgroupstat.Cgroup{}) {
		return memory, m.limits
	}
	err := m.refreshLimits()
	if err == nil {
		memory, err = m.limits.Holder.ReadMemory()
	}
	if err != nil && !m.isFailing {
		m.logger.Warn("cannot read the cgroup, so only the process's own memory is monitored", "error", err)
	}
	m.isFailing = err != nil
	return memory, m.limits
}

func (m *cgroupMonitor) refreshLimits() error {
	if time.Since(m.limitsReadTime) < monitorInterval {
		return nil
	}
	limits, err := m.own.ReadLimits()
	if err != nil {
		return err
	}
	m.limits, m.limitsReadTime = limits, time.Now()
	return nil
}
