package membership

import (
	"encoding/json"
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
)

// State is the cluster state after one log entry. Its slices are immutable and may be shared.
type State struct {
	// ClusterID equals RestoreID until the first leader's Initialize change is applied.
	ClusterID uint64 `json:"clusterID"`
	// BootstrapID is a hash of the initial configuration. It identifies the cluster while ClusterID is zero.
	BootstrapID uint64 `json:"bootstrapID"`
	// RestoreID is a hash of the backup that the cluster was restored from and of its configuration, or zero.
	// It cannot remain the cluster ID, because two restores of one backup go on to write different entries.
	RestoreID uint64 `json:"restoreID,omitempty"`
	// SourceClusterID is the cluster that wrote that backup. It is zero for an etcd snapshot, and for a restore before Format3.
	SourceClusterID uint64 `json:"sourceClusterID,omitempty"`
	// PredecessorIDs is empty unless --replaces-cluster-id was used. Read it with GetPredecessorIDs.
	PredecessorIDs []uint64 `json:"predecessorIDs,omitempty"`
	// FoundingPredecessorID is the predecessor that the restore has named, until a ChangeReplace names it again. It is zero for a restore before Format5.
	FoundingPredecessorID uint64 `json:"foundingPredecessorID,omitempty"`
	// IsRestoreComplete is true once the operator has stated that every former cluster is deleted or is a predecessor.
	IsRestoreComplete bool `json:"isRestoreComplete,omitempty"`
	// ConflictingClusterID suspends every member. It is non-zero from a ChangeSuspend until a ChangeReplace names it.
	ConflictingClusterID uint64 `json:"conflictingClusterID,omitempty"`
	// BaseIndex is the last entry of the backup that the cluster was restored from, or zero.
	// Entries up to it belong to another cluster. They may hold values, but are never replicated.
	BaseIndex uint64 `json:"baseIndex,omitempty"`
	// ReplacedClusterIDs lists the clusters that --force-new-cluster has replaced with this one. Their members may still run.
	ReplacedClusterIDs []uint64 `json:"replacedClusterIDs,omitempty"`
	// TokenHash identifies the --initial-cluster-token. It is zero if that is unknown.
	TokenHash uint64 `json:"tokenHash,omitempty"`
	// FoundingTime is the first BranchTime. It is zero if the cluster was founded or restored before Format3.
	FoundingTime int64 `json:"foundingTime,omitempty"`
	// BranchTime is when the cluster was founded, or a sole voter last elected itself from an unverified disk.
	// It is in microseconds since 1970, and zero before Format3.
	BranchTime int64 `json:"branchTime,omitempty"`
	// OlderClusterID is non-zero after a ChangeStop.
	OlderClusterID uint64 `json:"rivalClusterID,omitempty"`
	// NeedsRevisionBump is true if the Initialize change must raise the revision, because clients may have used an earlier cluster.
	NeedsRevisionBump bool `json:"needsRevisionBump,omitempty"`
	// Format is zero until it is first raised. Read it with GetFormat.
	Format version.Format `json:"format,omitempty"`
	// Index and Term identify the entry that produced this state.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// Members is sorted by ID.
	Members    []Member `json:"members"`
	RemovedIDs []NodeID `json:"removedIDs,omitempty"`
}

type versionedState struct {
	Version version.Format `json:"version"`
	State
}

// Encode returns the stored form of the state.
func (s State) Encode() []byte {
	encoded, err := json.Marshal(versionedState{Version: s.GetFormat(), State: s})
	if err != nil {
		panic(err) // State has only strings and integers.
	}
	return encoded
}

// DecodeState is the inverse of Encode. Empty input yields the zero State.
func DecodeState(encoded []byte) (State, error) {
	if len(encoded) == 0 {
		return State{}, nil
	}
	var decoded versionedState
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return State{}, fmt.Errorf("decode cluster state: %w", err)
	}
	if !decoded.Version.IsSupported() {
		return State{}, fmt.Errorf("cluster state has format version %d, expected at most %d", decoded.Version, version.MaxFormat)
	}
	return decoded.State, nil
}

// GetFormat returns the cluster format version.
func (s State) GetFormat() version.Format { return version.ResolveFormat(s.Format) }

// GetFinalClusterID returns the random ID that the first leader has drawn, or zero before that.
func (s State) GetFinalClusterID() uint64 {
	if s.ClusterID == s.RestoreID {
		return 0
	}
	return s.ClusterID
}

// IsNewlyRestored reports whether the cluster was restored, and has not applied its first leader's ChangeInitialize.
func (s State) IsNewlyRestored() bool { return s.RestoreID != 0 && s.GetFinalClusterID() == 0 }

// GetPredecessorIDs returns the clusters that this cluster replaces.
func (s State) GetPredecessorIDs() []uint64 {
	if len(s.PredecessorIDs) == 0 && s.SourceClusterID != 0 {
		return []uint64{s.SourceClusterID}
	}
	return s.PredecessorIDs
}

// HasPredecessor reports whether GetPredecessorIDs has clusterID.
func (s State) HasPredecessor(clusterID uint64) bool {
	return slices.Contains(s.GetPredecessorIDs(), clusterID)
}

// MayReplace reports whether this cluster was restored, and may have been restored in place of clusterID.
func (s State) MayReplace(clusterID uint64) bool {
	return s.RestoreID != 0 && (!s.IsRestoreComplete || s.HasPredecessor(clusterID))
}

// HasReplaced reports whether --force-new-cluster has made this cluster the successor of clusterID.
func (s State) HasReplaced(clusterID uint64) bool {
	return slices.Contains(s.ReplacedClusterIDs, clusterID)
}

// GetMember returns the member with the given ID.
func (s State) GetMember(id NodeID) (Member, bool) {
	return s.findMember(func(member Member) bool { return member.ID == id })
}

// GetMemberByPeerURL returns the member that has any of peerURLs.
func (s State) GetMemberByPeerURL(peerURLs []string) (Member, bool) {
	return s.findMember(func(member Member) bool { return member.HasAnyPeerURL(peerURLs) })
}

func (s State) findMember(matches func(Member) bool) (Member, bool) {
	if index := slices.IndexFunc(s.Members, matches); index >= 0 {
		return s.Members[index], true
	}
	return Member{}, false
}

// GetVoterIDs returns the IDs of the voters in ascending order.
func (s State) GetVoterIDs() []NodeID {
	var ids []NodeID
	for _, member := range s.Members {
		if member.IsVoter() {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// GetLearnerCount returns the number of members that the operator has added as learners.
func (s State) GetLearnerCount() (count int) {
	for _, member := range s.Members {
		if member.IsLearner {
			count++
		}
	}
	return count
}

// IsVoter reports whether id is a voter.
func (s State) IsVoter(id NodeID) bool {
	member, exists := s.GetMember(id)
	return exists && member.IsVoter()
}

// IsRemoved reports whether id was removed from the cluster.
func (s State) IsRemoved(id NodeID) bool { return slices.Contains(s.RemovedIDs, id) }

// DescribeMember returns the name, ID and peer URLs of a member, for operators.
func (s State) DescribeMember(id NodeID) string {
	member, _ := s.GetMember(id)
	return fmt.Sprintf("%q (ID %s, peer URLs %q)", member.Name, id, member.PeerURLs)
}

// HasAnyPeerURL reports whether the member has at least one of peerURLs.
func (m Member) HasAnyPeerURL(peerURLs []string) bool {
	return slices.ContainsFunc(m.PeerURLs, func(url string) bool { return slices.Contains(peerURLs, url) })
}

// IsMajority reports whether count is more than half of voterCount.
func IsMajority(count, voterCount int) bool { return 2*count > voterCount }
