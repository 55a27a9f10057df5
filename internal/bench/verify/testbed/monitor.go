package testbed

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	monitorInterval = 100 * time.Millisecond
	metricsTimeout  = time.Second
)

// memberState is what the monitor knows of one member.
type memberState struct {
	// isExitExpected is set from a kill, a removal or a reported exit until the next start.
	isExitExpected bool
	// isCorrupt is set from CorruptDisk until the directory is replaced. Such a
	// member may exit when it finds the damage, and is restarted.
	isCorrupt        bool
	isOverBudget     bool
	earlierSnapshots int64
	// currentSnapshots is the last value that the running process reported.
	currentSnapshots int64
}

// monitor watches for unexpected exits and for memory above the budget.
type monitor struct {
	cancel  context.CancelFunc
	stopped sync.WaitGroup

	// mutex protects the fields below, and serializes the starts of members.
	mutex           sync.Mutex
	states          map[*localcluster.Member]*memberState
	incidents       []history.Incident
	peakMemoryBytes int64
}

func (t *Testbed) startMonitor() {
	ctx, cancel := context.WithCancel(context.Background())
	t.monitor.cancel, t.monitor.states = cancel, map[*localcluster.Member]*memberState{}
	t.monitor.stopped.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(monitorInterval) {
			t.inspectMembers()
		}
	})
}

func (t *Testbed) stopMonitor() {
	t.monitor.cancel()
	t.monitor.stopped.Wait()
}

// updateState calls update with the monitor's mutex held.
func (t *Testbed) updateState(member *localcluster.Member, update func(*memberState)) {
	t.monitor.mutex.Lock()
	defer t.monitor.mutex.Unlock()
	if t.monitor.states[member] == nil {
		t.monitor.states[member] = &memberState{}
	}
	update(t.monitor.states[member])
}

func (t *Testbed) inspectMembers() {
	for _, member := range t.GetMembers() {
		t.updateState(member, func(state *memberState) { t.inspectMemberLocked(member, state) })
	}
}

func (t *Testbed) inspectMemberLocked(member *localcluster.Member, state *memberState) {
	addIncident := func(kind history.IncidentKind, format string, arguments ...any) {
		t.monitor.incidents = append(t.monitor.incidents, history.Incident{Kind: kind, Description: fmt.Sprintf(format, arguments...)})
	}
	// The usage is unreadable for a moment while a process exits.
	if usage, err := member.GetUsage(); err == nil {
		t.monitor.peakMemoryBytes = max(t.monitor.peakMemoryBytes, usage.GetNonReclaimableBytes())
		if !t.options.IsEtcd && !state.isOverBudget && (usage.OOMKillCount > 0 || usage.GetNonReclaimableBytes() > t.options.MemoryBudgetBytes) {
			state.isOverBudget = true
			addIncident(history.IncidentOutOfMemory, "%s has a budget of %d bytes and the usage %+v", member.Name, t.options.MemoryBudgetBytes, usage)
		}
	}
	err := member.GetExitError()
	if err == nil || state.isExitExpected {
		return
	}
	if state.isCorrupt {
		err = startMemberLocked(member, state)
	}
	if err != nil {
		state.isExitExpected = true
		addIncident(history.IncidentExit, "%v", err)
	}
}

func (t *Testbed) startMember(member *localcluster.Member) (err error) {
	t.updateState(member, func(state *memberState) { err = startMemberLocked(member, state) })
	return err
}

func startMemberLocked(member *localcluster.Member, state *memberState) error {
	if member.IsRunning() {
		return nil
	}
	state.earlierSnapshots += state.currentSnapshots
	state.isExitExpected, state.currentSnapshots = false, 0
	return member.Start()
}

// prepareExit collects what would be lost with the member's process.
func (t *Testbed) prepareExit(member *localcluster.Member) error {
	t.CountSnapshots(member)
	t.updateState(member, func(state *memberState) {
		t.inspectMemberLocked(member, state)
		state.isExitExpected = true
	})
	return nil
}

// TakeIncidents returns the incidents since the last call. Their Time is zero.
func (t *Testbed) TakeIncidents() (incidents []history.Incident) {
	t.inspectMembers()
	t.monitor.mutex.Lock()
	defer t.monitor.mutex.Unlock()
	incidents, t.monitor.incidents = t.monitor.incidents, nil
	return incidents
}

// GetPeakMemoryBytes returns the highest sample of any member's non-reclaimable memory.
func (t *Testbed) GetPeakMemoryBytes() int64 {
	t.monitor.mutex.Lock()
	defer t.monitor.mutex.Unlock()
	return t.monitor.peakMemoryBytes
}

// CountSnapshots returns how many snapshots the member has installed over all
// its starts. It misses those of a process that did not answer before it exited.
func (t *Testbed) CountSnapshots(member *localcluster.Member) (count int64) {
	name := "levee_snapshots_installed_total"
	if t.options.IsEtcd {
		name = "etcd_network_snapshot_receive_success"
	}
	value, err := ReadMetric(member, name)
	t.updateState(member, func(state *memberState) {
		if err == nil {
			state.currentSnapshots = int64(value)
		}
		count = state.earlierSnapshots + state.currentSnapshots
	})
	return count
}

// CountAllSnapshots sums CountSnapshots over all members, removed ones included.
func (t *Testbed) CountAllSnapshots() (count int64) {
	for _, member := range t.membersByIndex.Range {
		count += t.CountSnapshots(member.(*localcluster.Member))
	}
	return count
}

// ReadMetric returns the sum of all series of a counter or gauge in the member's /metrics.
func ReadMetric(member *localcluster.Member, name string) (float64, error) {
	families, err := ReadMetrics(member)
	if err != nil {
		return 0, err
	}
	if families[name] == nil {
		return 0, fmt.Errorf("%s has no metric %s", member.Name, name)
	}
	return families.SumSeries(name), nil
}

// ReadMetrics returns the member's /metrics, by name.
func ReadMetrics(member *localcluster.Member) (exposition.Families, error) {
	if !member.IsRunning() {
		return nil, fmt.Errorf("read metrics: %s is not running", member.Name)
	}
	tlsConfig, err := member.NewClientTLS()
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: metricsTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: tlsConfig}}
	return exposition.FetchFamilies(context.Background(), &client, member.ClientURL)
}
