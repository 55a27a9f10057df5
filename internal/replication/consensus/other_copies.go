package consensus

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// otherCopiesTimeout limits CheckOtherCopies, whose caller can repeat it.
const otherCopiesTimeout = 2 * time.Second

// ErrOtherCopiesUnconfirmed means that a stopped member may have the only reachable copy of an acknowledged write.
var ErrOtherCopiesUnconfirmed = errors.New("the other voters are not known to have every acknowledged write")

// CheckOtherCopies returns nil once every majority of the voters includes another member that runs with undamaged data.
// The member of identity must be stopped. Of two members that call it, at most one then counts the other.
// It uses only the options of the peer transport.
func CheckOtherCopies(options Options, identity protocol.Identity) error {
	options.applyDefaults()
	n := newNode(options)
	defer n.shutDown()
	defer n.cancel(ErrStopped)
	ctx, cancel := context.WithTimeout(n.ctx, otherCopiesTimeout)
	defer cancel()
	answers, startQueries := n.newPeerQueries(ctx, identity.NodeID)
	newest, hasData := identity.Known, map[NodeID]bool{}
	for startQueries(newest.Members...); ; startQueries(newest.Members...) {
		unconfirmed := describeUnconfirmedVoters(newest, hasData)
		// Without a cluster ID, this member has acknowledged no write.
		if !membership.IsMajority(len(unconfirmed), len(newest.GetVoterIDs())) || identity.Known.ClusterID == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, because a majority does not run with undamaged data (%s)", ErrOtherCopiesUnconfirmed, strings.Join(unconfirmed, ", "))
		case answer := <-answers:
			known := answer.description.Known
			isOwnCluster := answer.err == nil && isSameCluster(identity.Known, known)
			hasData[answer.id] = isOwnCluster && !answer.description.IsDamaged
			if isOwnCluster && known.Index > newest.Index {
				newest = known
			}
		}
	}
}

// describeUnconfirmedVoters omits a demoted voter, because no write commits through it.
func describeUnconfirmedVoters(cluster membership.State, hasData map[NodeID]bool) (descriptions []string) {
	for _, id := range cluster.GetVoterIDs() {
		if voter, _ := cluster.GetMember(id); !hasData[id] && !voter.IsDemoted {
			descriptions = append(descriptions, cluster.DescribeMember(id))
		}
	}
	return descriptions
}

// isSameCluster allows for the change of a restored cluster's ID at its first election.
func isSameCluster(own, other membership.State) bool {
	return other.ClusterID == own.ClusterID || own.RestoreID != 0 && other.RestoreID == own.RestoreID && (own.IsNewlyRestored() || other.IsNewlyRestored())
}
