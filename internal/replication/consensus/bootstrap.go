package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/consensus/witness"
)

// maxCallerHeartbeatCount keeps a long election timeout from delaying several founders. A running cluster dials every other heartbeat.
const maxCallerHeartbeatCount = 50

// formatFileName names a file after the member, not after its data directory, which an operator may replace or move.
func (n *Node) formatFileName(prefix string) string {
	return fmt.Sprintf("%s-%016x", prefix, Member{Name: n.options.Name, PeerURLs: n.options.AdvertisePeerURLs}.HashNameAndPeerURLs())
}

func (n *Node) openWitness() error {
	name := n.formatFileName("witness")
	file, err := witness.Open(filepath.Join(n.options.WitnessDirectory, name))
	if errors.Is(err, witness.ErrLocked) {
		n.options.Logger.Warn("another process with the same name and peer URLs holds the witness; " +
			"this member will recover from its peers at its next start, unless it has its own --witness-directory")
		n.storage.Witness = &witness.Memory{}
		return nil
	} else if err != nil {
		return fmt.Errorf("--witness-directory: %w", err)
	}
	n.storage.Witness, n.closeWitness, n.witnessName = file, file.Close, name
	return nil
}

// claimWitness deletes the witness unless the last process with this node ID has used it, and records
// that this process does. A witness of a former name or peer URL matches a copy of the directory from that time.
func (n *Node) claimWitness(id NodeID) error {
	path := filepath.Join(n.options.WitnessDirectory, "node-"+id.String())
	lastName, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if string(lastName) == n.witnessName {
		return nil
	}
	if err := n.storage.Witness.Write(nil); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(n.witnessName), 0o600)
}

// checkOwnership refuses the data directory of another member, whose node ID would then run twice, and one restored for another cluster.
func (n *Node) checkOwnership(identity protocol.Identity) error {
	if err := checkRestoredMembership(identity, n.options); err != nil {
		return err
	}
	if err := n.recorder.checkIdentity(identity, identity.ShouldForceCluster(n.config)); err != nil {
		return err
	}
	owner, isMember := identity.Known.GetMember(identity.NodeID)
	if isMember && len(identity.Known.Members) > 1 && !identity.ShouldForceCluster(n.config) &&
		owner.Name != n.options.Name && !owner.HasAnyPeerURL(addPeerURLAliases(n.ctx, n.options.Name, n.options.AdvertisePeerURLs, identity.Known)) {
		return fmt.Errorf("the data directory belongs to member %s of cluster %x, not to %q with the peer URLs %q: "+
			"keep it, and use the right --data-dir, or a new one to rejoin",
			identity.Known.DescribeMember(owner.ID), identity.Known.ClusterID, n.options.Name, n.options.AdvertisePeerURLs)
	}
	return nil
}

// MarkIdentityLost replaces a missing or corrupt identity. Once its log and store are emptied too, the
// member rejoins its cluster. It never founds one, so members that all lose their identity do not serve an empty store.
func MarkIdentityLost(store IdentityStore) error {
	return store.WriteIdentity(protocol.Identity{}.Encode())
}

// ErrObsoleteIdentity means that a member without data had the ID of a removed member. Its next start asks the peers for a current one.
var ErrObsoleteIdentity = errors.New("the member has no data, and its ID was removed from the cluster")

// discardObsoleteIdentity runs after the workers have ended.
func (n *Node) discardObsoleteIdentity() {
	if !errors.Is(context.Cause(n.ctx), ErrObsoleteIdentity) {
		return
	}
	if err := n.options.Identity.WriteIdentity(protocol.Identity{RemovedID: n.core.GetID()}.Encode()); err != nil {
		n.options.Logger.Error("discarding the removed ID failed", "error", err)
	}
}

// startBootstrap checks the flags, and asks the peers for an identity in the background.
func (n *Node) startBootstrap(mayFoundCluster bool, removedID NodeID) error {
	if lastIndex := n.options.Log.GetLastIndex(); lastIndex != 0 {
		return fmt.Errorf("%w, and the log has %d entries", ErrIdentityLost, lastIndex)
	}
	initial, self, err := newInitialState(n.options.Name, n.options.AdvertisePeerURLs, n.options.InitialCluster, n.options.InitialClusterToken)
	if err != nil {
		return err
	}
	bootstrap := protocol.Bootstrap{
		Initial: initial, PeerURLs: addPeerURLAliases(n.ctx, n.options.Name, n.options.AdvertisePeerURLs, initial),
		RemovedID: removedID, IsNew: mayFoundCluster, HasForceFlag: n.options.ForceNewCluster,
		Token: n.options.InitialClusterToken, FormerVoters: n.recorder.getFormerVoters(len(initial.Members)),
		EvidencePaths: slices.Concat(n.recorder.paths, n.recorder.formerPaths),
	}
	if bootstrap.LeftoverWitness, err = n.storage.Witness.Read(); err != nil {
		return err
	}
	if bootstrap.LeftoverWitness != nil {
		witnessPath := filepath.Join(n.options.WitnessDirectory, n.witnessName)
		bootstrap.EvidencePaths = append([]string{witnessPath}, bootstrap.EvidencePaths...)
		if err := n.recorder.importLocationFile(witnessPath); err != nil {
			return err
		}
	}
	bootstrap.DataDirectoryMismatch, bootstrap.RecordDefect = n.recorder.findDataDirectoryMismatch(), n.recorder.defect
	n.config.HasWaitedForCallers = true
	// A member that may not found a cluster does not vouch for the founders' configuration either.
	if bootstrap.MayFoundCluster() {
		n.initial = bootstrap.GetInitialState()
	}
	if isDone, err := n.tryBootstrap(bootstrap, nil, false); isDone || err != nil {
		return err
	}
	n.workers.Go(func() {
		if err := n.runBootstrap(bootstrap, self.ID); err != nil {
			n.cancel(err)
		}
	})
	return nil
}

func (n *Node) tryBootstrap(bootstrap protocol.Bootstrap, descriptions map[NodeID]protocol.Description, isFinal bool) (isDone bool, err error) {
	identity, waitingReason, err := bootstrap.ChooseIdentity(descriptions, isFinal)
	if err != nil {
		return false, err
	}
	if identity == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.bootstrapReason = waitingReason
		return false, nil
	}
	n.recorder.forgetVotersEntry()
	if err := protocol.StoreNewIdentity(n.storage, *identity); err != nil {
		return false, err
	}
	return true, n.startCore(*identity)
}

type peerAnswer struct {
	id          NodeID
	description protocol.Description
	err         error
}

// runBootstrap queries each initial member repeatedly, until the answers determine an identity.
// It also queries the recorded voters and the members that dial this one, because all initial members may have been replaced.
func (n *Node) runBootstrap(bootstrap protocol.Bootstrap, selfID NodeID) error {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	answers, startQueries := n.newPeerQueries(ctx, selfID)
	startQueries(bootstrap.Initial.Members...)
	startQueries(bootstrap.FormerVoters...)
	descriptions, startTime := map[NodeID]protocol.Description{}, time.Now()
	callerTimeout := n.options.ElectionTimeout
	if len(bootstrap.Initial.Members) > 1 {
		callerTimeout = min(callerTimeout, maxCallerHeartbeatCount*n.options.HeartbeatInterval)
	}
	var waits reporter
	var lastQueryErr error
	for {
		select {
		case <-n.ctx.Done():
			return nil
		case <-time.After(n.options.ElectionTimeout):
		case caller := <-n.callers:
			startQueries(caller.Member)
		case answer := <-answers:
			descriptions[answer.id] = answer.description
			bootstrap.PeerURLs = addPeerURLAliases(ctx, n.options.Name, bootstrap.PeerURLs, answer.description.Known)
			if answer.err != nil {
				lastQueryErr = answer.err
				delete(descriptions, answer.id)
			}
		}
		if isDone, err := n.tryBootstrap(bootstrap, descriptions, time.Since(startTime) > callerTimeout); isDone || err != nil {
			return err
		}
		if waits.isDue(true, 2*n.options.ElectionTimeout) {
			n.options.Logger.Warn("the member is waiting", "reason", n.GetStatus().WaitingReason, "last_peer_error", lastQueryErr)
		}
	}
}

// newPeerQueries returns the answers of the members that are passed to startQueries, until ctx ends.
func (n *Node) newPeerQueries(ctx context.Context, selfID NodeID) (_ <-chan peerAnswer, startQueries func(...Member)) {
	answers, queried := make(chan peerAnswer), map[string]bool{}
	return answers, func(members ...Member) {
		for _, member := range members {
			isSelf := member.ID == selfID || member.HasAnyPeerURL(n.options.AdvertisePeerURLs)
			if key := fmt.Sprint(member.PeerURLs); !isSelf && !queried[key] && len(queried) < 2*membership.MaxMemberCount {
				queried[key] = true
				n.workers.Go(func() { n.queryRepeatedly(ctx, member, answers) })
			}
		}
	}
}

func (n *Node) queryRepeatedly(ctx context.Context, member Member, answers chan<- peerAnswer) {
	for interval := time.Duration(0); wait.SleepFor(ctx, interval) == nil; interval = n.options.HeartbeatInterval / 2 {
		answer := peerAnswer{id: member.ID}
		encoded, err := n.transport.Query(ctx, member.PeerURLs)
		if answer.err = err; err == nil {
			answer.err = json.Unmarshal(encoded, &answer.description)
		}
		select {
		case <-ctx.Done():
		case answers <- answer:
		}
	}
}
