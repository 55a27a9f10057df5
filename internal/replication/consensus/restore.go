package consensus

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/raftlog"
)

// RestoreOptions describes one member of a cluster that is founded from a backup.
type RestoreOptions struct {
	Name string
	// InitialCluster maps each member's name to its peer URLs.
	InitialCluster      map[string][]string
	InitialClusterToken string
	AdvertisePeerURLs   []string
	// KeepsRevisions keeps the history, so that a watcher that has seen nothing after the backup resumes. It is off by default,
	// because after lost writes, every client should list again. Use it for a planned migration. See journal/revision-bump.md.
	KeepsRevisions bool
	// ReplacesClusterID is the cluster whose members the restored one suspends. Zero selects the cluster that wrote the backup.
	ReplacesClusterID uint64
	// Applied is the entry that the restored store has applied and the restored log ends with.
	// Its index and term are not zero.
	Applied raftlog.EntryID
	// Seed identifies the restored content. Members with different seeds refuse each other.
	Seed []byte
	// SourceClusterState is the cluster state in the backup. It is empty for an etcd snapshot.
	SourceClusterState []byte
}

// NewRestoredCluster returns the cluster state for the restored store and the identity for its data directory.
// The cluster state is equal on all members that restore the same backup with the same initial cluster.
func NewRestoredCluster(options RestoreOptions) (clusterState, identity []byte, err error) {
	state, self, err := newInitialState(options.Name, options.AdvertisePeerURLs, options.InitialCluster, options.InitialClusterToken)
	if err != nil {
		return nil, nil, err
	}
	source, err := membership.DecodeState(options.SourceClusterState)
	if err != nil {
		return nil, nil, fmt.Errorf("read the backup's cluster ID: %w", err)
	}
	state.SourceClusterID = source.GetFinalClusterID()
	if options.ReplacesClusterID != 0 && options.ReplacesClusterID != state.SourceClusterID {
		state.PredecessorIDs = []uint64{options.ReplacesClusterID}
	}
	state.FoundingPredecessorID = cmp.Or(options.ReplacesClusterID, state.SourceClusterID)
	state.BaseIndex, state.Index, state.Term = options.Applied.Index, options.Applied.Index, options.Applied.Term
	state.Format, state.NeedsRevisionBump = version.MaxFormat, true
	state.RestoreID = xxhash.Sum64(append(state.Encode(), options.Seed...)) | 1
	state.ClusterID = state.RestoreID
	return state.Encode(), protocol.Identity{NodeID: self.ID, Known: state, IsRestored: true, RestoreNonce: rand.Uint64() | 1}.Encode(), nil
}

// IsNewlyRestored reports whether a restore has written the identity in store, or MarkIdentityLost has, and no member has used it.
func IsNewlyRestored(store IdentityStore) (bool, error) {
	identity, err := protocol.ReadIdentity(store)
	return identity != nil && (identity.IsRestored || identity.NodeID == 0), err
}

// checkRestoredMembership refuses the first start after a restore if --initial-cluster names another member that the
// restore did not. Members that were each restored alone would otherwise serve as separate clusters.
func checkRestoredMembership(identity protocol.Identity, options Options) error {
	if !identity.IsRestored {
		return nil
	}
	for name, listedURLs := range options.InitialCluster {
		peerURLs, err := membership.NormalizePeerURLs(listedURLs)
		if err != nil {
			return fmt.Errorf("--initial-cluster: %w", err)
		}
		if _, isRestored := identity.Known.GetMemberByPeerURL(peerURLs); !isRestored && name != options.Name {
			return fmt.Errorf("--initial-cluster lists the member %q at %q, but the data directory was restored without it: "+
				"restore every member with this --initial-cluster, or start with the one given to `levee snapshot restore`", name, peerURLs)
		}
	}
	return nil
}

// newInitialState checks that initialCluster lists name with the advertised peer URLs.
func newInitialState(name string, peerURLs []string, initialCluster map[string][]string, token string) (membership.State, Member, error) {
	state, err := membership.NewInitialState(initialCluster, token)
	if err != nil {
		return state, Member{}, fmt.Errorf("--initial-cluster: %w", err)
	}
	if peerURLs, err = membership.NormalizePeerURLs(peerURLs); err != nil {
		return state, Member{}, fmt.Errorf("--initial-advertise-peer-urls: %w", err)
	}
	self, isListed := state.GetMemberByPeerURL(addPeerURLAliases(context.Background(), name, peerURLs, state))
	if !isListed || self.Name != name {
		return state, Member{}, fmt.Errorf("--initial-cluster must list the member %q with its advertised peer URLs %q", name, peerURLs)
	}
	return state, self, nil
}
