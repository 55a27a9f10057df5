package storm

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/tools/localcluster"
)

// The mean intervals of an activitySampler. The actual ones are random, because a CPU quota and a member's rate limits are periodic.
const (
	threadSamplingInterval = 200 * time.Millisecond
	gaugeSamplingInterval  = time.Second
)

// timedValue is a measurement and its time.
type timedValue[T any] struct {
	time  time.Duration
	value T
}

// computeMean returns the mean of getNumber over the values up to endTime, or zero if there are none.
func computeMean[T any](values []timedValue[T], endTime time.Duration, getNumber func(T) float64) (mean float64) {
	for index := 0; index < len(values) && values[index].time <= endTime; index++ {
		mean += (getNumber(values[index].value) - mean) / float64(index+1)
	}
	return mean
}

// memberGauges is what a member's metrics say of one moment. A server other than Levee has only isLeader.
type memberGauges struct {
	isLeader        bool
	queuedListCount float64
	// A resource is limited while the member restricts the rate of its bulk work.
	isCPULimited, isDiskLimited, isLinkLimited bool
}

func parseGauges(families exposition.Families) memberGauges {
	isLimited := func(resource string) bool {
		limit := families.SumSeries("levee_admission_rate_limit", resource)
		return limit > 0 && !math.IsInf(limit, 1)
	}
	return memberGauges{
		isLeader: families.SumSeries("etcd_server_is_leader") > 0, queuedListCount: families.SumSeries("levee_list_queued"),
		isCPULimited: isLimited("cpu"), isDiskLimited: isLimited("disk"), isLinkLimited: isLimited("link"),
	}
}

// memberActivity holds the samples of one member.
type memberActivity struct {
	// threads is empty for a cluster that the run did not start.
	threads []timedValue[localcluster.ThreadStates]
	gauges  []timedValue[memberGauges]
}

// activitySampler samples what the members do during one storm.
type activitySampler struct {
	cancel   context.CancelFunc
	samplers sync.WaitGroup
	// members is indexed like sample.members. It belongs to the samplers until stopSampling.
	members []memberActivity
}

// startActivitySampler returns a sampler that the caller must stop.
func (s *session) startActivitySampler(ctx context.Context) *activitySampler {
	endpoints := s.getMemberEndpoints()
	sampler := &activitySampler{members: make([]memberActivity, len(endpoints))}
	ctx, sampler.cancel = context.WithCancel(ctx)
	repeatSample := func(meanInterval time.Duration, takeSample func()) {
		sampler.samplers.Go(func() {
			for takeSample(); wait.SleepFor(ctx, meanInterval/2+rand.N(meanInterval)) == nil; {
				takeSample()
			}
		})
	}
	for index, endpoint := range endpoints {
		activity := &sampler.members[index]
		repeatSample(gaugeSamplingInterval, func() {
			// A member that does not answer has no sample.
			startTime := s.clock.GetTime()
			if families, err := readMetrics(ctx, s.metricsClient, endpoint); err == nil {
				activity.gauges = append(activity.gauges, timedValue[memberGauges]{startTime, parseGauges(families)})
			}
		})
		if s.cluster != nil {
			member := s.cluster.GetMembers()[index]
			repeatSample(threadSamplingInterval, func() {
				activity.threads = append(activity.threads, timedValue[localcluster.ThreadStates]{s.clock.GetTime(), member.ReadThreadStates()})
			})
		}
	}
	return sampler
}

func (a *activitySampler) stopSampling() []memberActivity {
	a.cancel()
	a.samplers.Wait()
	return a.members
}

// getMemberEndpoints returns a slice that is indexed like sample.members.
func (s *session) getMemberEndpoints() []string {
	if s.cluster != nil {
		return s.cluster.GetEndpoints()
	}
	return s.getAllEndpoints()
}
