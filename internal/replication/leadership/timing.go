package leadership

// timing holds every duration of this package, in ticks. journal/leadership-score.md has the reasons for the values.
type timing struct {
	// electionTicks is the election timeout. A Report is valid for that long.
	electionTicks int64
	// marginTicks is the longest delay that is ignored, both as a reason to measure and as a difference between two voters.
	marginTicks int64
	// measurementTicks is how long the voters measure after the last delayed request.
	measurementTicks int64
	// probeIntervalTicks is the mean time between two probes of a link or of the disk.
	probeIntervalTicks int64
	// overdueTicks is the shortest time after which a running operation has no upper bound.
	overdueTicks int64
	// sampleLifetimeTicks is how long a duration counts although later ones were shorter.
	sampleLifetimeTicks int64
	// stallTicks is the commit delay from which a transfer is urgent.
	stallTicks int64
	// urgentConfirmationTicks and confirmationTicks are how long a voter must have been better than the leader. Both exceed overdueTicks
	// and sampleLifetimeTicks, so a fault that affects all voters, or that has ended, causes no transfer.
	urgentConfirmationTicks, confirmationTicks int64
	// maxTransferTicks limits a transfer, during which the leader appends nothing.
	maxTransferTicks int64
}

func newTiming(electionTicks int64) timing {
	return timing{
		electionTicks:           electionTicks,
		marginTicks:             max(electionTicks/20, 2),
		measurementTicks:        2 * electionTicks,
		probeIntervalTicks:      electionTicks / 5,
		overdueTicks:            electionTicks / 2,
		sampleLifetimeTicks:     3 * electionTicks / 4,
		stallTicks:              5 * electionTicks / 4,
		urgentConfirmationTicks: electionTicks,
		confirmationTicks:       5 * electionTicks,
		maxTransferTicks:        10 * electionTicks,
	}
}

// isMuchSlower reports whether ticks exceeds twice referenceTicks by more than marginTicks.
func (t timing) isMuchSlower(ticks, referenceTicks int64) bool {
	return ticks > 2*referenceTicks+t.marginTicks
}
