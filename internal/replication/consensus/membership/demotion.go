package membership

import (
	"fmt"
	"slices"
)

// IsDemoted reports whether id is a member with Member.IsDemoted.
func (s State) IsDemoted(id NodeID) bool {
	for i := range s.Members {
		if s.Members[i].ID == id {
			return s.Members[i].IsDemoted
		}
	}
	return false
}

// CheckDemotion returns an error unless id is a voter, the other voters are a quorum, and no voter is demoted.
func (s State) CheckDemotion(id NodeID) error {
	voterIDs := s.GetVoterIDs()
	if !slices.Contains(voterIDs, id) || !IsMajority(len(voterIDs)-1, len(voterIDs)) || slices.ContainsFunc(voterIDs, s.IsDemoted) {
		return fmt.Errorf("%w: member %s cannot be demoted among the voters %s", ErrUnhealthy, id, voterIDs)
	}
	return nil
}

// EndsDemotion reports whether a change of this kind reinstates a demoted voter. A demotion is valid for only one set of voters.
func (k ChangeKind) EndsDemotion() bool {
	return k == ChangeReinstate || k == ChangeRemove || k == ChangePromote
}
