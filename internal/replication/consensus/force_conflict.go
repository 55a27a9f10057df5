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
// If that is a restored cluster, it returns an error instead, and the next start can repeat the flag.
func (n *Node) cancelConflictingForce(identity *protocol.Identity) error {
	for _, restoredID := range identity.Suspension.ListSuspendingClusterIDs(identity.Known) {
		if restoredID != n.options.ReplacesClusterID {
			return newForceRefusal(restoredID)
		}
	}
	// A copy of the data directory at another peer URL may be forced beside its cluster.
	_, wasListed := n.findOwnMember(identity.Known)
	if !wasListed {
		n.config.ForcedPeerURLs = n.options.AdvertisePeerURLs
	}
	id, conflict, err := n.findForceConflict(*identity, wasListed)
	if conflict == "" {
		return err
	}
	n.options.Logger.Error("--force-new-cluster has no effect, because another member "+conflict+
		"; if the cluster has really lost its majority, stop all members first, and give the flag only to the one with the newest log", "member", id)
	identity.HadForceFlag = true
	return n.options.Identity.WriteIdentity(identity.Encode())
}

func newForceRefusal(restoredID uint64) error {
	return fmt.Errorf("--force-new-cluster is refused, because the restored cluster %x has replaced this member's. "+
		"To continue with this member's data, stop the restored members, and add --replaces-cluster-id=%[1]x", restoredID)
}

// isReplacedBy reports whether other has served in place of own, and the operator has not chosen own since.
func (n *Node) isReplacedBy(own, other membership.State) bool {
	otherID := other.GetFinalClusterID()
	return otherID != 0 && otherID != own.ClusterID && other.MayReplace(own.ClusterID) &&
		otherID != n.options.ReplacesClusterID && !own.HasReplaced(otherID) && (!own.HasPredecessor(otherID) || other.HasPredecessor(own.ClusterID))
}

// findForceConflict queries the stored members, those that dial this one, and those that
// their answers list, for up to an election timeout. conflict is empty if none objects.
func (n *Node) findForceConflict(identity protocol.Identity, wasListed bool) (id NodeID, conflict string, _ error) {
	ctx, cancel := context.WithTimeout(n.ctx, n.options.ElectionTimeout)
	defer cancel()
	answers, startQueries := n.newPeerQueries(ctx, identity.NodeID)
	startQueries(identity.Known.Members...)
	isVerified, targets := map[NodeID]bool{}, map[peer.Target]bool{}
	for {
		select {
		case <-ctx.Done():
			return 0, "", nil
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
				return answer.id, fmt.Sprintf("knows a leader of cluster %x, which lists this member", known.ClusterID), nil
			case isListed && hasVerifiedMajority(known, isVerified):
				return answer.id, fmt.Sprintf("completes a verified majority of cluster %x, which lists this member", known.ClusterID), nil
			case wasListed && known.HasReplaced(identity.Known.ClusterID):
				return answer.id, "has already forced a cluster", nil
			case wasListed && answer.description.IsForcing:
				return answer.id, "has the flag too", nil
			case wasListed && identity.Known.IsVoter(answer.id) && n.isReplacedBy(identity.Known, known):
				return 0, "", newForceRefusal(known.ClusterID)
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
