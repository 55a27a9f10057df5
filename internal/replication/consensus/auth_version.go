package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"levee.example/levee/internal/replication/consensus/membership"
)

// AuthVersion orders the states of users and roles with which members authorize a call without a leader.
type AuthVersion struct {
	Revision  uint64
	IsEnabled bool
	// IsComplete is false while the member starts or replays its log, and if it has no data.
	IsComplete bool
}

// PublishAuthVersion sets the source of protocol.Description.AuthRevision. getVersion is called without a lock of the Node.
func (n *Node) PublishAuthVersion(getVersion func() AuthVersion) { n.getAuthVersion.Store(&getVersion) }

func (n *Node) readAuthVersion() (version AuthVersion) {
	if getVersion := n.getAuthVersion.Load(); getVersion != nil {
		version = (*getVersion)()
	}
	return version
}

// isBelowEnabled reports whether Auth was enabled with revision after v. Enabling it keeps the revision, and disabling it raises that.
func (v AuthVersion) isBelowEnabled(revision uint64) bool {
	return revision > v.Revision || revision == v.Revision && revision != 0 && !v.IsEnabled
}

// checkAuthIsCurrent fails if another voter that would remain after the declaration of lostIDs enforces newer users and roles than this member.
// It also fails unless a majority has answered, without which no declaration succeeds. It waits for complete states only until Options.RequestTimeout.
func (n *Node) checkAuthIsCurrent(ctx context.Context, lostIDs []NodeID) error {
	current, ownVersion := n.view.Load(), n.readAuthVersion()
	voterIDs := current.known.GetVoterIDs()
	pendingIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id NodeID) bool { return id == current.id || slices.Contains(lostIDs, id) })
	remainingCount, silentIDs := len(pendingIDs)+1, slices.Clone(pendingIDs)
	if !membership.IsMajority(remainingCount, len(voterIDs)) {
		return nil // protocol.Core.DeclareLost refuses it.
	}
	ctx, cancel := context.WithTimeout(ctx, n.options.RequestTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	answers, startQueries := n.newPeerQueries(ctx, current.id)
	// The lock orders the new workers before the shutdown's wait for them.
	if !n.lockCore() {
		return errors.New("this member has not joined a cluster, or is stopping")
	}
	startQueries(slices.DeleteFunc(slices.Clone(current.known.Members), func(member Member) bool { return !slices.Contains(pendingIDs, member.ID) })...)
	n.unlock()
	for len(pendingIDs) > 0 && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case answer := <-answers:
			if answer.err != nil || !isSameCluster(current.known, answer.description.Known) {
				continue
			}
			// A damaged voter refuses the declaration.
			if revision := answer.description.AuthRevision; !answer.description.IsDamaged && ownVersion.isBelowEnabled(revision) {
				return fmt.Errorf("member %s has newer users and roles than this one (auth revision %d); use its endpoint", current.known.DescribeMember(answer.id), revision)
			}
			isSender := func(id NodeID) bool { return id == answer.id }
			if silentIDs = slices.DeleteFunc(silentIDs, isSender); !answer.description.IsAuthIncomplete {
				pendingIDs = slices.DeleteFunc(pendingIDs, isSender)
			}
		}
	}
	if membership.IsMajority(remainingCount-len(silentIDs), len(voterIDs)) {
		return nil
	}
	var names []string
	for _, id := range silentIDs {
		names = append(names, current.known.DescribeMember(id))
	}
	return fmt.Errorf("nothing was changed, because a majority must run, and %s did not answer", strings.Join(names, ", "))
}
