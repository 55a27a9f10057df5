package consensus

import (
	"context"
	"fmt"
	"slices"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/peer"
)

// cancelConflictingForce uses up --force-new-cluster without effect if the forced cluster would serve beside another.
func (n *Node) cancelConflictingForce(identity *protocol.Identity) error {
	// A copy of the data directory at another peer URL may be forced beside its cluster.
	_, wasListed := n.findOwnMember(identity.Known)
	if !wasListed {
		n.config.ForcedPeerURLs = n.options.AdvertisePeerURLs
	}
	id, conflict := n.findForceConflict(*identity, wasListed)
	if conflict == "" {
		return nil
	}
	n.options.Logger.Error("--force-new-cluster has no effect, because another member "+conflict+
		"; if the cluster has really lost its majority, stop all members first, and give the flag only to the one with the newest log", "member", id)
	identity.HadForceFlag = true
	return n.options.Identity.WriteIdentity(identity.Encode())
}

// findForceConflict queries the stored members, those that dial this one, and those that
// their answers list, for up to an election timeout. conflict is empty if none objects.
func (n *Node) findForceConflict(identity protocol.Identity, wasListed bool) (id NodeID, conflict string) {
	ctx, cancel := context.WithTimeout(n.ctx, n.options.ElectionTimeout)
	defer cancel()
	answers, startQueries := n.newPeerQueries(ctx, identity.NodeID)
	startQueries(identity.Known.Members...)
	isVerified, targets := map[NodeID]bool{}, map[peer.Target]bool{}
	for {
		select {
		case <-ctx.Done():
			return 0, ""
		case caller := <-n.callers:
			targets[caller.target] = true
			if isListedTarget(identity.Known, targets) {
				wasListed, n.config.ForcedPeerURLs = true, nil
			}
			startQueries(caller.Member)
		case answer := <-answers:
			known := answer.description.Known
			isVerified[answer.id] = answer.description.IsVerified
			_, isListed := n.findOwnMember(known)
			switch isListed = isListed || isListedTarget(known, targets); {
			case isListed && (answer.description.IsLeader || answer.description.HasLeader):
				return answer.id, fmt.Sprintf("knows a leader of cluster %x, which lists this member", known.ClusterID)
			case isListed && hasVerifiedMajority(known, isVerified):
				return answer.id, fmt.Sprintf("completes a verified majority of cluster %x, which lists this member", known.ClusterID)
			case wasListed && known.HasReplaced(identity.Known.ClusterID):
				return answer.id, "has already forced a cluster"
			case wasListed && answer.description.IsForcing:
				return answer.id, "has the flag too"
			case isListed:
				startQueries(known.Members...)
			}
		}
	}
}

// isListedTarget reports whether a peer has reached this process at a URL that cluster lists. Behind address translation, the process may advertise another one.
func isListedTarget(cluster membership.State, targets map[peer.Target]bool) bool {
	for target := range targets {
		if member, _ := cluster.GetMember(NodeID(target.ID)); slices.ContainsFunc(member.PeerURLs, target.HasURL) {
			return true
		}
	}
	return false
}

func hasVerifiedMajority(cluster membership.State, isVerified map[NodeID]bool) bool {
	var verifiedCount int
	voterIDs := cluster.GetVoterIDs()
	for _, id := range voterIDs {
		if isVerified[id] {
			verifiedCount++
		}
	}
	return membership.IsMajority(verifiedCount, len(voterIDs))
}
