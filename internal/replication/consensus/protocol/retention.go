package protocol

import (
	"math"
	"slices"

	"levee.example/levee/internal/storage/raftlog"
)

// snapshotHoldElectionTimeouts is how long the receiver of a snapshot may be silent before it loses its exemption.
const snapshotHoldElectionTimeouts = 30

// RetentionPolicy decides how much log is kept for a member that is behind.
// All sizes count only the log that the state machine no longer needs.
type RetentionPolicy struct {
	// LimitBytes is the operator's limit.
	LimitBytes int64
	// SnapshotFactor gives a member up when its log exceeds this many snapshots, and MinimumBytes.
	SnapshotFactor, MinimumBytes int64
	// EmptyMemberReplayBytes is the longest log that an empty member replays instead of taking a snapshot.
	EmptyMemberReplayBytes int64
}

// NewRetentionPolicy returns the default policy. journal/retention.md explains the numbers.
func NewRetentionPolicy(limitBytes int64) RetentionPolicy {
	return RetentionPolicy{LimitBytes: limitBytes, SnapshotFactor: 4, MinimumBytes: 1 << 30, EmptyMemberReplayBytes: 256 << 20}
}

// NewUnlimitedRetentionPolicy never gives a member up, unless the disk fills.
func NewUnlimitedRetentionPolicy() RetentionPolicy {
	return RetentionPolicy{LimitBytes: math.MaxInt64, MinimumBytes: math.MaxInt64, EmptyMemberReplayBytes: math.MaxInt64}
}

func (p RetentionPolicy) prefersSnapshotForEmptyMember(logSizeBytes int64) bool {
	return logSizeBytes > p.EmptyMemberReplayBytes
}

// DiskUsage is measured by the Host for PlanRetention.
type DiskUsage struct {
	FirstNeededSegment           raftlog.SegmentID
	SnapshotSizeBytes, FreeBytes int64
}

// getAllowance returns the most log to keep for one member, and the name of the limit that binds.
// retainedBytes is the log that is now kept only for members.
func (p RetentionPolicy) getAllowance(usage DiskUsage, retainedBytes int64, followsSnapshot bool) (sizeBytes int64, limitName string) {
	sizeBytes, limitName = max(p.SnapshotFactor*usage.SnapshotSizeBytes, p.MinimumBytes), "a snapshot is cheaper than the replay"
	// Giving up the receiver of a snapshot would only lead to another snapshot.
	if p.LimitBytes < sizeBytes && !followsSnapshot {
		sizeBytes, limitName = p.LimitBytes, "--log-retention-limit"
	}
	if diskBytes := retainedBytes/2 + usage.FreeBytes/2; diskBytes < sizeBytes {
		sizeBytes, limitName = diskBytes, "half of the free disk space"
	}
	return sizeBytes, limitName
}

type retentionState struct {
	// holds is computed by the leader and copied by followers, so it survives a leader change.
	// A member without an element may need the whole log.
	holds map[NodeID]retentionHold
	// lags is the result of the last PlanRetention call.
	lags []MemberLag
	// neededSnapshotBytes is the result of GetNeededSnapshotBytes.
	neededSnapshotBytes int64
	// snapshotBytes is the last DiskUsage.SnapshotSizeBytes.
	snapshotBytes int64
	// isCommitBlocked is that of the current leader's last retentionNotice.
	isCommitBlocked bool
}

// MemberLag describes the log that one member needs.
type MemberLag struct {
	ID NodeID
	// FirstNeededIndex is the first entry that the member has not acknowledged.
	FirstNeededIndex uint64
	// RetainedBytes is the log that is kept for the member and not for the state machine.
	RetainedBytes int64
	// NeedsSnapshot is true if the entries that the member needs are gone.
	NeedsSnapshot bool
}

// PlanRetention returns the first log segment to keep. A leader also distributes the members' progress.
func (c *Core) PlanRetention(usage DiskUsage) raftlog.SegmentID {
	firstIndex := c.log.GetFirstIndex()
	// The applied entry stays, because a start checks it against the store.
	localSegment := min(usage.FirstNeededSegment, c.log.GetSegmentID(c.applied.Index))
	if c.cluster.Index == 0 {
		// The store has no cluster state yet, so no member would accept its snapshot.
		localSegment = min(localSegment, c.log.GetSegmentID(firstIndex))
	}
	totalBytes := c.log.GetSegmentsSizeBytes(0, localSegment)
	if c.retention.snapshotBytes = usage.SnapshotSizeBytes; c.leading != nil {
		c.leading.getFollower(c.id).process.snapshotBytes = usage.SnapshotSizeBytes
		c.retention.neededSnapshotBytes = c.findNeededSnapshotBytes(c.id)
		c.updateHolds(localSegment, usage.SnapshotSizeBytes)
	}
	keptSegment := localSegment
	previousLags := c.retention.lags
	c.retention.lags = nil
	for _, member := range c.known.Members {
		if member.ID == c.id {
			continue
		}
		hold, isKnown := c.retention.holds[member.ID]
		if !isKnown {
			hold.FirstIndex = firstIndex
		}
		lag := MemberLag{ID: member.ID, FirstNeededIndex: hold.FirstIndex, NeedsSnapshot: hold.FirstIndex < firstIndex}
		if segment := c.log.GetSegmentID(hold.FirstIndex); !lag.NeedsSnapshot && segment < localSegment {
			neededBytes := c.log.GetSegmentsSizeBytes(segment, localSegment)
			allowedBytes, limitName := c.Retention.getAllowance(usage, totalBytes, hold.FollowsSnapshot)
			if neededBytes <= allowedBytes {
				lag.RetainedBytes, keptSegment = neededBytes, min(keptSegment, segment)
			} else {
				lag.NeedsSnapshot = true
				if !slices.Contains(previousLags, lag) {
					c.Logger.Warn("no longer retaining the log for a member; it will need a snapshot", "member", member.ID, "limit", limitName,
						"first_needed_index", hold.FirstIndex, "retained_bytes", neededBytes, "allowed_bytes", allowedBytes,
						"snapshot_bytes", usage.SnapshotSizeBytes, "free_disk_bytes", usage.FreeBytes)
				}
			}
		}
		c.retention.lags = append(c.retention.lags, lag)
	}
	return keptSegment
}

func (c *Core) updateHolds(localSegment raftlog.SegmentID, snapshotBytes int64) {
	notice := retentionNotice{Term: c.term, IsCommitBlocked: c.isCommitBlockedByFullDisks()}
	for _, member := range c.cluster.Members {
		hold, isKnown := c.retention.holds[member.ID]
		hold.ID = member.ID
		progress, _ := c.getProgress(member.ID)
		process := c.leading.getFollower(member.ID).process
		// A new leader starts with Match zero, which means unknown. It then keeps the inherited hold.
		storedIndex := max(progress.Match, process.appliedIndex)
		silentSince := max(process.activeUntil, c.leading.electedAt)
		switch {
		case hold.FollowsSnapshot && storedIndex+1 < hold.FirstIndex:
			hold.FollowsSnapshot = c.now < silentSince+snapshotHoldElectionTimeouts*c.ElectionTicks
		case storedIndex > 0:
			hold.FirstIndex = storedIndex + 1
			hold.FollowsSnapshot = hold.FollowsSnapshot && c.log.GetSegmentID(hold.FirstIndex) < localSegment &&
				c.now < silentSince+snapshotHoldElectionTimeouts*c.ElectionTicks
		case !isKnown:
			continue
		}
		c.retention.holds[member.ID] = hold
		notice.Holds = append(notice.Holds, hold)
	}
	for _, member := range c.cluster.Members {
		if member.ID != c.id {
			notice.Replacement, notice.NeededSnapshotBytes = c.planReplacement(member.ID, snapshotBytes), c.findNeededSnapshotBytes(member.ID)
			c.host.Send(member.ID, notice)
		}
	}
}

func (c *Core) handleRetentionNotice(from NodeID, notice retentionNotice) {
	if from != c.leader || notice.Term != c.term {
		return
	}
	c.handleReplacementOffer(notice.Replacement)
	c.retention.neededSnapshotBytes, c.retention.isCommitBlocked = notice.NeededSnapshotBytes, notice.IsCommitBlocked
	clear(c.retention.holds)
	for _, hold := range notice.Holds {
		c.retention.holds[hold.ID] = hold
	}
}
