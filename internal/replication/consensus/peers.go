package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/identity"
	"levee.example/levee/internal/replication/peer"
)

// peerHandler is the Node as the transport sees it.
type peerHandler Node

func (h *peerHandler) GetCredentials() peer.Credentials {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.core == nil {
		return peer.Credentials{}
	}
	own := h.core.GetCredentials()
	history, _ := json.Marshal(own.History) // It has only integers.
	return peer.Credentials{
		NodeID: uint64(own.NodeID), ClusterID: own.ClusterID, BootstrapID: own.BootstrapID, History: history,
		HasLeader: own.HasLeader, MaxFormat: h.config.MaxFormat, MaxProposalBytes: h.options.getMaxPeerProposalBytes(),
	}
}

// convertCredentials omits the History.
func convertCredentials(credentials peer.Credentials) protocol.Credentials {
	return protocol.Credentials{
		NodeID: NodeID(credentials.NodeID), ClusterID: credentials.ClusterID, BootstrapID: credentials.BootstrapID,
		HasLeader: credentials.HasLeader, MaxFormat: credentials.MaxFormat,
	}
}

// callingMember is a member that has dialed this process in place of target.
type callingMember struct {
	Member
	target peer.Target
}

func (h *peerHandler) Authorize(credentials peer.Credentials, urls []string) *peer.Refusal {
	n, presented := (*Node)(h), convertCredentials(credentials)
	if presented.NodeID == 0 {
		return &peer.Refusal{Code: peer.RefusalOldFormat, Reason: "the peer has presented no credentials: upgrade its levee binary to release 0.5.0 or later"}
	}
	if len(credentials.History) > 0 {
		if err := json.Unmarshal(credentials.History, &presented.History); err != nil {
			return &peer.Refusal{Code: peer.RefusalUnavailable, Reason: "decode the history in the credentials: " + err.Error()}
		}
	}
	refusal := n.authorizePeer(credentials, presented, urls)
	if refusal != nil {
		n.storeSuspension()
		if refusal.Code == peer.RefusalOtherCluster {
			refusal.Credentials = new(h.GetCredentials())
		}
	}
	return refusal
}

func (n *Node) authorizePeer(credentials peer.Credentials, presented protocol.Credentials, urls []string) *peer.Refusal {
	// A handshake before version.Format3 lists no voters. Assuming a voter suspends a restore rather than let two clusters serve.
	dialsVoter := presented.MaxFormat < version.Format3 || presented.History.HasVoter(NodeID(credentials.Target.ID))
	if !n.lockCore() {
		select {
		case n.callers <- callingMember{Member: Member{ID: presented.NodeID, PeerURLs: urls}, target: credentials.Target}:
		default: // The caller dials again.
		}
		return &peer.Refusal{Code: peer.RefusalUnavailable, Reason: "the member has not joined a cluster yet, or is stopping"}
	}
	defer n.unlock()
	known, err := n.core.GetKnownCluster(), n.core.AuthorizePeer(presented)
	switch {
	case err == nil:
		if err := protocol.CheckPeerFormat(known, credentials.MaxFormat); err != nil {
			n.refusalReason = fmt.Sprintf("refused the member %s: %v", known.DescribeMember(presented.NodeID), err)
			return &peer.Refusal{Code: peer.RefusalOldFormat, Reason: err.Error()}
		}
		n.peerProposalLimits[presented.NodeID] = credentials.MaxProposalBytes
		return nil
	case errors.Is(err, ErrMemberRemoved):
		return &peer.Refusal{Code: peer.RefusalRemoved, Reason: err.Error()}
	case known.HasReplaced(presented.ClusterID):
		return &peer.Refusal{Code: peer.RefusalReplaced, Reason: err.Error(), ClusterID: known.ClusterID}
	}
	switch n.core.ArbitrateCaller(presented, dialsVoter) {
	case identity.VerdictSuspendCaller:
		return &peer.Refusal{Code: peer.RefusalRestored, Reason: err.Error(), ClusterID: known.ClusterID}
	case identity.VerdictUnrelated:
		n.handleForeignPeerLocked(credentials)
	case identity.VerdictCallerContinues: // The member does not exit, because the caller may dial no other member of this cluster.
	}
	return &peer.Refusal{Code: peer.RefusalOtherCluster, Reason: err.Error()}
}

// handleForeignPeerLocked stops a member whose data directory evidently comes from another cluster:
// a working cluster expects a member at this address, and the directory's own cluster has never answered.
func (n *Node) handleForeignPeerLocked(foreign peer.Credentials) {
	status := n.core.GetStatus()
	if foreign.HasLeader && !n.hasMetOwnCluster && !status.IsVerified && n.core.GetUptimeTicks() > n.config.ElectionTicks {
		n.cancel(fmt.Errorf("%w: the data directory belongs to cluster %x, but member %x of the running cluster %x expects one of its own at this address; "+
			"keep the directory, and use the right --data-dir, or a new one to join that cluster", ErrClusterMismatch, status.ClusterID, foreign.NodeID, foreign.ClusterID))
	}
}

func (h *peerHandler) Describe() []byte {
	current := h.view.Load()
	description := protocol.Description{Known: current.known, IsLeader: current.id != 0 && current.leader == current.id, IsForcing: h.isForcing}
	status := (*Node)(h).GetStatus()
	description.HasLeader, description.IsVerified, description.IsDamaged = current.leader != 0, status.IsVerified, status.IsDamaged
	description.HasFailedCheck = h.options.HasFailedCheck
	description.IsSuspended = (*Node)(h).CheckServable() != nil
	description.Auth = (*Node)(h).readAuthVersion()
	if current.id == 0 {
		description.Known = h.initial
	}
	encoded, _ := json.Marshal(description) // It has only strings, booleans and integers.
	return encoded
}

func (h *peerHandler) HandleRefusal(id uint64, refusal *peer.Refusal) {
	n := (*Node)(h)
	if !n.lockCore() {
		return
	}
	defer n.storeSuspension()
	defer n.unlock()
	switch refusal.Code {
	case peer.RefusalRemoved:
		if n.core.GetStatus().LastIndex == 0 {
			n.cancel(ErrObsoleteIdentity)
		}
		n.core.HandleRemoval()
	case peer.RefusalReplaced:
		n.core.HandleReplacement(NodeID(id), refusal.ClusterID)
	case peer.RefusalRestored:
		n.core.HandleRestoredVoter(NodeID(id), refusal.ClusterID)
	case peer.RefusalOtherCluster:
		n.voterProbe.hasMetOtherCluster.Store(true)
		if refusal.Credentials != nil {
			if acceptor := convertCredentials(*refusal.Credentials); json.Unmarshal(refusal.Credentials.History, &acceptor.History) == nil {
				n.core.ArbitrateAcceptor(NodeID(id), acceptor)
			}
		}
	case peer.RefusalDuplicate:
		n.refusalReason = refusal.Reason
	default: // The transport dials again.
	}
}

func (h *peerHandler) SetIncarnation(id, incarnation uint64) {
	if n := (*Node)(h); n.lockCore() {
		n.hasMetOwnCluster = true
		n.core.SetPeerIncarnation(NodeID(id), incarnation)
		n.unlock()
	}
}

func (h *peerHandler) HandleConnected(id uint64, lane peer.Lane) {
	if n := (*Node)(h); lane == peer.LaneProbe {
		n.updateProbeSize()
	} else if n.lockCore() {
		n.refusalReason = ""
		n.core.HandleConnected(NodeID(id))
		n.unlock()
	}
}

func (h *peerHandler) HandleDisconnected(id uint64, lane peer.Lane) {
	if n := (*Node)(h); lane == peer.LaneControl && n.lockCore() {
		n.core.HandleDisconnected(NodeID(id))
		(*coreHost)(n).CancelSnapshot(NodeID(id))
		n.unlock()
	}
}

func (h *peerHandler) HandleRoundTrip(id uint64, minRoundTrip time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.core.HandleRoundTrip(NodeID(id), minRoundTrip)
}

func (h *peerHandler) HandleMessages(sender peer.Credentials, incarnation uint64, encoded [][]byte) error {
	var buffer [8]protocol.Message
	messages := buffer[:0]
	for _, data := range encoded {
		message, err := protocol.DecodeMessage(data)
		if err != nil {
			return err
		}
		messages = append(messages, message)
	}
	n := (*Node)(h)
	<-n.startDueVoterProbe()
	if !n.lockCore() {
		return nil
	}
	defer n.unlock()
	if err := n.core.CheckClusterID(convertCredentials(sender)); err != nil {
		return err
	}
	for _, message := range messages {
		switch message := message.(type) {
		case protocol.CallRequest:
			n.serveCallLocked(NodeID(sender.NodeID), message)
		case protocol.CallResponse:
			if responses := n.calls.pending[message.ID]; responses != nil {
				responses <- message
				delete(n.calls.pending, message.ID)
			}
		default:
			n.core.Step(NodeID(sender.NodeID), incarnation, message)
		}
	}
	return nil
}

func (h *peerHandler) HandleStream(ctx context.Context, id, incarnation uint64, stream net.Conn) {
	if err := (*Node)(h).receiveSnapshot(ctx, NodeID(id), incarnation, stream); err != nil {
		h.options.Logger.Warn("receiving a snapshot failed", "sender", NodeID(id), "error", err)
	}
}
