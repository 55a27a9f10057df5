package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"

	"levee.example/levee/internal/consensus/protocol"
	"levee.example/levee/internal/peer"
)

// peerHandler is the Node as the transport sees it.
type peerHandler Node

func (h *peerHandler) GetCredentials() peer.Credentials {
	current := h.view.Load()
	own := protocol.NewCredentials(current.id, current.known)
	return peer.Credentials{NodeID: uint64(own.NodeID), ClusterID: own.ClusterID, BootstrapID: own.BootstrapID, HasLeader: current.leader != 0, MaxFormat: h.config.MaxFormat}
}

func (h *peerHandler) Authorize(credentials peer.Credentials, urls []string) *peer.Refusal {
	current := h.view.Load()
	if current.id == 0 {
		select {
		case h.callers <- Member{ID: NodeID(credentials.NodeID), PeerURLs: urls}:
		default: // The caller dials again.
		}
		return &peer.Refusal{Code: peer.RefusalUnavailable, Reason: "the member has not joined a cluster yet"}
	}
	err := protocol.CheckPeer(current.known, protocol.Credentials{
		NodeID: NodeID(credentials.NodeID), ClusterID: credentials.ClusterID, BootstrapID: credentials.BootstrapID,
	})
	switch {
	case err == nil:
		if err := protocol.CheckPeerFormat(current.known, credentials.MaxFormat); err != nil {
			return &peer.Refusal{Code: peer.RefusalOldFormat, Reason: err.Error()}
		}
		return nil
	case errors.Is(err, ErrMemberRemoved):
		return &peer.Refusal{Code: peer.RefusalRemoved, Reason: err.Error()}
	default:
		(*Node)(h).handleForeignPeer(credentials)
		return &peer.Refusal{Code: peer.RefusalOtherCluster, Reason: err.Error()}
	}
}

// handleForeignPeer stops a member whose data directory evidently comes from another cluster:
// a working cluster expects a member at this address, and the directory's own cluster has never answered.
func (n *Node) handleForeignPeer(foreign peer.Credentials) {
	if !foreign.HasLeader || !n.lockCore() {
		return
	}
	defer n.unlock()
	status := n.core.GetStatus()
	if !n.hasMetOwnCluster && !status.IsVerified && n.core.GetUptimeTicks() > n.config.ElectionTicks {
		n.cancel(fmt.Errorf("%w: the data directory belongs to cluster %x, but member %x of the running cluster %x expects one of its own at this address; "+
			"use the right --data-dir, or empty it to rejoin", ErrClusterMismatch, status.ClusterID, foreign.NodeID, foreign.ClusterID))
	}
}

func (h *peerHandler) Describe() []byte {
	current := h.view.Load()
	description := protocol.Description{Known: current.known, IsLeader: current.id != 0 && current.leader == current.id}
	if current.id == 0 {
		description.Known = h.initial
	}
	encoded, _ := json.Marshal(description) // It has only strings, booleans and integers.
	return encoded
}

func (h *peerHandler) HandleRefusal(_ uint64, refusal *peer.Refusal) {
	if n := (*Node)(h); refusal.Code == peer.RefusalRemoved && n.lockCore() {
		n.core.HandleRemoval()
		n.unlock()
	}
}

func (h *peerHandler) SetIncarnation(id, incarnation uint64) {
	if n := (*Node)(h); n.lockCore() {
		n.hasMetOwnCluster = true
		n.core.SetPeerIncarnation(NodeID(id), incarnation)
		n.unlock()
	}
}

func (h *peerHandler) HandleConnected(id uint64, _ peer.Lane) {
	if n := (*Node)(h); n.lockCore() {
		n.core.HandleConnected(NodeID(id))
		n.unlock()
	}
}

func (h *peerHandler) HandleDisconnected(id uint64, lane peer.Lane) {
	if n := (*Node)(h); lane == peer.LaneControl && n.lockCore() {
		n.core.HandleDisconnected(NodeID(id))
		if cancel := n.transfers.outgoing[NodeID(id)]; cancel != nil {
			cancel()
		}
		n.unlock()
	}
}

func (h *peerHandler) HandleMessages(id, incarnation uint64, encoded [][]byte) error {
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
	if !n.lockCore() {
		return nil
	}
	defer n.unlock()
	for _, message := range messages {
		switch message := message.(type) {
		case protocol.CallRequest:
			n.serveCallLocked(NodeID(id), message)
		case protocol.CallResponse:
			if responses := n.calls.pending[message.ID]; responses != nil {
				responses <- message
				delete(n.calls.pending, message.ID)
			}
		default:
			n.core.Step(NodeID(id), incarnation, message)
		}
	}
	return nil
}

func (h *peerHandler) HandleStream(ctx context.Context, id, incarnation uint64, stream net.Conn) {
	if err := (*Node)(h).receiveSnapshot(ctx, NodeID(id), incarnation, stream); err != nil {
		h.options.Logger.Warn("receiving a snapshot failed", "sender", NodeID(id), "error", err)
	}
}
