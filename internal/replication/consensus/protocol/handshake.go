package protocol

import (
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// A former sole voter whose disk is empty or old, and whose witness is gone, can elect itself while the
// cluster that it founded continues without it. The checks in this file keep the two apart. See journal/second-cluster.md.

// Credentials is what members present to each other when they connect.
type Credentials struct {
	NodeID                 NodeID
	ClusterID, BootstrapID uint64
	// HasLeader is false while the member is suspended.
	HasLeader bool
	MaxFormat version.Format
	History   History
}

// History summarizes what a member knows to be committed.
type History struct {
	// OriginID is the cluster state's BootstrapID, which a restore with the same flags keeps.
	OriginID uint64
	// Applied may also be a committed entry that the member is still replaying after its start.
	Applied raftlog.EntryID
	// Configuration is the entry of the newest known cluster state, which lists MemberIDs.
	Configuration raftlog.EntryID
	MemberIDs     []NodeID
	// TokenHash and BranchTime are those of that cluster state.
	TokenHash  uint64         `json:",omitempty"`
	BranchTime int64          `json:",omitempty"`
	Voters     []VoterSummary `json:",omitempty"`
	// PredecessorIDs are the clusters that this one replaces.
	PredecessorIDs []uint64 `json:",omitempty"`
	// FoundingPredecessorID is identity.Caller.FoundingPredecessorID.
	FoundingPredecessorID uint64 `json:",omitempty"`
	// CanVote is true for a Verified voter that is not suspended.
	CanVote bool `json:",omitempty"`
}

// VoterSummary identifies a voter to the members of another cluster.
type VoterSummary struct {
	ID                  NodeID
	NameAndPeerURLsHash uint64
	// TokenHash is zero if it equals History.TokenHash. That keeps 64 voters within the 8 KiB that releases before 0.5.0 accept.
	TokenHash uint64 `json:",omitempty"`
}

// NewVoterSummary returns the summary of voter for a History whose TokenHash is clusterTokenHash.
func NewVoterSummary(voter membership.Member, clusterTokenHash uint64) VoterSummary {
	summary := VoterSummary{ID: voter.ID, NameAndPeerURLsHash: voter.HashNameAndPeerURLs()}
	if voter.TokenHash != clusterTokenHash {
		summary.TokenHash = voter.TokenHash
	}
	return summary
}

// HasVoter reports whether Voters lists id.
func (h History) HasVoter(id NodeID) bool {
	return slices.ContainsFunc(h.Voters, func(voter VoterSummary) bool { return voter.ID == id })
}

// findVoter returns the voter with the name and peer URLs of member, or zero.
func (h History) findVoter(member membership.Member) VoterSummary {
	hash := member.HashNameAndPeerURLs()
	if index := slices.IndexFunc(h.Voters, func(voter VoterSummary) bool { return voter.NameAndPeerURLsHash == hash }); index >= 0 {
		return h.Voters[index]
	}
	return VoterSummary{}
}

func (h History) getNewestEntry() raftlog.EntryID {
	if isOlder(h.Applied, h.Configuration) {
		return h.Configuration
	}
	return h.Applied
}

// newCredentials returns the credentials of member id, without a History. Until the member knows
// the final cluster ID, only the initial configuration and any restored backup identify its cluster.
func newCredentials(id NodeID, known membership.State) Credentials {
	return Credentials{NodeID: id, ClusterID: known.GetFinalClusterID(), BootstrapID: known.BootstrapID ^ known.RestoreID}
}

// GetCredentials returns what this member presents to a peer.
func (c *Core) GetCredentials() Credentials {
	own := newCredentials(c.id, c.known)
	own.History = History{OriginID: c.known.BootstrapID, Applied: c.getHistoryEnd(), Configuration: c.getCommittedEntry()}
	own.History.TokenHash, own.History.BranchTime, own.History.PredecessorIDs = c.known.TokenHash, c.known.BranchTime, c.suspension.arbiter.ListPredecessorIDs(c.known)
	own.History.FoundingPredecessorID = c.suspension.arbiter.GetFoundingPredecessorID(c.known)
	if c.suspension.reason == "" {
		own.HasLeader, own.History.CanVote = c.leader != 0, c.recovery.isVerified && c.known.IsVoter(c.id)
	}
	for _, member := range c.known.Members {
		own.History.MemberIDs = append(own.History.MemberIDs, member.ID)
		if member.IsVoter() {
			own.History.Voters = append(own.History.Voters, NewVoterSummary(member, c.known.TokenHash))
		}
	}
	return own
}

// getHistoryEnd returns the last entry that this process, or possibly an earlier one, has applied.
func (c *Core) getHistoryEnd() raftlog.EntryID {
	if c.applied.Index < c.startCommit.Index {
		return c.startCommit
	}
	return c.applied
}

// CheckClusterID returns ErrClusterMismatch if peer names another cluster. The Host repeats
// it before each Step, because this member may have learned its cluster ID since the handshake.
func (c *Core) CheckClusterID(peer Credentials) error {
	own := newCredentials(c.id, c.known)
	if own.BootstrapID != peer.BootstrapID || (own.ClusterID != 0 && peer.ClusterID != 0 && own.ClusterID != peer.ClusterID) {
		return fmt.Errorf("%w: member %s has cluster ID %x, expected %x", ErrClusterMismatch, peer.NodeID, peer.ClusterID, c.known.ClusterID)
	}
	return nil
}

// AuthorizePeer runs on both ends of a handshake. It returns ErrClusterMismatch or
// ErrMemberRemoved if the connection must be refused. It may stop this member with a SecondClusterError.
func (c *Core) AuthorizePeer(peer Credentials) error {
	isSoleVoter := c.isSoleVoter() && c.enforcesRule(ruleSecondCluster)
	err := c.CheckClusterID(peer)
	if (isSoleVoter && c.confirmOlderCluster(peer) && (err != nil || c.hasElectedItself())) || (err != nil && c.confirmSecondCluster(peer)) {
		return c.stopSecondCluster(peer)
	}
	if err != nil {
		return err
	}
	if c.known.IsRemoved(peer.NodeID) {
		return fmt.Errorf("%w: ID %s", ErrMemberRemoved, peer.NodeID)
	}
	conflict := c.findHistoryConflict(peer.History)
	newest := peer.History.getNewestEntry()
	if conflict == "" {
		c.getPeer(peer.NodeID).committed = newest
	}
	// A peer without a History shows only by its ID that this member's configuration is obsolete.
	isUnknown := len(peer.History.MemberIDs) == 0 && !c.known.MayHaveHadMember(peer.NodeID)
	switch {
	case !isSoleVoter && conflict != "" && c.confirmSecondCluster(peer):
		return c.stopSecondCluster(peer)
	case !isSoleVoter || (conflict == "" && !isUnknown && !isOlder(c.lastEntry, newest)):
	case !c.hasElectedItself():
		c.recovery.isFormerSoleVoter = true
	case c.leading != nil && c.applied.Index >= c.leading.changeIndex && peer.ClusterID != 0:
		return c.stopSecondCluster(peer)
	case conflict == "":
		// An unapplied entry may still add a voter.
		conflict = "it has committed entries that this sole voter lacks"
	}
	if conflict != "" {
		return fmt.Errorf("%w: member %s has another history: %s", ErrClusterMismatch, peer.NodeID, conflict)
	}
	return nil
}

func (c *Core) isSoleVoter() bool { return slices.Equal(c.known.GetVoterIDs(), []NodeID{c.id}) }

// hasElectedItself reports whether a sole voter may have written entries that its peers cannot overwrite.
// A founder's vote covers a process that ended between its election and the application of its cluster ID.
func (c *Core) hasElectedItself() bool {
	return c.recovery.isVerified || c.recovery.campaign != nil || (c.known.GetFinalClusterID() == 0 && c.vote == uint64(c.id))
}

// isOlderCluster reports whether peer belongs to another cluster that was founded with the same flags,
// and that the operator has not replaced with this one through a restore or --force-new-cluster.
func (c *Core) isOlderCluster(peer Credentials) bool {
	own := newCredentials(c.id, c.known)
	isReplaced := c.known.HasReplaced(peer.ClusterID) || (len(c.known.ReplacedClusterIDs) == 0 && c.known.LacksFounders(c.ClusterToken))
	return peer.ClusterID != 0 && peer.ClusterID != own.ClusterID && !isReplaced &&
		c.known.RestoreID == 0 && (peer.BootstrapID == own.BootstrapID || peer.History.OriginID == own.BootstrapID)
}

func (c *Core) stopSecondCluster(peer Credentials) error {
	if c.isSoleVoter() {
		c.setFatalError(&SecondClusterError{OlderClusterID: peer.ClusterID})
	} else {
		c.requestSecondClusterStop(peer.ClusterID)
	}
	// The peer logs this text, so it must not have the advice for this member.
	return fmt.Errorf("%w: member %s runs a second cluster, and is stopping it", ErrClusterMismatch, c.id)
}

// HandleReplacement reports that the process at the URL of member id belongs to successorClusterID, which was forced from this
// member's cluster. Only a voter stops this member: the cluster of a forced learner is a copy, and the voters continue without it.
func (c *Core) HandleReplacement(id NodeID, successorClusterID uint64) {
	if c.known.IsVoter(id) {
		c.setFatalError(&SecondClusterError{OlderClusterID: successorClusterID})
	}
}

// lacksCommittedEntry reports whether a peer or the cluster record has presented a committed entry that is newer than this member's log.
func (c *Core) lacksCommittedEntry() bool {
	for _, peer := range c.peers {
		if isOlder(c.lastEntry, peer.committed) {
			return true
		}
	}
	return isOlder(c.lastEntry, c.RecordedEntry)
}

// findHistoryConflict returns why no log contains both this member's committed entries and the peer's, or "".
func (c *Core) findHistoryConflict(peer History) string {
	if !c.enforcesRule(ruleHistoryCheck) {
		return ""
	}
	own := c.getHistoryEnd()
	for _, entry := range []raftlog.EntryID{peer.Applied, peer.Configuration} {
		term, err := c.log.GetTerm(entry.Index)
		isApplied := entry.Index <= own.Index
		if (isApplied && (entry.Term > own.Term || (err == nil && term != entry.Term))) || (!isApplied && entry.Term < own.Term) {
			return fmt.Sprintf("its committed entry %+v conflicts with the entries up to %+v", entry, own)
		}
	}
	// While a snapshot is pending, applied changes do not update c.known.
	if index := peer.Configuration.Index; index > c.known.Index && index <= c.applied.Index && c.writes.snapshot == nil {
		return fmt.Sprintf("its entry %d changes the membership", index)
	}
	// Within one history, BranchTime never falls.
	if peer.Configuration.Index <= c.cluster.Index && peer.BranchTime > c.cluster.BranchTime {
		return "a sole voter has elected itself in it, and not in this member's"
	}
	for _, id := range peer.MemberIDs {
		if peer.Configuration.Index <= c.known.Index && !c.known.MayHaveHadMember(id) {
			return fmt.Sprintf("it lists member %s, which this cluster has never had", id)
		}
	}
	return ""
}

// SecondClusterError stops the members of a cluster whose founder another cluster expects
// as one of its own, and a member of a cluster that --force-new-cluster has replaced.
type SecondClusterError struct{ OlderClusterID uint64 }

func (e *SecondClusterError) Error() string {
	return fmt.Sprintf("other members continue as cluster %x without this member, after --force-new-cluster or because its cluster began with an empty, old or restored data directory; "+
		"its data is left in place. Each of the two clusters may have writes that the other lacks, so keep every data directory. "+
		"To continue with this member's data, stop both clusters and start its cluster's member with the newest log with --force-new-cluster. "+
		"To continue with the other data, start this member with a new --data-dir",
		e.OlderClusterID)
}

// Unwrap returns ErrClusterMismatch.
func (*SecondClusterError) Unwrap() error { return ErrClusterMismatch }

// RecordSecondCluster makes later starts fail with cause, so that a restart does not serve until the next handshake.
// No other Disk method may be running.
func (d *Disk) RecordSecondCluster(cause *SecondClusterError) error {
	d.identity.OlderClusterID = cause.OlderClusterID
	return writeIdentity(d.Identity, d.identity)
}
