package scan

// A rankExchange keeps ranks from postponing the long lists of one priority relative to short lists. Each load has a position,
// which is its deadline without a rank. At the earliest position of the long lists, their load with the earliest deadline
// starts, and the two loads exchange their positions. So long lists together get as many loads as without ranks.
//
// An exchange must follow a load of a short list, and may delay no throttled list of a lower rank. Otherwise
// each load of a short list would first start all queued loads, whatever their rank, and no rank would finish.
type rankExchange struct {
	// preferred has the earliest deadline, and preferredPosition is its own position.
	preferred                            *slot
	preferredDeadline, preferredPosition int64
	// displaced has the earliest position.
	displaced         *load
	displacedPosition int64
}

func (e rankExchange) addLoad(added *slot, deadline, position int64) rankExchange {
	if e.preferred == nil || compareCandidates(loadCandidate{target: added, deadline: deadline}, loadCandidate{target: e.preferred, deadline: e.preferredDeadline}) < 0 {
		e.preferred, e.preferredDeadline, e.preferredPosition = added, deadline, position
	}
	if e.displaced == nil || position < e.displacedPosition {
		e.displaced, e.displacedPosition = added.load, position
	}
	return e
}

// exchangePositions follows the start of e.preferred. It does nothing for the zero rankExchange.
func (e rankExchange) exchangePositions() {
	if e.displaced != nil {
		e.displaced.positionOffset += e.preferredPosition - e.displacedPosition
	}
}
