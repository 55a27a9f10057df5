package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/storage/raftlog"
)

// The receiver of a snapshot sends one byte before the data and one after the installation.
const (
	snapshotReady     byte = 1
	snapshotInstalled byte = 2
)

const corruptSourceHandOverInterval = 30 * time.Second

// transferState holds the snapshot transfers in progress. The Node's mutex protects all but receiveMutex.
type transferState struct {
	outgoing map[NodeID]context.CancelFunc
	// cancelIncoming ends the newest incoming transfer, which the leader of incomingTerm has started.
	cancelIncoming context.CancelFunc
	incomingTerm   uint64
	// nextHandOverTime keeps two members that cannot send snapshots from passing leadership back and forth.
	nextHandOverTime time.Time
	// receiveMutex allows one incoming transfer at a time.
	receiveMutex sync.Mutex
}

// cancelObsolete ends the transfers that Raft would no longer accept.
func (t *transferState) cancelObsolete(term uint64) {
	for _, cancel := range t.outgoing {
		cancel()
	}
	if t.cancelIncoming != nil && t.incomingTerm < term {
		t.cancelIncoming()
	}
}

func (n *Node) startSnapshotLocked(to NodeID, term uint64) {
	ctx, cancel := context.WithCancel(n.ctx)
	n.transfers.outgoing[to] = cancel
	n.workers.Go(func() {
		defer cancel()
		startTime := time.Now()
		err := n.sendSnapshot(ctx, to, term)
		if err != nil {
			n.metrics.snapshotFailures.Inc()
			n.options.Logger.Warn("sending a snapshot failed", "member", to, "error", err)
		} else {
			n.metrics.snapshotsSent.Inc()
			n.options.Logger.Info("sent a snapshot", "member", to, "duration", time.Since(startTime))
		}
		if n.lockCore() {
			delete(n.transfers.outgoing, to)
			n.core.FinishSnapshot(to, err == nil)
			if errors.Is(err, ErrCorruptSnapshotSource) {
				n.handOverCorruptSourceLocked()
			} else if errors.Is(err, ErrSnapshotCreationFailed) && ctx.Err() == nil {
				n.handOverFailedSourceLocked()
			}
			n.unlock()
		}
	})
}

// handOverCorruptSourceLocked lets another member send the snapshot. This member does not set its
// data aside: it can still serve the rest, and the receiver may be a member that has lost its own.
func (n *Node) handOverCorruptSourceLocked() {
	n.options.Logger.Error("the data directory has a corrupt file; once all other members serve, stop this member and empty its data directory")
	n.handOverFailedSourceLocked()
}

func (n *Node) handOverFailedSourceLocked() {
	if time.Now().Before(n.transfers.nextHandOverTime) {
		return
	}
	if _, err := n.core.TransferLeadership(0); err == nil {
		n.transfers.nextHandOverTime = time.Now().Add(corruptSourceHandOverInterval)
	}
}

func (n *Node) sendSnapshot(ctx context.Context, to NodeID, term uint64) (err error) {
	if n.options.Snapshots == nil {
		return errors.New("snapshots are not configured")
	}
	stream, err := n.transport.OpenStream(ctx, uint64(to))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stream.Close()) }()
	if err := binary.Write(stream, binary.LittleEndian, term); err != nil {
		return err
	}
	if err := expectByte(stream, snapshotReady); err != nil {
		return fmt.Errorf("the receiver is not ready: %w", err)
	}
	snapshot, err := n.options.Snapshots.Create(ctx)
	if err != nil {
		return fmt.Errorf("create the snapshot: %w", err)
	}
	// Entries that were committed in a later term must not be offered as this term's.
	if n.GetStatus().Term != term {
		return errors.Join(ErrLeaderChanged, snapshot.Close())
	}
	if err := errors.Join(snapshot.Send(ctx, stream), snapshot.Close()); err != nil {
		return err
	}
	if err := expectByte(stream, snapshotInstalled); err != nil {
		return fmt.Errorf("the receiver has not confirmed the installation: %w", err)
	}
	return nil
}

func expectByte(reader io.Reader, expected byte) error {
	var actual [1]byte
	if _, err := io.ReadFull(reader, actual[:]); err != nil {
		return err
	}
	if actual[0] != expected {
		return fmt.Errorf("received the byte %d, expected %d", actual[0], expected)
	}
	return nil
}

// receiveSnapshot stages a snapshot and offers it to Raft. A newer transfer cancels this one.
func (n *Node) receiveSnapshot(ctx context.Context, from NodeID, incarnation uint64, stream net.Conn) error {
	var term uint64
	if err := binary.Read(stream, binary.LittleEndian, &term); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := n.beginReceiving(from, incarnation, term, cancel); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })() // Closing interrupts a blocked read.
	n.transfers.receiveMutex.Lock()
	defer n.transfers.receiveMutex.Unlock()
	if _, err := stream.Write([]byte{snapshotReady}); err != nil {
		return err
	}
	staged, err := n.stageSnapshot(ctx, stream)
	if err != nil {
		return err
	}
	defer n.drainReads(ctx)()
	if err := n.installSnapshot(from, incarnation, term, staged); err != nil {
		return err
	}
	_, err = stream.Write([]byte{snapshotInstalled})
	return err
}

func (n *Node) beginReceiving(from NodeID, incarnation, term uint64, cancel context.CancelFunc) error {
	if !n.lockCore() {
		return ErrStopped
	}
	defer n.unlock()
	if n.options.Snapshots == nil || !n.core.AcceptsSnapshot(from, incarnation, term) {
		return fmt.Errorf("the member does not accept a snapshot of term %d now", term)
	}
	if n.transfers.cancelIncoming != nil {
		n.transfers.cancelIncoming()
	}
	n.transfers.cancelIncoming, n.transfers.incomingTerm = cancel, term
	return nil
}

// installSnapshot returns once staged is installed or discarded.
func (n *Node) installSnapshot(from NodeID, incarnation, term uint64, staged StagedSnapshot) error {
	if !n.lockCore() {
		return errors.Join(ErrStopped, staged.Discard())
	}
	pending := &pendingInstallation{StagedSnapshot: staged, result: make(chan error, 1)}
	isAccepted, err := n.core.OfferSnapshot(from, incarnation, term, pending)
	n.unlock()
	if !isAccepted {
		return errors.Join(err, staged.Discard())
	}
	select {
	case err = <-pending.result:
	case <-n.ctx.Done():
		if !pending.isClaimed.Swap(true) {
			return errors.Join(ErrStopped, staged.Discard())
		}
		err = <-pending.result
	}
	if err == nil {
		n.metrics.snapshotsInstalled.Inc()
	}
	return err
}

// pendingInstallation decides between Install on the log writer and Discard at shutdown.
type pendingInstallation struct {
	StagedSnapshot
	isClaimed atomic.Bool
	result    chan error
}

func (p *pendingInstallation) Install(state raftlog.State) error {
	if p.isClaimed.Swap(true) {
		return ErrStopped
	}
	err := p.StagedSnapshot.Install(state)
	p.result <- err
	return err
}
