package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

// A DELETE request for LostMembersPath has one LostMemberParameter, a name or a hexadecimal ID, for each lost voter.
const (
	LostMembersPath     = "/levee/lost-members"
	LostMemberParameter = "member"
)

// LostMembersTimeout limits the wait for the removals, for which a remaining voter may have to catch up. The leader continues after it.
const LostMembersTimeout = 2 * time.Minute

// HandleLostMembers serves `levee member declare-lost`.
func (s *Server) HandleLostMembers(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), LostMembersTimeout)
	defer cancel()
	controller, responseDeadline := http.NewResponseController(writer), time.Now().Add(LostMembersTimeout+reportWriteTimeout)
	_, _ = controller.SetReadDeadline(responseDeadline), controller.SetWriteDeadline(responseDeadline) // They fail only on a closed connection.
	lostIDs, err := resolveMemberIDs(s.Node.GetMembers(), request.URL.Query()[LostMemberParameter])
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := s.Node.DeclareLost(ctx, lostIDs); err != nil {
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
