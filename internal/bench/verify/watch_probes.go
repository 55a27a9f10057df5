package verify

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/tools/localcluster"
)

// watchProbe is a watch on one member that requires a leader, and that is read without delay.
type watchProbe struct {
	session *Session
	member  *localcluster.Member
	stream  *record.WatchStream
	isEnded atomic.Bool
}

func openWatchProbes(ctx context.Context, session *Session, members []*localcluster.Member) (probes []*watchProbe, closeProbes func()) {
	ctx, cancel := context.WithCancel(record.RequireLeader(ctx))
	var receivers sync.WaitGroup
	for _, member := range members {
		watch := history.Watch{Keys: history.KeyRange{Start: session.GetKey("probe")}}
		probe := &watchProbe{session: session, member: member, stream: session.GetClient(member.ClientURL).OpenWatchStream(ctx, watch)}
		probes = append(probes, probe)
		receivers.Go(func() {
			for isOpen := true; isOpen; {
				_, isOpen = probe.stream.ReceiveResponse()
			}
			probe.isEnded.Store(true)
		})
	}
	return probes, func() {
		cancel()
		receivers.Wait()
	}
}

// checkWatchProbes records an incident for each probe that neither reaches the newest revision nor ends within the recovery timeout.
func checkWatchProbes(ctx context.Context, probes []*watchProbe) {
	var checks sync.WaitGroup
	for _, probe := range probes {
		checks.Go(func() { probe.checkProgress(ctx) })
	}
	checks.Wait()
}

func (p *watchProbe) checkProgress(ctx context.Context) {
	revision, timeout := p.session.GetNewestRevision(), p.session.options.RecoveryTimeout
	for deadline := p.session.GetTime() + timeout; !p.isEnded.Load() && !p.stream.HasReached(revision) && !p.member.IsPaused(); {
		if p.session.GetTime() > deadline {
			p.session.RecordIncident(history.IncidentWatchStuck,
				fmt.Sprintf("a watch on %s that requires a leader has neither reached revision %d nor ended within %v", p.member.Name, revision, timeout))
			return
		}
		if p.stream.RequestProgress(); wait.SleepFor(ctx, progressRequestInterval) != nil {
			return
		}
	}
}
