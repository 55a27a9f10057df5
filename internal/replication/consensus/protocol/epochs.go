package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// Several processes can have one member's ID, as when a machine is replaced while it still runs. The epoch of a process is
// the barrier at which it was admitted, and only a process with the member's latest barrier counts toward a quorum.
// "Latest" refers to the log, because a voter may store a barrier without learning that it has committed. See journal/bugs/replaced-process.md.

// unappliedChange is a change in the log that is newer than the known cluster state.
type unappliedChange struct {
	entry  raftlog.EntryID
	change membership.Change
}

func appendUnappliedChanges(changes []unappliedChange, entries []*raftpb.Entry, knownIndex uint64) []unappliedChange {
	for _, entry := range entries {
		if !isChangeEntry(entry) || entry.GetIndex() <= knownIndex {
			continue
		}
		// Disk.Apply reports an entry that cannot be decoded.
		if change, err := decodeChange(entry); err == nil {
			changes = append(changes, unappliedChange{entry: raftlog.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}, change: change})
		}
	}
	return changes
}

func (d *Disk) readUnappliedChanges() (changes []unappliedChange, err error) {
	knownIndex, endIndex := d.identity.Known.Index, d.Log.GetLastIndex()+1
	for index := max(d.applied.Index, knownIndex) + 1; index < endIndex; {
		entries, err := readEntries(d.Log, index, endIndex, d.applyLimitBytes)
		if err != nil {
			return nil, fmt.Errorf("read unapplied entries [%d, %d): %w", index, endIndex, err)
		}
		changes = appendUnappliedChanges(changes, entries, knownIndex)
		index += uint64(len(entries))
	}
	return changes, nil
}

// trackUnappliedChanges follows an append of entries, which replace any suffix of the log from their first index.
func (c *Core) trackUnappliedChanges(entries []*raftpb.Entry) {
	kept := slices.DeleteFunc(c.unappliedChanges, func(unapplied unappliedChange) bool { return unapplied.entry.Index >= entries[0].GetIndex() })
	c.unappliedChanges = appendUnappliedChanges(kept, entries, c.known.Index)
}

// adoptKnownEpochs runs at the start and after each change of c.known.
func (c *Core) adoptKnownEpochs() {
	c.unappliedChanges = slices.DeleteFunc(c.unappliedChanges, func(unapplied unappliedChange) bool { return unapplied.entry.Index <= c.known.Index })
	c.observeOwnEpoch(c.getEpoch(c.id))
}

// getEpoch returns the latest barrier of member id in this member's log, or zero.
func (c *Core) getEpoch(id NodeID) raftlog.EntryID {
	member, _ := c.known.GetMember(id)
	epoch := raftlog.EntryID(member.Epoch)
	for _, unapplied := range c.unappliedChanges {
		if slices.Contains(unapplied.change.AdmittedIDs, id) && isOlder(epoch, unapplied.entry) {
			epoch = unapplied.entry
		}
	}
	return epoch
}

// isInitializedInLog reports whether the cluster has its final ID once this member's whole log is applied.
// A cluster's first change is membership.ChangeInitialize, which would overwrite the epochs of an earlier barrier.
func (c *Core) isInitializedInLog() bool {
	return c.known.GetFinalClusterID() != 0 || len(c.unappliedChanges) > 0
}

// sendWithEpoch sends a request with the receiver's epoch, and a response with that of this process.
func (c *Core) sendWithEpoch(to NodeID, message raftMessage) {
	if raft.IsResponseMsg(message.GetType()) {
		message.Epoch = c.recovery.epoch
	} else {
		message.Epoch = c.getEpoch(to)
	}
	c.host.Send(to, message)
}

// isCurrentEpoch reports whether this member's log has no barrier of member id after epoch.
func (c *Core) isCurrentEpoch(id NodeID, epoch raftlog.EntryID) bool {
	return !isOlder(epoch, c.getEpoch(id)) || !c.enforcesRule(ruleEpochs)
}

// observeOwnEpoch reports whether this process has at least the epoch that some log has for its member. If not, it must be admitted again.
func (c *Core) observeOwnEpoch(epoch raftlog.EntryID) (isCurrent bool) {
	if !isOlder(c.recovery.epoch, epoch) || !c.enforcesRule(ruleEpochs) {
		return true
	}
	// A barrier that the applied entries of a later term lack never commits. A leader finds out by keeping or losing its quorum.
	isDiscarded := epoch.Term < c.applied.Term && epoch != c.getEpoch(c.id)
	if isDiscarded || c.leading != nil {
		return false
	}
	if c.recovery.isVerified {
		c.Logger.Warn("another process of this member has asked for admission; this one recovers from its peers before it votes again",
			"epoch_index", c.recovery.epoch.Index, "barrier_index", epoch.Index)
		c.recovery.hasLostData = true
	}
	c.restartRecovery(epoch)
	return false
}

// mayBeReplacedWithoutEpoch reports whether a member has no epoch, in a cluster whose admissions have not always had one.
// Another directory of the member may then have a valid witness too, and no barrier would tell the two apart.
func mayBeReplacedWithoutEpoch(known membership.State, epoch raftlog.EntryID) bool {
	return known.GetFinalClusterID() != 0 && known.FoundingTime == 0 && len(known.GetVoterIDs()) > 1 && epoch == raftlog.EntryID{}
}

// recoverWithoutEpoch follows an upgrade above version.MinPeerFormat, for which every member has just run. It covers a process that has started at
// an earlier format than Format3: all members were stopped for that upgrade, and a majority must be able to resume.
func (c *Core) recoverWithoutEpoch() {
	if c.recovery.isVerified && mayBeReplacedWithoutEpoch(c.known, c.recovery.epoch) {
		c.restartRecovery(raftlog.EntryID{Term: c.term})
	}
}

// encodeEpochToken returns a token whose lowest bit is zero, unlike that of every random token.
func encodeEpochToken(epoch raftlog.EntryID) *[16]byte {
	var token [16]byte
	binary.LittleEndian.PutUint64(token[:8], epoch.Index<<1)
	binary.LittleEndian.PutUint64(token[8:], epoch.Term)
	return &token
}

// decodeEpochToken returns zero for a random token.
func decodeEpochToken(token [16]byte) raftlog.EntryID {
	if token[0]&1 != 0 {
		return raftlog.EntryID{}
	}
	return raftlog.EntryID{Index: binary.LittleEndian.Uint64(token[:8]) >> 1, Term: binary.LittleEndian.Uint64(token[8:])}
}
