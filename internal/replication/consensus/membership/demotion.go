package membership

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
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

// CheckDemotion returns an error unless id is a voter that is not demoted, and the other such voters are a quorum.
// Before version.Format6, at most one voter is demoted.
func (s State) CheckDemotion(id NodeID) error {
	voterIDs := s.GetVoterIDs()
	countedIDs := slices.DeleteFunc(slices.Clone(voterIDs), s.IsDemoted)
	isAllowed := len(countedIDs) == len(voterIDs) || s.GetFormat() >= version.Format6
	if !isAllowed || !slices.Contains(countedIDs, id) || !IsMajority(len(countedIDs)-1, len(voterIDs)) {
		return fmt.Errorf("%w: member %s cannot be demoted among the voters %s", ErrUnhealthy, id, voterIDs)
	}
	return nil
}

// EndsDemotion reports whether the change reinstates the voter id, if that is demoted. A demotion is valid for only one set of voters.
func (c Change) EndsDemotion(id NodeID) bool {
	return (c.Kind == ChangeReinstate && c.Member.ID == id) || c.Kind == ChangeRemove || c.Kind == ChangePromote
}
