package api

import (
	"fmt"
	"net/http"
	"slices"

	"levee.example/levee/internal/replication/consensus"
)

// A DELETE request for LostMembersPath has one LostMemberParameter, a name or a hexadecimal ID, for each lost voter.
const (
	LostMembersPath     = "/levee/lost-members"
	LostMemberParameter = "member"
)

// HandleLostMembers serves `levee member declare-lost`.
func (s *Server) HandleLostMembers(writer http.ResponseWriter, request *http.Request) {
	lostIDs, err := resolveMemberIDs(s.Node.GetMembers(), request.URL.Query()[LostMemberParameter])
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := s.Node.DeclareLost(lostIDs); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

func resolveMemberIDs(members []consensus.Member, namesOrIDs []string) (ids []consensus.NodeID, err error) {
	if len(namesOrIDs) == 0 {
		return nil, fmt.Errorf("the query has no parameter %q", LostMemberParameter)
	}
	for _, nameOrID := range namesOrIDs {
		matches := slices.DeleteFunc(slices.Clone(members), func(member consensus.Member) bool {
			return member.Name != nameOrID && member.ID.String() != nameOrID
		})
		if len(matches) != 1 {
			return nil, fmt.Errorf("%d members have the name or ID %q, expected 1", len(matches), nameOrID)
		}
		ids = append(ids, matches[0].ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}
