// Package recovery evaluates the polls with which voters decide on an election while too few of them have a verified disk. It performs no I/O.
package recovery

import (
	"maps"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// Response is the state of one voter. Its JSON encoding is part of the peer protocol.
type Response struct {
	Nonce, Term                     uint64
	IsVerified, IsDamaged, IsLeader bool
	LastEntry, Committed            raftlog.EntryID
	// IsTrusted is true if the sender is undamaged, has --trust-disk, and has waited for all voters.
	IsTrusted        bool `json:",omitempty"`
	IsDiskExhausted  bool `json:",omitempty"`
	HasDiscardedData bool `json:",omitempty"`
	// LostIDs lists the voters that an operator is declaring lost at the sender.
	LostIDs []membership.NodeID `json:",omitempty"`
	// IsPollerDemoted is true if the receiver is demoted in the cluster state of Committed.
	IsPollerDemoted bool `json:",omitempty"`
	// RecordedBarrier is a committed entry that the sender has recorded outside its data directory, or zero.
	RecordedBarrier raftlog.EntryID `json:",omitzero"`
}

// Poll collects one Response from each voter.
type Poll struct {
	Nonce    uint64
	VoterIDs []membership.NodeID
	// Responses and Incarnations have the same keys. Only AddResponse changes them.
	Responses    map[membership.NodeID]Response
	Incarnations map[membership.NodeID]uint64
}

// NewPoll returns a Poll without responses.
func NewPoll(nonce uint64, voterIDs []membership.NodeID) *Poll {
	return &Poll{Nonce: nonce, VoterIDs: voterIDs, Responses: map[membership.NodeID]Response{}, Incarnations: map[membership.NodeID]uint64{}}
}

// AddResponse returns false if response belongs to another poll, or from is not a voter.
func (p *Poll) AddResponse(from membership.NodeID, incarnation uint64, response Response) bool {
	if response.Nonce != p.Nonce || !slices.Contains(p.VoterIDs, from) {
		return false
	}
	p.Responses[from], p.Incarnations[from] = response, incarnation
	return true
}

// ListResponders returns the voters that have answered, in ascending order.
func (p *Poll) ListResponders() []membership.NodeID { return slices.Sorted(maps.Keys(p.Responses)) }

// ListMissingVoters returns the voters that have not answered and for which isOptional is false.
// No voter is optional while the logs of all responders lack a committed entry.
func (p *Poll) ListMissingVoters(isOptional func(membership.NodeID) bool) []membership.NodeID {
	lacksBarrier := p.LacksRecordedBarrier()
	return slices.DeleteFunc(slices.Clone(p.VoterIDs), func(id membership.NodeID) bool {
		_, hasResponded := p.Responses[id]
		return hasResponded || (isOptional(id) && !lacksBarrier)
	})
}

// LacksRecordedBarrier reports whether some Response.RecordedBarrier is newer than every Response.LastEntry.
func (p *Poll) LacksRecordedBarrier() bool {
	newest := p.Responses[p.FindNewestLog(membership.State{})].LastEntry
	for _, response := range p.Responses {
		if isNewer(response.RecordedBarrier, newest) {
			return true
		}
	}
	return false
}

// ReportsDemotion reports whether a responder whose cluster state is newer than knownIndex lists the poller as demoted.
func (p *Poll) ReportsDemotion(knownIndex uint64) bool {
	for _, response := range p.Responses {
		if response.IsPollerDemoted && response.Committed.Index > knownIndex {
			return true
		}
	}
	return false
}

// ListLostVoters returns the voters that have not answered, and that some responder reports as declared lost.
func (p *Poll) ListLostVoters() (lostIDs []membership.NodeID) {
	for _, response := range p.Responses {
		lostIDs = append(lostIDs, response.LostIDs...)
	}
	return slices.DeleteFunc(slices.Clone(p.VoterIDs), func(id membership.NodeID) bool {
		_, hasResponded := p.Responses[id]
		return hasResponded || !slices.Contains(lostIDs, id)
	})
}

// IsComplete reports whether no voter is missing, or all missing voters are declared lost and an undamaged majority has answered.
func (p *Poll) IsComplete(isOptional func(membership.NodeID) bool) bool {
	missingIDs := p.ListMissingVoters(isOptional)
	if len(missingIDs) == 0 {
		return true
	}
	lostIDs := p.ListLostVoters()
	missingIDs = slices.DeleteFunc(missingIDs, func(id membership.NodeID) bool { return slices.Contains(lostIDs, id) })
	return len(missingIDs) == 0 && p.HasUndamagedMajority()
}

// HasUndamagedMajority reports whether declaring the missing voters lost would complete the poll.
func (p *Poll) HasUndamagedMajority() bool {
	return p.hasMajority(func(_ membership.NodeID, response Response) bool { return !response.IsDamaged })
}

// HasTrustedMajority reports whether --trust-disk allows an election without the missing voters.
// A voter for which isDemoted is true does not count: the missing voters stay members, and may later elect without it.
func (p *Poll) HasTrustedMajority(isDemoted func(membership.NodeID) bool) bool {
	return p.hasMajority(func(id membership.NodeID, response Response) bool {
		return (response.IsTrusted || response.IsVerified) && !isDemoted(id)
	})
}

// NeedsDemotedVoter reports whether the responders are a majority only with some for which isDemoted is true.
func (p *Poll) NeedsDemotedVoter(isDemoted func(membership.NodeID) bool) bool {
	return !p.hasMajority(func(id membership.NodeID, _ Response) bool { return !isDemoted(id) })
}

// RankDemotedResponders returns the responders for which isDemoted is true: first candidateID, then those with disk space.
// The first neededCount of them make the other responders a majority, if any number does.
func (p *Poll) RankDemotedResponders(isDemoted func(membership.NodeID) bool, candidateID membership.NodeID) (demotedIDs []membership.NodeID, neededCount int) {
	demotedIDs = slices.DeleteFunc(p.ListResponders(), func(id membership.NodeID) bool { return !isDemoted(id) })
	getRank := func(id membership.NodeID) int {
		switch {
		case id == candidateID:
			return 0
		case !p.Responses[id].IsDiskExhausted:
			return 1
		default:
			return 2
		}
	}
	slices.SortStableFunc(demotedIDs, func(a, b membership.NodeID) int { return getRank(a) - getRank(b) })
	for neededCount < len(demotedIDs) && !membership.IsMajority(len(p.Responses)-len(demotedIDs)+neededCount, len(p.VoterIDs)) {
		neededCount++
	}
	return demotedIDs, neededCount
}

func (p *Poll) hasMajority(matches func(membership.NodeID, Response) bool) bool {
	var matchCount int
	for id, response := range p.Responses {
		if matches(id, response) {
			matchCount++
		}
	}
	return membership.IsMajority(matchCount, len(p.VoterIDs))
}

// FindNewestLog returns the responder with the newest log. The lowest ID that is not demoted in cluster wins a tie.
func (p *Poll) FindNewestLog(cluster membership.State) (newestID membership.NodeID) {
	for _, id := range p.ListResponders() {
		newest, entry := p.Responses[newestID].LastEntry, p.Responses[id].LastEntry
		if newestID == 0 || isNewer(entry, newest) || (entry == newest && cluster.IsDemoted(newestID)) {
			newestID = id
		}
	}
	return newestID
}

// GetHighestTerm returns the highest term of any responder.
func (p *Poll) GetHighestTerm() (term uint64) {
	for _, response := range p.Responses {
		term = max(term, response.Term)
	}
	return term
}

func isNewer(a, b raftlog.EntryID) bool {
	return a.Term > b.Term || (a.Term == b.Term && a.Index > b.Index)
}

// AdvanceRecordedBarrier returns the newest barrier of known. It returns recorded if known precedes that entry, as in an old data directory.
func AdvanceRecordedBarrier(recorded raftlog.EntryID, known membership.State) (newest raftlog.EntryID) {
	if known.Index < recorded.Index {
		return recorded
	}
	for _, member := range known.Members {
		if epoch := raftlog.EntryID(member.Epoch); isNewer(epoch, newest) {
			newest = epoch
		}
	}
	return newest
}
