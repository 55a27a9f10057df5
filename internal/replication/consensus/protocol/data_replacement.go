package protocol

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// A member that has space for neither the entries that it lacks nor a snapshot beside its data replaces that data by a snapshot.
// It discards only entries that a majority stores without it. It keeps its term and its vote, and votes as if its log still
// ended at the last of them, so the cluster tolerates the same failures as before. See journal/data-replacement.md.

const (
	// A member asks for a replacement after it has been exhausted, without applying an entry, for replacementElectionTimeouts,
	// or after replacementRefusalCount consecutive snapshots have not fitted. A merge can cause a shorter lack of space.
	replacementElectionTimeouts = 3
	replacementRefusalCount     = 3
	// replacementProbeElectionTimeouts is the lifetime of a replacementProbe.
	replacementProbeElectionTimeouts = 10
)

type replacementState struct {
	// maxSnapshotBytes is the largest snapshot that would fit in place of this member's data.
	maxSnapshotBytes int64
	// exhaustedTicks counts the ticks for which the disk has been exhausted at exhaustedIndex, which is an applied index.
	exhaustedTicks int64
	exhaustedIndex uint64
	refusalCount   int
	isReceiving    bool
	// discardedThrough is Identity.DiscardedThrough.
	discardedThrough raftlog.EntryID
}

// replacementOffer lets the receiver discard its data, because a majority without it stores Stored, which is committed.
type replacementOffer struct {
	Stored        raftlog.EntryID
	SnapshotBytes int64
}

// DataReplacementError ends a member that has accepted a replacementOffer. Its Host calls Disk.RecordReplacement,
// then replaces the log and the store by an empty log with the same raftlog.State, and starts again.
type DataReplacementError struct{ offer replacementOffer }

func (e *DataReplacementError) Error() string {
	return fmt.Sprintf("a snapshot of %d bytes fits only in place of this member's data, and a majority of other voters stores all entries through index %d",
		e.offer.SnapshotBytes, e.offer.Stored.Index)
}

// RecordReplacement must succeed before any data is discarded.
func (d *Disk) RecordReplacement(cause *DataReplacementError) error {
	d.identity.DiscardedThrough = cause.offer.Stored
	return writeIdentity(d.Identity, d.identity)
}

// clearReplacement ends Identity.DiscardedThrough once the log has entries. Otherwise a later loss of the log would count as a discard.
func (d *Disk) clearReplacement() error {
	if d.identity.DiscardedThrough.Index == 0 || d.Log.GetLastIndex() == 0 {
		return nil
	}
	d.identity.DiscardedThrough = raftlog.EntryID{}
	return writeIdentity(d.Identity, d.identity)
}

// SetReplacementBytes records the size of the largest snapshot that would fit in place of this member's data.
func (c *Core) SetReplacementBytes(maxSnapshotBytes int64) {
	c.replacement.maxSnapshotBytes = maxSnapshotBytes
}

// StartReceivingSnapshot must be followed by FinishReceivingSnapshot.
func (c *Core) StartReceivingSnapshot() { c.replacement.isReceiving = true }

// FinishReceivingSnapshot reports whether the snapshot has failed because it did not fit beside this member's data.
func (c *Core) FinishReceivingSnapshot(lacksSpace bool) {
	state := &c.replacement
	if state.isReceiving, state.refusalCount = false, state.refusalCount+1; !lacksSpace {
		state.refusalCount = 0
	}
}

func (c *Core) tickReplacement() {
	state := &c.replacement
	if state.exhaustedIndex != c.applied.Index {
		state.exhaustedIndex, state.exhaustedTicks, state.refusalCount = c.applied.Index, 0, 0
	}
	// The ticks need not be consecutive, because each failed index compaction frees its output for a moment.
	if c.isDiskExhausted() {
		state.exhaustedTicks++
	}
}

// getRequestedReplacementBytes returns maxSnapshotBytes if this member cannot catch up with its data, and otherwise zero.
func (c *Core) getRequestedReplacementBytes() int64 {
	state := &c.replacement
	isBlocked := c.isDiskExhausted() && state.exhaustedTicks >= replacementElectionTimeouts*c.ElectionTicks || state.refusalCount >= replacementRefusalCount
	if !isBlocked || state.isReceiving || c.writes.snapshot != nil || c.leading != nil || c.hasDiscardedData() || c.known.GetFormat() < version.Format4 {
		return 0
	}
	return state.maxSnapshotBytes
}

// replacementProbe is an empty entry that the leader has proposed after it applied stored. A voter writes its commit index only together
// with entries. So each voter that has this one can send a snapshot with stored even after a restart, when no quorum may be left to commit it again.
type replacementProbe struct {
	stored raftlog.EntryID
	index  uint64
	// deadline renews the probe, because the member that is replaced may have accepted entries after stored.
	deadline int64
}

// planReplacement runs on the leader. It returns nil unless the member id may discard its data now.
func (c *Core) planReplacement(id NodeID, snapshotBytes int64) *replacementOffer {
	process, probe := c.leading.getFollower(id).process, &c.leading.replacementProbe
	if process.replacementBytes <= 0 || process.hasDiscardedData || !c.isResponsive(id) || process.appliedIndex >= c.applied.Index || c.applied.Term != c.term {
		return nil
	}
	if c.IsDisputed() || snapshotBytes > process.replacementBytes || !c.hasMajorityOfHolders(max(c.applied.Index, probe.index), process.replacementBytes) {
		return nil
	}
	if c.now < probe.deadline {
		return &replacementOffer{Stored: probe.stored, SnapshotBytes: snapshotBytes}
	}
	if c.raft.Propose(nil) == nil {
		c.drainReady()
		*probe = replacementProbe{stored: c.applied, index: c.lastEntry.Index, deadline: c.now + replacementProbeElectionTimeouts*c.ElectionTicks}
	}
	return nil
}

// hasMajorityOfHolders reports whether a majority of the voters stores the entry at index, and could send a snapshot of at most maxSnapshotBytes.
func (c *Core) hasMajorityOfHolders(index uint64, maxSnapshotBytes int64) bool {
	voters, copyCount := c.cluster.GetVoterIDs(), 0
	for _, voter := range voters {
		process := c.leading.getFollower(voter).process
		if progress, _ := c.getProgress(voter); progress.Match >= index && c.isHolder(voter) && process.snapshotBytes <= maxSnapshotBytes {
			copyCount++
		}
	}
	return membership.IsMajority(copyCount, len(voters))
}

// isHolder is false for a voter that is being replaced, which has a Match that it loses.
func (c *Core) isHolder(id NodeID) bool {
	process := c.leading.getFollower(id).process
	return c.cluster.IsVoter(id) && c.isVerifiedAndResponsive(id) && process.replacementBytes <= 0 && !process.hasDiscardedData
}

// findNeededSnapshotBytes runs on the leader, and returns the GetNeededSnapshotBytes of member id.
func (c *Core) findNeededSnapshotBytes(id NodeID) (neededBytes int64) {
	if !c.isHolder(id) {
		return 0
	}
	for _, member := range c.cluster.Members {
		process := c.leading.getFollower(member.ID).process
		if c.isResponsive(member.ID) && process.appliedIndex < c.applied.Index && process.replacementBytes < c.leading.getFollower(id).process.snapshotBytes {
			neededBytes = max(neededBytes, process.replacementBytes)
		}
	}
	return neededBytes
}

// GetNeededSnapshotBytes returns the size to which this voter's snapshot must shrink to replace the data of some member, or zero.
func (c *Core) GetNeededSnapshotBytes() int64 { return c.retention.neededSnapshotBytes }

func (c *Core) handleReplacementOffer(offer *replacementOffer) {
	if offer != nil && c.getRequestedReplacementBytes() >= max(offer.SnapshotBytes, 1) && !isOlder(offer.Stored, c.lastEntry) {
		c.setFatalError(&DataReplacementError{offer: *offer})
	}
}

// hasDiscardedData is true from the start that follows a DataReplacementError until a snapshot is accepted.
func (c *Core) hasDiscardedData() bool {
	return c.lastEntry.Index == 0 && c.replacement.discardedThrough.Index != 0
}

// getReportedDiskSpace lets the others treat a member without data as one that stores no entries.
func (c *Core) getReportedDiskSpace() DiskSpace {
	if c.hasDiscardedData() {
		return DiskSpaceExhausted
	}
	return c.diskSpace
}

func (c *Core) refusesEntries() bool { return c.getReportedDiskSpace() == DiskSpaceExhausted }

// filterWithoutData reports whether the Raft library, which sees an empty log, may step message.
func (c *Core) filterWithoutData(message *raftpb.Message) bool {
	if !c.hasDiscardedData() {
		return true
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !isOlder(raftlog.EntryID{Index: message.GetIndex(), Term: message.GetLogTerm()}, c.replacement.discardedThrough)
	case raftpb.MsgHeartbeat:
		// The leader never lowers Match, from which it derives this index.
		message.Commit = nil
	}
	return true
}
