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
// A member that has lost its identity passes one without a NodeID, whose Known is the state in its store, or zero.
// It uses only the options of the peer transport, the name and the initial cluster.
func CheckOtherCopies(options Options, identity protocol.Identity) (err error) {
	options.applyDefaults()
	n := newNode(options)
	defer n.shutDown()
	defer n.cancel(ErrStopped)
	ctx, cancel := context.WithTimeout(n.ctx, otherCopiesTimeout)
	defer cancel()
	if identity.NodeID == 0 && identity.Known.ClusterID == 0 {
		if identity.Known, err = n.queryOwnCluster(ctx); err != nil {
			return err
		}
	}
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
			hasData[answer.id] = isOwnCluster && !answer.description.IsDamaged && !answer.description.HasFailedCheck
			if isOwnCluster && known.Index > newest.Index {
				newest = known
			}
		}
	}
}

// queryOwnCluster returns the state of the first initial member that lists this one in a founded cluster.
func (n *Node) queryOwnCluster(ctx context.Context) (membership.State, error) {
	initial, err := membership.NewInitialState(n.options.InitialCluster, n.options.InitialClusterToken)
	if err != nil {
		return membership.State{}, fmt.Errorf("--initial-cluster: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, startQueries := n.newPeerQueries(ctx, 0)
	for startQueries(initial.Members...); ; {
		select {
		case <-ctx.Done():
			return membership.State{}, fmt.Errorf("%w, because no member of --initial-cluster runs and lists this one", ErrOtherCopiesUnconfirmed)
		case answer := <-answers:
			if _, isListed := n.findOwnMember(answer.description.Known); isListed && answer.description.Known.ClusterID != 0 {
				return answer.description.Known, nil
			}
		}
	}
}

// describeUnconfirmedVoters omits demoted voters, because no write commits through them.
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
