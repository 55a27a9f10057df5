package storm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/tools/localcluster"
)

// Breakdown shows where the time of one storm went.
type Breakdown struct {
	// The times of the controllers' steps count from the start of the storm. Streamed and Paginated divide Listed.
	Arrived   Distribution `json:"arrived"`
	Listed    Distribution `json:"listed"`
	Streamed  Distribution `json:"streamed"`
	Paginated Distribution `json:"paginated"`
	Current   Distribution `json:"current"`
	// CatchUp is the time from the end of a controller's list until it is first current.
	CatchUp     Distribution `json:"catch_up"`
	PageLatency Latency      `json:"page_latency,omitzero"`
	// WindowSeconds is the time until 90% of the controllers were current, or else the whole storm.
	WindowSeconds float64           `json:"window_seconds"`
	Members       []MemberBreakdown `json:"members"`
	// These cover the window too. ClientCores are those of the writer, the watchers and the controllers.
	ClientCores float64 `json:"client_cores"`
	IdleCores   float64 `json:"idle_cores"`
	// Last is the tenth of the controllers that became current last, or all that never did if those are more.
	All  ControllerGroup `json:"all_controllers"`
	Last ControllerGroup `json:"last_controllers"`
}

// Distribution gives the times by which half, 90% and all of Count controllers had finished a step. Each is nil if that never happened.
type Distribution struct {
	Count         int      `json:"count"`
	FinishedCount int      `json:"finished"`
	P50Seconds    *float64 `json:"p50_seconds"`
	P90Seconds    *float64 `json:"p90_seconds"`
	LastSeconds   *float64 `json:"last_seconds"`
}

// newDistribution takes a function that reports false for a controller that has not finished.
func newDistribution(controllers []clients.ControllerTimeline, getTime func(clients.ControllerTimeline) (time.Duration, bool)) Distribution {
	var seconds []float64
	for _, controller := range controllers {
		if finishTime, isFinished := getTime(controller); isFinished {
			seconds = append(seconds, finishTime.Seconds())
		}
	}
	slices.Sort(seconds)
	getPercentile := func(percent int) *float64 {
		if rank := (len(controllers)*percent + 99) / 100; rank > 0 && rank <= len(seconds) {
			return &seconds[rank-1]
		}
		return nil
	}
	return Distribution{Count: len(controllers), FinishedCount: len(seconds), P50Seconds: getPercentile(50), P90Seconds: getPercentile(90), LastSeconds: getPercentile(100)}
}

// MemberBreakdown holds one member's means over Breakdown.WindowSeconds.
type MemberBreakdown struct {
	IsLeader bool `json:"leader"`
	// CPULimitCores is zero without a quota.
	CPULimitCores float64 `json:"cpu_limit_cores,omitempty"`
	// For a cluster that the run did not start, UserCores includes KernelCores, and the threads and the disk are not measured.
	UserCores   float64 `json:"user_cores"`
	KernelCores float64 `json:"kernel_cores"`
	// CPUWaitThreads wait for a core or for the quota, and DiskWaitThreads are blocked in the kernel.
	CPUWaitThreads          float64 `json:"cpu_wait_threads"`
	DiskWaitThreads         float64 `json:"disk_wait_threads"`
	DiskReadBytesPerSecond  float64 `json:"disk_read_bytes_per_second"`
	DiskWriteBytesPerSecond float64 `json:"disk_write_bytes_per_second"`
	// The controllers measure these. IdleFraction is the part of the time in which none of them had a stream or a page open there.
	ListBytesPerSecond  float64 `json:"list_bytes_per_second"`
	WatchBytesPerSecond float64 `json:"watch_bytes_per_second"`
	OpenListCount       float64 `json:"open_lists"`
	IdleFraction        float64 `json:"idle_fraction"`
	// Levee's metrics give the lists that wait for a slot, and the parts of the time in which each resource limited bulk work.
	QueuedListCount     float64 `json:"queued_lists"`
	CPULimitedFraction  float64 `json:"cpu_limited_fraction"`
	DiskLimitedFraction float64 `json:"disk_limited_fraction"`
	LinkLimitedFraction float64 `json:"link_limited_fraction"`

	// The remaining figures cover the whole storm.
	PageLatency     Latency `json:"page_latency,omitzero"`
	FailedListCount int64   `json:"failed_list_calls"`
	// ReadAmplification divides the bytes read from disk by the size of all current values after compression.
	ReadAmplification float64 `json:"read_amplification"`
}

// ControllerGroup holds the means of some controllers. A step that has not finished counts until the end of the storm.
type ControllerGroup struct {
	Count          int     `json:"count"`
	PaginatedCount int     `json:"paginated"`
	SlowCount      int     `json:"slow"`
	RestartedCount int     `json:"restarted"`
	ListedBytes    float64 `json:"listed_bytes"`
	// These four add up to the time at which a controller is current. ReadingSeconds is a slow controller's
	// own time, and ListWaitSeconds the rest of its list.
	ArrivalSeconds  float64 `json:"arrival_seconds"`
	ReadingSeconds  float64 `json:"reading_seconds"`
	ListWaitSeconds float64 `json:"list_wait_seconds"`
	CatchUpSeconds  float64 `json:"catch_up_seconds"`
	// ListSeconds is the time of the streams and pages on each member, and WatchCounts the number of watch streams there.
	ListSeconds []float64 `json:"list_seconds_by_member"`
	WatchCounts []int     `json:"watches_by_member"`
}

// summarizeControllers takes, for each member, its index among the controllers' endpoints or -1.
func summarizeControllers(controllers []clients.ControllerTimeline, endpointIndexes []int, stormDuration time.Duration) ControllerGroup {
	group := ControllerGroup{Count: len(controllers), ListSeconds: make([]float64, len(endpointIndexes)), WatchCounts: make([]int, len(endpointIndexes))}
	weight := 1 / float64(len(controllers))
	for _, controller := range controllers {
		group.PaginatedCount += int(getIndicator(controller.IsPaginated))
		group.SlowCount += int(getIndicator(controller.ReadingDuration > 0))
		group.RestartedCount += min(1, controller.RestartedListCount)
		group.ListedBytes += weight * float64(controller.ListedBytes)
		listEndTime := cmp.Or(controller.ListEndTime, stormDuration)
		listDuration := max(0, listEndTime-controller.ArrivalTime)
		readingDuration := min(controller.ReadingDuration, listDuration)
		group.ArrivalSeconds += weight * controller.ArrivalTime.Seconds()
		group.ReadingSeconds += weight * readingDuration.Seconds()
		group.ListWaitSeconds += weight * (listDuration - readingDuration).Seconds()
		group.CatchUpSeconds += weight * (cmp.Or(controller.CurrentTime, stormDuration) - listEndTime).Seconds()
		for memberIndex, endpointIndex := range endpointIndexes {
			if endpointIndex >= 0 {
				group.ListSeconds[memberIndex] += weight * controller.ListDurations[endpointIndex].Seconds()
				group.WatchCounts[memberIndex] += int(getIndicator(controller.WatchMemberIndex == endpointIndex))
			}
		}
	}
	return group
}

// getIndicator returns 1 for true and 0 for false.
func getIndicator(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

// newControllerBreakdown sets the fields that follow from the controllers alone. endpointIndexes is as for summarizeControllers.
func newControllerBreakdown(controllers []clients.ControllerTimeline, endpointIndexes []int, stormDuration time.Duration) *Breakdown {
	type timeline = clients.ControllerTimeline
	getListEndTime := func(c timeline) (time.Duration, bool) { return c.ListEndTime, c.ListEndTime != 0 }
	selectLists := func(isPaginated bool) []timeline {
		return slices.DeleteFunc(slices.Clone(controllers), func(c timeline) bool { return c.IsPaginated != isPaginated })
	}
	breakdown := &Breakdown{
		Arrived:   newDistribution(controllers, func(c timeline) (time.Duration, bool) { return c.ArrivalTime, c.ArrivalTime <= stormDuration }),
		Listed:    newDistribution(controllers, getListEndTime),
		Streamed:  newDistribution(selectLists(false), getListEndTime),
		Paginated: newDistribution(selectLists(true), getListEndTime),
		Current:   newDistribution(controllers, func(c timeline) (time.Duration, bool) { return c.CurrentTime, c.CurrentTime != 0 }),
		CatchUp:   newDistribution(controllers, func(c timeline) (time.Duration, bool) { return c.CurrentTime - c.ListEndTime, c.CurrentTime != 0 }),
		All:       summarizeControllers(controllers, endpointIndexes, stormDuration),
	}
	breakdown.WindowSeconds = *cmp.Or(breakdown.Current.P90Seconds, new(stormDuration.Seconds()))
	ordered := slices.SortedFunc(slices.Values(controllers), func(a, b timeline) int {
		return cmp.Compare(cmp.Or(a.CurrentTime, math.MaxInt64), cmp.Or(b.CurrentTime, math.MaxInt64))
	})
	breakdown.Last = summarizeControllers(ordered[min(len(ordered)*9/10, breakdown.Current.FinishedCount):], endpointIndexes, stormDuration)
	return breakdown
}

// measureBreakdown requires a sample at or after storm.endTime.
func (r *stormRun) measureBreakdown(storm round, timelines clients.Timelines, activities []memberActivity) *Breakdown {
	var endpointIndexes []int
	for _, endpoint := range r.getMemberEndpoints() {
		endpointIndexes = append(endpointIndexes, slices.Index(r.config.GetControllerEndpoints(), endpoint))
	}
	breakdown := newControllerBreakdown(timelines.Controllers, endpointIndexes, storm.endTime-storm.startTime)
	firstIndex := r.findSampleIndex(storm.startTime)
	window := r.samples[firstIndex : r.findSampleIndex(storm.startTime+time.Duration(breakdown.WindowSeconds*float64(time.Second)))+1]
	first, last, final := window[0], window[len(window)-1], r.findSample(storm.endTime)
	seconds := max(last.time-first.time, pollInterval).Seconds()
	breakdown.ClientCores, breakdown.IdleCores = last.getClientCPUTimeSince(first).Seconds()/seconds, (last.host.idleSeconds-first.host.idleSeconds)/seconds

	var valueBytes float64
	for _, sizeBytes := range r.collectValueSizes() {
		valueBytes += float64(sizeBytes)
	}
	pageLatencies := clients.NewLatencyHistogram()
	for _, snapshot := range timelines.PageLatencies {
		pageLatencies.Merge(hdrhistogram.Import(snapshot))
	}
	breakdown.PageLatency = SummarizeLatency(pageLatencies)
	for index, endpointIndex := range endpointIndexes {
		member := MemberBreakdown{CPULimitCores: r.options.Cluster.CPULimitCores}
		if r.slowFollower != nil && r.slowFollower.Index == index {
			member.CPULimitCores = r.options.SlowFollowerCores
		}
		if index < len(first.members) {
			member.addUsage(first.members[index], last.members[index], seconds)
			member.ReadAmplification = float64(final.members[index].DiskReadBytes-first.members[index].DiskReadBytes) / max(1, valueBytes/r.options.Traffic.CompressionRatio)
		}
		member.addActivity(activities[index], last.time)
		if endpointIndex >= 0 && len(first.controllers.Members) > 0 {
			member.addCalls(window, endpointIndex, seconds)
			member.PageLatency = SummarizeLatency(hdrhistogram.Import(timelines.PageLatencies[endpointIndex]))
			member.FailedListCount = final.controllers.Members[endpointIndex].FailedListCount
		}
		breakdown.Members = append(breakdown.Members, member)
	}
	return breakdown
}

func (m *MemberBreakdown) addUsage(first, last localcluster.Usage, seconds float64) {
	m.KernelCores = (last.KernelCPUTime - first.KernelCPUTime).Seconds() / seconds
	m.UserCores = (last.CPUTime-first.CPUTime).Seconds()/seconds - m.KernelCores
	m.DiskReadBytesPerSecond = float64(last.DiskReadBytes-first.DiskReadBytes) / seconds
	m.DiskWriteBytesPerSecond = float64(last.DiskWriteBytes-first.DiskWriteBytes) / seconds
}

// addActivity must follow addUsage.
func (m *MemberBreakdown) addActivity(activity memberActivity, endTime time.Duration) {
	runnableCount := computeMean(activity.threads, endTime, func(s localcluster.ThreadStates) float64 { return float64(s.RunnableCount) })
	m.CPUWaitThreads = max(0, runnableCount-m.UserCores-m.KernelCores)
	m.DiskWaitThreads = computeMean(activity.threads, endTime, func(s localcluster.ThreadStates) float64 { return float64(s.UninterruptibleCount) })
	m.IsLeader = computeMean(activity.gauges, endTime, func(g memberGauges) float64 { return getIndicator(g.isLeader) }) > 0.5
	m.QueuedListCount = computeMean(activity.gauges, endTime, func(g memberGauges) float64 { return g.queuedListCount })
	m.CPULimitedFraction = computeMean(activity.gauges, endTime, func(g memberGauges) float64 { return getIndicator(g.isCPULimited) })
	m.DiskLimitedFraction = computeMean(activity.gauges, endTime, func(g memberGauges) float64 { return getIndicator(g.isDiskLimited) })
	m.LinkLimitedFraction = computeMean(activity.gauges, endTime, func(g memberGauges) float64 { return getIndicator(g.isLinkLimited) })
}

func (m *MemberBreakdown) addCalls(window []sample, endpointIndex int, seconds float64) {
	for _, sample := range window {
		openCount := sample.controllers.Members[endpointIndex].OpenListCount
		m.OpenListCount += float64(openCount) / float64(len(window))
		m.IdleFraction += getIndicator(openCount == 0) / float64(len(window))
	}
	// The counters of a storm's controllers begin at zero.
	calls := window[len(window)-1].controllers.Members[endpointIndex]
	m.ListBytesPerSecond, m.WatchBytesPerSecond = float64(calls.ListBytes)/seconds, float64(calls.WatchBytes)/seconds
}
