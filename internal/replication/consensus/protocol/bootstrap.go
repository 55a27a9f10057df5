package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/witness"
	"levee.example/levee/internal/replication/identity"
	"levee.example/levee/internal/storage/raftlog"
)

const identityVersion = 1

const waitingForCallers = "waiting for one election timeout, in case a running cluster lists this member and connects to it"

// Identity is what a member keeps even when its log and store are lost.
type Identity struct {
	Version int `json:"version"`
	// NodeID is zero after the identity was lost. Such a member rejoins its cluster, and never founds one.
	NodeID NodeID `json:"nodeID"`
	// Known is the newest cluster state that the member has applied or adopted
	// from a peer. While the cluster has no ID, it is the initial configuration.
	Known membership.State `json:"known"`
	// IsRestored is true from a restore until the first start, which ignores any leftover witness.
	IsRestored bool `json:"isRestored,omitempty"`
	// RestoreNonce is random for each restored data directory. It tells a copy of that directory from another restore of the same backup.
	RestoreNonce uint64 `json:"restoreNonce,omitempty"`
	// Suspension is Core.GetSuspensionRecord. The Host keeps it current.
	Suspension identity.Record `json:"suspension,omitzero"`
	// HasLostLog is true once the member has started with a cluster ID and an empty log.
	// The member is then damaged for as long as its log has no token.
	HasLostLog bool `json:"hasLostLog,omitempty"`
	// DiscardedThrough is set before the member discards its data for a snapshot. Its log ended at or before that entry.
	DiscardedThrough raftlog.EntryID `json:"discardedThrough,omitzero"`
	// HadForceFlag is true if the last start had --force-new-cluster. The next start then ignores that flag.
	HadForceFlag bool `json:"hadForceFlag,omitempty"`
	// OlderClusterID is non-zero after a SecondClusterError.
	OlderClusterID uint64 `json:"rivalClusterID,omitempty"`
	// RemovedID is the ID that this member had adopted, and lost before it had any data. NodeID is then zero.
	RemovedID NodeID `json:"removedID,omitempty"`
	// IsGrowthRefused is true if every start since a Verified one has had a Config.RecordDefect. A sole voter has then added no other.
	IsGrowthRefused bool `json:"isGrowthRefused,omitempty"`
}

// ReadIdentity returns the stored identity, or nil if there is none.
func ReadIdentity(store IdentityStore) (*Identity, error) {
	encoded, err := store.ReadIdentity()
	if err != nil || encoded == nil {
		return nil, err
	}
	var identity Identity
	if err := json.Unmarshal(encoded, &identity); err != nil {
		return nil, fmt.Errorf("decode member identity: %w", err)
	}
	if identity.Version != identityVersion {
		return nil, fmt.Errorf("member identity has format version %d, expected %d", identity.Version, identityVersion)
	}
	return &identity, nil
}

// Encode returns the stored form of the identity.
func (i Identity) Encode() []byte {
	i.Version = identityVersion
	return appendJSON(nil, i)
}

func writeIdentity(store IdentityStore, identity Identity) error {
	if err := store.WriteIdentity(identity.Encode()); err != nil {
		return fmt.Errorf("write member identity: %w", err)
	}
	return nil
}

// Description is a member's answer to an empty member, or one with --force-new-cluster, that asks about the cluster.
type Description struct {
	// Known has no cluster ID if the member is still bootstrapping.
	Known    membership.State
	IsLeader bool
	// HasLeader and IsVerified are false before release 0.3.0.
	HasLeader  bool `json:",omitempty"`
	IsVerified bool `json:",omitempty"`
	// IsForcing is true if the process has started with a --force-new-cluster that the previous start did not have.
	IsForcing bool `json:",omitempty"`
	// IsSuspended is true while another cluster serves in place of the member's.
	IsSuspended bool `json:",omitempty"`
	// IsDamaged is Status.IsDamaged. It is false before release 0.5.0.
	IsDamaged bool `json:",omitempty"`
	// HasFailedCheck is true if the process has found corrupt data that it could not set aside yet. It is false before release 0.6.0.
	HasFailedCheck bool `json:",omitempty"`
	// Auth is zero before release 0.5.0.
	Auth AuthVersion `json:",omitzero"`
}

// Bootstrap holds the inputs with which a member without an identity chooses one.
type Bootstrap struct {
	// Initial is the configuration given by this member's flags.
	Initial  membership.State
	PeerURLs []string
	// RemovedID is Identity.RemovedID.
	RemovedID NodeID
	// Token is --initial-cluster-token.
	Token string
	// IsNew is true if the flags allow founding a cluster.
	IsNew bool
	// HasForceFlag is true if --force-new-cluster is set. It does not keep the member from joining its cluster.
	HasForceFlag bool
	// LeftoverWitness is the witness of a former data directory, or nil.
	LeftoverWitness *witness.Record
	// FormerVoters are the other voters of the cluster in which this member last ran.
	FormerVoters []membership.Member
	// DataDirectoryMismatch says why the member's data must be elsewhere, or is empty.
	DataDirectoryMismatch string
	// EvidencePaths are the files that the previous three fields come from.
	EvidencePaths []string
	// RecordDefect is Config.RecordDefect.
	RecordDefect string
}

// GetInitialState returns the configuration that this member shows to the other founders.
func (b Bootstrap) GetInitialState() membership.State {
	b.Initial.NeedsRevisionBump = b.HasForceFlag || (b.LeftoverWitness != nil && b.LeftoverWitness.ClusterID != 0)
	return b.Initial
}

// checkBootstrapPreconditions returns the evidence that the empty data directory is a mistake, with its remedy, or "".
func (b Bootstrap) checkBootstrapPreconditions() string {
	voterCount := len(b.FormerVoters) + 1
	if b.LeftoverWitness != nil {
		voterCount = max(voterCount, int(b.LeftoverWitness.VoterCount))
	}
	hasUnlistedVoter := voterCount > len(b.Initial.Members) || slices.ContainsFunc(b.FormerVoters, func(voter membership.Member) bool {
		_, isListed := b.Initial.GetMemberByPeerURL(voter.PeerURLs)
		return !isListed
	})
	evidence := b.DataDirectoryMismatch
	if evidence == "" && hasUnlistedVoter {
		evidence = fmt.Sprintf("this member last ran in a cluster of %d voters, and --initial-cluster does not list them all: start the others, so that it rejoins them", voterCount)
	}
	switch {
	case evidence != "":
		return fmt.Sprintf("the data directory is empty, but %s. To found an empty cluster instead, delete %q and start this member again", evidence, b.EvidencePaths)
	case b.RecordDefect != "":
		return describeRecordDefect("a first start from a lost data directory", b.RecordDefect)
	}
	return ""
}

// describeRecordDefect returns the waiting reason of a member that would need its cluster record to resolve ambiguity.
func describeRecordDefect(ambiguity, defect string) string {
	return fmt.Sprintf("without a reliable cluster record, this member cannot tell %s. If its cluster has other voters, start them, so that it rejoins them. "+
		"Only if it has none, correct this and start it again: %s", ambiguity, defect)
}

// MayFoundCluster reports whether the flags allow founding a cluster, and nothing shows that it would be a mistake.
func (b Bootstrap) MayFoundCluster() bool { return b.IsNew && b.checkBootstrapPreconditions() == "" }

// isOwnCluster reports whether the cluster known, as member id has described it, can be this member's.
func (b Bootstrap) isOwnCluster(self membership.Member, id NodeID, known membership.State) bool {
	// A founder does not join another cluster merely because that cluster calls its address.
	// The name identifies it after a restore or a change of its peer URLs, which change the BootstrapID.
	_, isListed := b.Initial.GetMember(id)
	return known.ClusterID != 0 && (!b.IsNew || isListed || known.BootstrapID == b.Initial.BootstrapID || b.findExpectedMember(self, known).Name == self.Name)
}

// findExpectedMember returns the member for which the cluster known dials this process, or zero.
// Peers also dial a URL that the member has only advertised to them.
func (b Bootstrap) findExpectedMember(self membership.Member, known membership.State) membership.Member {
	expected, isListed := known.GetMemberByPeerURL(b.PeerURLs)
	if index := slices.IndexFunc(known.Members, func(member membership.Member) bool { return member.Name == self.Name }); index >= 0 && !isListed {
		return known.Members[index]
	}
	return expected
}

// chooseDescription returns the newest description of this member's cluster, or zero. A cluster that lists this member precedes any other,
// and then one without a suspended member does. IsSuspended of the result covers all members that have answered.
func (b Bootstrap) chooseDescription(self membership.Member, descriptions map[NodeID]Description) (chosen Description) {
	newestByClusterID, isSuspended := map[uint64]Description{}, map[uint64]bool{}
	for _, id := range sortedKeys(descriptions) {
		description := descriptions[id]
		if description.IsSuspended {
			isSuspended[description.Known.ClusterID] = true
		}
		_, isObsolete := description.Known.GetMember(b.RemovedID)
		if !isObsolete && b.isOwnCluster(self, id, description.Known) && description.isNewerThan(newestByClusterID[description.Known.ClusterID]) {
			newestByClusterID[description.Known.ClusterID] = description
		}
	}
	for _, clusterID := range sortedKeys(newestByClusterID) {
		candidate := newestByClusterID[clusterID]
		_, isInChosen := chosen.Known.GetMemberByPeerURL(b.PeerURLs)
		_, isInCandidate := candidate.Known.GetMemberByPeerURL(b.PeerURLs)
		isPreferred := candidate.isNewerThan(chosen)
		if candidate.IsSuspended = isSuspended[clusterID]; chosen.Known.ClusterID != 0 && candidate.IsSuspended != chosen.IsSuspended {
			isPreferred = chosen.IsSuspended
		}
		if (isInCandidate && !isInChosen) || (isInCandidate == isInChosen && isPreferred) {
			chosen = candidate
		}
	}
	return chosen
}

func (d Description) isNewerThan(other Description) bool {
	return d.Known.Index > other.Known.Index || (d.Known.Index == other.Known.Index && d.IsLeader)
}

// ChooseIdentity returns the identity, or else the reason to wait. descriptions
// holds the latest answers of the other initial members, and of the members that
// have dialed this one. isFinal says that more were awaited for an election timeout.
func (b Bootstrap) ChooseIdentity(descriptions map[NodeID]Description, isFinal bool) (identity *Identity, waitingReason string, err error) {
	self, isListed := b.Initial.GetMemberByPeerURL(b.PeerURLs)
	if !isListed {
		return nil, "", fmt.Errorf("--initial-cluster lists none of the advertised peer URLs %q", b.PeerURLs)
	}
	// A member that has applied a ChangeStop counts as one that has exited.
	descriptions = maps.Clone(descriptions)
	maps.DeleteFunc(descriptions, func(_ NodeID, description Description) bool { return description.Known.OlderClusterID != 0 })
	newest, initial := b.chooseDescription(self, descriptions), b.GetInitialState()
	for _, id := range sortedKeys(descriptions) {
		description := descriptions[id]
		_, isListed := b.Initial.GetMember(id)
		// Any founder may become the first leader.
		initial.NeedsRevisionBump = initial.NeedsRevisionBump || (isListed && description.Known.NeedsRevisionBump)
	}
	var silent, different []string
	for _, member := range b.Initial.Members {
		if description, hasAnswered := descriptions[member.ID]; !hasAnswered && member.ID != self.ID {
			silent = append(silent, b.Initial.DescribeMember(member.ID))
		} else if hasAnswered && description.Known.BootstrapID != b.Initial.BootstrapID {
			different = append(different, b.Initial.DescribeMember(member.ID))
		}
	}
	failedPrecondition := b.checkBootstrapPreconditions()
	_, isMember := newest.Known.GetMemberByPeerURL(b.PeerURLs)
	switch {
	case b.RemovedID != 0 && newest.IsLeader && !isMember:
		return nil, "", fmt.Errorf("%w: ID %s", ErrMemberRemoved, b.RemovedID)
	case b.IsNew && !newest.Known.AcceptsToken(b.Token, b.PeerURLs):
		return nil, fmt.Sprintf("the running cluster %x was founded with another --initial-cluster-token than %q: correct the flags, "+
			"use --initial-cluster-state=existing to join that cluster, or stop its members to found a new one", newest.Known.ClusterID, b.Token), nil
	case newest.IsSuspended && !isFinal:
		return nil, waitingForCallers, nil
	case newest.Known.ClusterID != 0 && (newest.IsLeader || isFinal || len(silent) == 0):
		identity, waitingReason = b.adoptCluster(self, newest.Known)
		return identity, waitingReason, nil
	case newest.Known.ClusterID != 0:
		return nil, "waiting for the leader's member list", nil
	case !b.IsNew:
		return nil, "waiting for a member of an existing cluster to answer at the URLs of --initial-cluster; " +
			"founding a cluster needs a data directory that no member or unfinished restore has used, and --initial-cluster-state=new", nil
	case b.DataDirectoryMismatch != "" && isFinal && len(silent) == 0:
		return nil, "", errors.New(failedPrecondition)
	case failedPrecondition != "":
		return nil, failedPrecondition, nil
	case len(different) > 0:
		return nil, fmt.Sprintf("waiting for %s to use the same --initial-cluster and --initial-cluster-token as this member",
			strings.Join(different, ", ")), nil
	case len(silent) > 0:
		return nil, fmt.Sprintf("waiting for %s: every member of --initial-cluster must start to found the cluster", strings.Join(silent, ", ")), nil
	case !isFinal:
		return nil, waitingForCallers, nil
	}
	return &Identity{NodeID: self.ID, Known: initial, HadForceFlag: b.HasForceFlag}, "", nil
}

func (b Bootstrap) adoptCluster(self membership.Member, known membership.State) (identity *Identity, waitingReason string) {
	member := b.findExpectedMember(self, known)
	if member.ID != 0 && !member.HasAnyPeerURL(b.PeerURLs) {
		return nil, fmt.Sprintf("cluster %x lists %s, but not the peer URLs %q: if that is this member, run `etcdctl member update %s`, and otherwise `etcdctl member add`",
			known.ClusterID, known.DescribeMember(member.ID), b.PeerURLs, member.ID)
	}
	if member.ID == 0 {
		return nil, fmt.Sprintf("cluster %x has no member with the peer URLs %q: add it with `etcdctl member add`", known.ClusterID, b.PeerURLs)
	}
	return &Identity{NodeID: member.ID, Known: known, HadForceFlag: b.HasForceFlag}, ""
}

// StoreNewIdentity deletes any leftover witness and then stores the result of ChooseIdentity.
func StoreNewIdentity(storage Storage, identity Identity) error {
	if err := storage.Witness.Write(nil); err != nil {
		return err
	}
	return writeIdentity(storage.Identity, identity)
}
