package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"levee.example/levee/internal/base/version"
)

// MaxMemberCount limits voters and learners together. The leader's replication memory grows with it.
const MaxMemberCount = 64

// ChangeKind names the operation of a Change.
type ChangeKind string

const (
	// ChangeInitialize installs Change.State unless the cluster already has its final ID.
	ChangeInitialize ChangeKind = "initialize"
	// ChangeReset installs Change.State unconditionally. It implements --force-new-cluster.
	ChangeReset ChangeKind = "reset"
	// ChangeAdd adds Change.Member, as a learner or as a joining voter.
	ChangeAdd ChangeKind = "add"
	// ChangeRemove removes Change.Member.ID permanently.
	ChangeRemove ChangeKind = "remove"
	// ChangeUpdate replaces the peer URLs of Change.Member.ID.
	ChangeUpdate ChangeKind = "update"
	// ChangePromote makes the learner or joining member Change.Member.ID a voter.
	ChangePromote ChangeKind = "promote"
	// ChangePublish sets the name, client URLs and capacity of Change.Member.ID.
	ChangePublish ChangeKind = "publish"
	// ChangeUpgrade raises the cluster format version to Change.Format.
	ChangeUpgrade ChangeKind = "upgrade"
	// ChangeAdmit gives the members Change.AdmittedIDs the epoch Change.Epoch.
	ChangeAdmit ChangeKind = "admit"
	// ChangeStop stops every member, because the cluster is a second one beside Change.OlderClusterID.
	ChangeStop ChangeKind = "stop"
	// ChangeSuspend suspends a restored cluster, because Change.OtherClusterID serves beside it. It requires version.Format4.
	ChangeSuspend ChangeKind = "suspend"
	// ChangeReplace makes Change.OtherClusterID a predecessor, and ends the suspension for it. It requires version.Format4.
	ChangeReplace ChangeKind = "replace"
	// ChangeCompleteRestore sets State.IsRestoreComplete. It requires version.Format4.
	ChangeCompleteRestore ChangeKind = "complete-restore"
	// ChangeMarkRestored sets or resets RestoredClusterID of Change.Member.ID, if that member still has Change.Member.PeerURLs. It requires version.Format4.
	ChangeMarkRestored ChangeKind = "mark-restored"
	// ChangeDemote sets IsDemoted of Change.Member.ID, and ChangeReinstate resets it. They require version.Format4.
	ChangeDemote    ChangeKind = "demote"
	ChangeReinstate ChangeKind = "reinstate"
)

var errAlreadyInitialized = errors.New("the cluster already has an ID")

// Change is one modification of State. It is the payload of a log entry.
type Change struct {
	Kind ChangeKind `json:"kind"`
	// RequestID lets the requesting member recognize the entry. It is zero for a leader's own changes.
	RequestID uint64         `json:"requestID,omitempty"`
	Member    Member         `json:"member,omitzero"`
	State     State          `json:"state,omitzero"`
	Format    version.Format `json:"format,omitempty"`
	// RevisionFloor, if positive, makes the state machine raise its revision to at least this value. Read it with State.GetRevisionBump.
	RevisionFloor int64    `json:"revisionFloor,omitempty"`
	AdmittedIDs   []NodeID `json:"admittedIDs,omitempty"`
	// TokenHash in a ChangeUpgrade, BranchTime in a ChangeAdmit and OlderClusterID in a ChangeStop set those fields of the State.
	TokenHash      uint64 `json:"tokenHash,omitempty"`
	BranchTime     int64  `json:"branchTime,omitempty"`
	OlderClusterID uint64 `json:"rivalClusterID,omitempty"`
	// OtherClusterID is the subject of a ChangeSuspend or a ChangeReplace.
	OtherClusterID uint64 `json:"otherClusterID,omitempty"`
	// Epoch is the entry that holds the change. It is set when that entry is decoded.
	Epoch Epoch `json:"-"`
}

// GetRequiredFormat returns the format version that a member must support to apply the change.
func (c Change) GetRequiredFormat() version.Format { return max(c.Format, c.State.GetFormat()) }

// Apply returns the state after change, or the reason why change has no effect.
// The caller sets Index and Term. Every member computes the same result.
func (s State) Apply(change Change) (State, error) {
	if change.Kind == ChangeInitialize && s.GetFinalClusterID() != 0 {
		return s, errAlreadyInitialized
	}
	if change.Kind == ChangeInitialize || change.Kind == ChangeReset {
		return change.State, nil
	}
	if change.Kind == ChangeUpgrade {
		s.Format, s.TokenHash = max(s.Format, change.Format), cmp.Or(s.TokenHash, change.TokenHash)
		return s.trimRemovedIDs(), nil
	}
	if change.Kind == ChangeAdd {
		return s.addMember(change.Member)
	}
	if change.Kind == ChangeStop {
		s.OlderClusterID = change.OlderClusterID
		return s, nil
	}
	if change.Kind == ChangeSuspend {
		s.ConflictingClusterID = cmp.Or(s.ConflictingClusterID, change.OtherClusterID)
		return s, nil
	}
	if change.Kind == ChangeReplace {
		return s.replaceCluster(change.OtherClusterID), nil
	}
	if change.Kind == ChangeCompleteRestore {
		s.IsRestoreComplete = true
		return s, nil
	}
	if change.Kind == ChangeAdmit {
		s.BranchTime = max(s.BranchTime, change.BranchTime)
		return s.setEpochs(change.AdmittedIDs, change.Epoch), nil
	}
	id := change.Member.ID
	index := slices.IndexFunc(s.Members, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return s, fmt.Errorf("%w: ID %s", ErrMemberNotFound, id)
	}
	next := s
	next.Members = slices.Clone(s.Members)
	member := &next.Members[index]
	for i := range next.Members {
		if change.EndsDemotion(next.Members[i].ID) {
			next.Members[i].IsDemoted = false
		}
	}
	switch change.Kind {
	case ChangeReinstate:
	case ChangeDemote:
		if err := s.CheckDemotion(id); err != nil {
			return s, err
		}
		member.IsDemoted = true
	case ChangeRemove:
		if member.IsVoter() && len(s.GetVoterIDs()) == 1 {
			return s, fmt.Errorf("%w: member %s is the only voter", ErrNotEnoughStartedMembers, id)
		}
		next.Members = slices.Delete(next.Members, index, index+1)
		next.RemovedIDs = append(slices.Clip(s.RemovedIDs), id)
		next = next.trimRemovedIDs()
	case ChangeUpdate:
		if err := s.checkPeerURLsAreFree(change.Member); err != nil {
			return s, err
		}
		if !slices.Equal(member.PeerURLs, change.Member.PeerURLs) {
			member.PeerURLs, member.RestoredClusterID = change.Member.PeerURLs, 0
		}
	case ChangeMarkRestored:
		if !slices.Equal(member.PeerURLs, change.Member.PeerURLs) {
			return s, fmt.Errorf("member %s has the peer URLs %q, expected %q", id, member.PeerURLs, change.Member.PeerURLs)
		}
		member.RestoredClusterID = change.Member.RestoredClusterID
	case ChangePromote:
		if member.IsVoter() {
			return s, fmt.Errorf("%w: ID %s", ErrMemberNotLearner, id)
		}
		member.IsLearner, member.IsJoining = false, false
	case ChangePublish:
		member.Name, member.ClientURLs, member.HasStarted = change.Member.Name, change.Member.ClientURLs, true
		if s.GetFormat() >= version.Format3 {
			member.Capacity, member.TokenHash = change.Member.Capacity, change.Member.TokenHash
		}
	default:
		return s, fmt.Errorf("unknown membership change kind %q", change.Kind)
	}
	return next, nil
}

// GetRevisionBump returns the revision to which change skips, or zero. Unless keepsHistory, the state machine compacts there.
func (s State) GetRevisionBump(change Change) (floor int64, keepsHistory bool) {
	if change.Kind != ChangeReplace {
		return change.RevisionFloor, false
	}
	// Every member with --replaces-cluster-id repeats the change at each start.
	if id := change.OtherClusterID; s.HasPredecessor(id) && s.ConflictingClusterID != id &&
		!slices.ContainsFunc(s.Members, func(member Member) bool { return member.RestoredClusterID == id }) {
		return 0, false
	}
	return change.RevisionFloor, true
}

func (s State) replaceCluster(clusterID uint64) State {
	if ids := s.GetPredecessorIDs(); !slices.Contains(ids, clusterID) {
		s.PredecessorIDs = append(slices.Clip(ids), clusterID)
	}
	if s.FoundingPredecessorID == clusterID {
		s.FoundingPredecessorID = 0
	}
	if s.ConflictingClusterID == clusterID {
		s.ConflictingClusterID = 0
	}
	s.Members = slices.Clone(s.Members)
	for i, member := range s.Members {
		if member.RestoredClusterID == clusterID {
			s.Members[i].RestoredClusterID = 0
		}
	}
	return s
}

func (s State) setEpochs(ids []NodeID, epoch Epoch) State {
	s.Members = slices.Clone(s.Members)
	for i, member := range s.Members {
		if slices.Contains(ids, member.ID) {
			s.Members[i].Epoch = epoch
		}
	}
	return s
}

func (s State) addMember(member Member) (State, error) {
	if _, exists := s.GetMember(member.ID); exists || s.IsRemoved(member.ID) {
		return s, fmt.Errorf("%w: ID %s", ErrMemberExists, member.ID)
	}
	if err := s.checkPeerURLsAreFree(member); err != nil {
		return s, err
	}
	if len(s.Members) >= MaxMemberCount {
		return s, fmt.Errorf("%w: the limit is %d", ErrTooManyLearners, MaxMemberCount)
	}
	member.IsJoining = !member.IsLearner
	s.Members = append(slices.Clone(s.Members), member)
	sortMembers(s.Members)
	return s, nil
}

func (s State) checkPeerURLsAreFree(member Member) error {
	for _, other := range s.Members {
		if other.ID != member.ID && other.HasAnyPeerURL(member.PeerURLs) {
			return fmt.Errorf("%w: member %s has %q", ErrPeerURLExists, other.ID, other.PeerURLs)
		}
	}
	return nil
}

// CheckQuorumIsKept refuses a requested change that would endanger the quorum,
// with the rules of etcd's strict reconfiguration check. The leader calls it
// before proposing. isActive reports whether a member is verified and responsive.
func (s State) CheckQuorumIsKept(change Change, isActive func(NodeID) bool) error {
	id, isNewLearner := change.Member.ID, change.Kind == ChangeAdd && change.Member.IsLearner
	var voterCount, startedCount, activeCount int
	for _, member := range s.Members {
		// Joining members count as voters, as they do in etcd, only when another one is added.
		isCounted := member.IsVoter() || (member.IsJoining && change.Kind == ChangeAdd && !isNewLearner)
		if !isCounted || member.ID == id {
			continue
		}
		voterCount++
		if member.HasStarted {
			startedCount++
		}
		if isActive(member.ID) {
			activeCount++
		}
	}
	switch {
	case change.Kind == ChangeAdd && voterCount > 1:
		// As in etcd, a learner too is added only if the quorum would survive its promotion.
		voterCount++
	case change.Kind == ChangeRemove && s.IsVoter(id):
	default:
		return nil
	}
	if !isNewLearner && !IsMajority(startedCount, voterCount) {
		return fmt.Errorf("%w: %d of %d voters after the change", ErrNotEnoughStartedMembers, startedCount, voterCount)
	}
	// Removing an inactive voter cannot reduce availability.
	if !IsMajority(activeCount, voterCount) && (change.Kind == ChangeAdd || isActive(id)) {
		return fmt.Errorf("%w: %d of %d voters after the change", ErrUnhealthy, activeCount, voterCount)
	}
	return nil
}
