package leadership

// maxBackoffLevel limits the backoff to 16 times its first value.
const maxBackoffLevel = 5

// getFirstBackoffElectionTimeouts returns the time from a first transfer until one for reason r.
func (r Reason) getFirstBackoffElectionTimeouts() int64 {
	switch {
	case r.isUrgent():
		return 1
	case r == ReasonSlow:
		return 4
	default:
		return 60
	}
}

// backoff separates transfers, whether they succeed or not. Each one doubles it. The followers copy it from
// the leader that transfers, so it holds for the whole cluster.
type backoff struct {
	// level counts the recent transfers. lastTransferAt is the last tick at which one was running.
	level          int
	lastTransferAt int64
}

// getLevel is zero once no transfer has run for twice the longest backoff.
func (b backoff) getLevel(now, electionTicks int64) int {
	if now >= b.lastTransferAt+ReasonLostRequests.getFirstBackoffElectionTimeouts()*electionTicks<<b.level {
		return 0
	}
	return b.level
}

func (b backoff) allowsTransfer(now, electionTicks int64, reason Reason) bool {
	return b.level == 0 || now >= b.lastTransferAt+reason.getFirstBackoffElectionTimeouts()*electionTicks<<(b.level-1)
}
