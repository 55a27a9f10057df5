package spread

import (
	"slices"
	"time"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/reports"
)

const (
	// reportLifetime is how long the leader uses a report, and how long after sending one a member uses its answer.
	reportLifetime = 2500 * time.Millisecond
	// handoverDelay separates the last answer that names one slowest member from the first that names another.
	// The repetition of a stream that the former has refused arrives within it.
	handoverDelay = 2 * reportLifetime
	// slowestRetention is how long a member stays the slowest after it last exceeded getDelayLimit.
	slowestRetention = time.Minute
)

// report is a member's load. Its fields are part of the peer format.
type report struct {
	Delay    time.Duration
	IsActive bool
	// RedirectsCalls means that the member is stopping or behind, and uses up the only repetition of a stream.
	RedirectsCalls bool
}

// answer is the leader's view for one member. Its fields are part of the peer format.
type answer struct {
	// TypicalDelay is the lower median of the other active members. It is valid if HasAlternative.
	TypicalDelay   time.Duration
	HasAlternative bool
	// IsSlowest lets the member refuse streams. No other member has that permission, so the repetition of such a stream is served.
	IsSlowest bool
}

// getDelayLimit returns the delay above which a member is clearly slower than the others.
func (a answer) getDelayLimit() time.Duration { return 2*a.TypicalDelay + minDelayGain }

// leaderState answers the reports. An idle member is no alternative, because the clients may not know it.
type leaderState struct {
	// lastRoundTime is the time of the last answer.
	lastRoundTime time.Time
	// slowest is the member that may refuse streams from slowestStartTime on, or zero. It last exceeded its limit at slowestExcessTime.
	slowest                             consensus.NodeID
	slowestStartTime, slowestExcessTime time.Time
}

func (l *leaderState) answerReport(round reports.Round[report]) (result answer) {
	var otherDelays []time.Duration
	isComplete, now, own := true, time.Now(), round.Reports[round.Sender]
	for _, member := range round.Members {
		other, hasReported := round.Reports[member.ID]
		isComplete = isComplete && hasReported && !other.RedirectsCalls
		if member.ID != round.Sender && other.IsActive && !other.RedirectsCalls {
			otherDelays = append(otherDelays, other.Delay)
		}
	}
	if slices.Sort(otherDelays); len(otherDelays) > 0 {
		result.TypicalDelay, result.HasAlternative = otherDelays[(len(otherDelays)-1)/2], true
	}

	if now.Sub(l.lastRoundTime) > reportLifetime {
		// Another leader may have named a member meanwhile.
		l.slowest, l.slowestStartTime = 0, now.Add(handoverDelay)
	}
	if l.lastRoundTime = now; l.slowest != 0 && now.Sub(l.slowestExcessTime) > slowestRetention {
		l.slowest, l.slowestStartTime = 0, now.Add(handoverDelay)
	}
	if result.HasAlternative && own.Delay > result.getDelayLimit() {
		l.recordExcess(round, now)
	}
	result.IsSlowest = isComplete && l.slowest == round.Sender && !now.Before(l.slowestStartTime)
	return result
}

// recordExcess replaces the slowest member only by a much slower one, because no member refuses streams during a handover.
func (l *leaderState) recordExcess(round reports.Round[report], now time.Time) {
	switch {
	case l.slowest == round.Sender || l.slowest == 0:
	case round.Reports[round.Sender].Delay > 2*round.Reports[l.slowest].Delay && now.Sub(l.slowestExcessTime) > handoverDelay:
		l.slowestStartTime = now.Add(handoverDelay)
	default:
		return
	}
	l.slowest, l.slowestExcessTime = round.Sender, now
}
