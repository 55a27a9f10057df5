package leadership

import "cmp"

// Score says how well a voter would serve as the leader. Every voter computes its own in the same way.
type Score struct {
	// Commit is the time to store an entry on this voter and on a majority, or a fraction of the time to apply it if that is longer.
	Commit Delay
	// FailedInboundCount counts the voters whose small messages reach this one, and whose probes do not. Their writes would fail.
	FailedInboundCount int `json:",omitempty"`
	// FailedOutboundCount counts the voters that do not answer this one's probes.
	FailedOutboundCount int `json:",omitempty"`
	// IsDiskLow is true if the voter uses its disk reserve. IsDiskExhausted implies it.
	IsDiskLow       bool `json:",omitempty"`
	IsDiskExhausted bool `json:",omitempty"`
	// HasElectableMajority is true if a majority would vote for this voter, or could send it the missing entries without the leader.
	HasElectableMajority bool     `json:",omitempty"`
	Distance             Distance `json:",omitzero"`
}

// Reason says why a voter would be a better leader than the current one.
type Reason string

// The values are logged.
const (
	reasonNone         Reason = ""
	ReasonStalled      Reason = "commits are stalled"
	ReasonSlow         Reason = "commits are slow"
	ReasonLostRequests Reason = "large messages of a voter do not arrive; check the MTU"
	ReasonDiskSpace    Reason = "the disk is nearly full"
	ReasonDistance     Reason = "the successor is nearer to the other voters"
)

func (r Reason) isUrgent() bool { return r == ReasonStalled || r == ReasonDiskSpace }

// compareScores returns why candidate is better than leader, or reasonNone. Each criterion only breaks the ties of those before it.
func (t timing) compareScores(leader, candidate Score) Reason {
	switch {
	case !candidate.Commit.isBounded() || candidate.IsDiskExhausted:
		return reasonNone
	case t.isMuchSlower(leader.Commit.MinTicks, candidate.Commit.MaxTicks) && leader.Commit.MinTicks >= t.stallTicks:
		return ReasonStalled
	case leader.IsDiskExhausted:
		return ReasonDiskSpace
	case t.isMuchSlower(leader.Commit.MinTicks, candidate.Commit.MaxTicks):
		return ReasonSlow
	case t.isMuchSlower(candidate.Commit.MaxTicks, leader.Commit.MinTicks) || candidate.FailedInboundCount > leader.FailedInboundCount:
		return reasonNone
	case leader.IsDiskLow && !candidate.IsDiskLow:
		return ReasonDiskSpace
	case candidate.FailedInboundCount < leader.FailedInboundCount:
		return ReasonLostRequests
	case candidate.Distance.isMuchNearer(leader.Distance) && candidate.IsDiskLow == leader.IsDiskLow && candidate.FailedOutboundCount <= leader.FailedOutboundCount:
		return ReasonDistance
	default:
		return reasonNone
	}
}

// isPreferredSuccessor chooses between two voters that are both better than the leader.
func (t timing) isPreferredSuccessor(a, b Score) bool {
	if isBetter, isWorse := t.compareScores(b, a) != reasonNone, t.compareScores(a, b) != reasonNone; isBetter || isWorse {
		return isBetter
	}
	return cmp.Or(cmp.Compare(a.FailedOutboundCount, b.FailedOutboundCount), cmp.Compare(a.Commit.MaxTicks, b.Commit.MaxTicks),
		cmp.Compare(b.Distance.VoterCount, a.Distance.VoterCount), cmp.Compare(a.Distance.MeanWrite, b.Distance.MeanWrite)) < 0
}
