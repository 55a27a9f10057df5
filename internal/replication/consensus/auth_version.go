package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// LogPosition describes the log of a member.
type LogPosition = protocol.LogPosition

// AuthVersion identifies the users that a member's log leads to.
type AuthVersion = protocol.AuthVersion

// GetLogPosition returns zero until the member has joined a cluster.
func (n *Node) GetLogPosition() (position LogPosition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.core != nil {
		position = n.core.GetLogPosition()
	}
	return position
}

// PublishAuthVersion sets the source of protocol.Description.Auth. getVersion must not block, and is called without a lock of the Node.
func (n *Node) PublishAuthVersion(getVersion func() AuthVersion) { n.getAuthVersion.Store(&getVersion) }

func (n *Node) readAuthVersion() AuthVersion {
	if getVersion := n.getAuthVersion.Load(); getVersion != nil {
		return (*getVersion)()
	}
	return AuthVersion{LastEntry: n.GetLogPosition().LastEntry, IsIncomplete: true}
}

// CheckAuthIsCurrent fails unless a caller that ownVersion allows is also allowed by the newest log of the voters that remain without lostIDs.
// That log wins the election of DeclareLost, and has every committed change of Auth.
func (n *Node) CheckAuthIsCurrent(ctx context.Context, lostIDs []NodeID, ownVersion AuthVersion) error {
	current := n.view.Load()
	voterIDs := current.known.GetVoterIDs()
	otherIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id NodeID) bool { return id == current.id || slices.Contains(lostIDs, id) })
	if !membership.IsMajority(len(otherIDs)+1, len(voterIDs)) {
		return nil // protocol.Core.DeclareLost refuses it.
	}
	descriptions, err := n.queryAuthVersions(ctx, current, otherIDs, ownVersion)
	if err != nil {
		return err
	}
	newestID, newest, undamagedCount := current.id, ownVersion, 1
	var silentNames, damagedNames []string
	for _, id := range otherIDs {
		if description, hasAnswered := descriptions[id]; !hasAnswered {
			silentNames = append(silentNames, current.known.DescribeMember(id))
		} else if description.IsDamaged {
			damagedNames = append(damagedNames, current.known.DescribeMember(id))
		} else {
			undamagedCount++
			if description.Auth.Supersedes(newest) {
				newestID, newest = id, description.Auth
			}
		}
	}
	switch name := current.known.DescribeMember(newestID); {
	case len(silentNames) > 0 && !membership.IsMajority(undamagedCount, len(voterIDs)):
		return fmt.Errorf("nothing was changed, because a majority must run, and %s did not answer", strings.Join(silentNames, ", "))
	case !membership.IsMajority(undamagedCount, len(voterIDs)):
		return fmt.Errorf("nothing was changed, because a majority must have its data, and that of %s is lost; see --force-new-cluster", strings.Join(damagedNames, ", "))
	case newest.IsIncomplete:
		return fmt.Errorf("nothing was changed, because member %s has a newer log than this one, and has not yet reported its users and roles; repeat the command", name)
	case newest.RootDigest != "" && newest.RootDigest != ownVersion.RootDigest:
		return fmt.Errorf("member %s has newer users and roles than this one; use its endpoint", name)
	}
	return nil
}

// queryAuthVersions waits at most Options.RequestTimeout for the answers of ids, and for a complete version from each that can supersede ownVersion.
func (n *Node) queryAuthVersions(ctx context.Context, current *view, ids []NodeID, ownVersion AuthVersion) (map[NodeID]protocol.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, n.options.RequestTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	answers, startQueries := n.newPeerQueries(ctx, current.id)
	// The lock orders the new workers before the shutdown's wait for them.
	if !n.lockCore() {
		return nil, errors.New("this member has not joined a cluster, or is stopping")
	}
	startQueries(slices.DeleteFunc(slices.Clone(current.known.Members), func(member Member) bool { return !slices.Contains(ids, member.ID) })...)
	n.unlock()
	descriptions := map[NodeID]protocol.Description{}
	isPending := func(id NodeID) bool {
		description, hasAnswered := descriptions[id]
		return !hasAnswered || !description.IsDamaged && description.Auth.IsIncomplete && description.Auth.Supersedes(ownVersion)
	}
	for slices.ContainsFunc(ids, isPending) && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case answer := <-answers:
			if answer.err == nil && isSameCluster(current.known, answer.description.Known) {
				descriptions[answer.id] = answer.description
			}
		}
	}
	return descriptions, nil
}
