package protocol

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A member closes the connection at an entry for which it has no memory. The entry's value may have been
// deleted since, so a snapshot can help. The leader counts its attempts, because a member publishes its
// budget only after it has caught up.
const (
	// Every memory budget accepts an entry of largeEntryBytes.
	largeEntryBytes = 8 << 20
	// maxLargeEntrySendCount includes the send that shows the failure of its predecessor.
	maxLargeEntrySendCount = 4
)

// largeEntrySends counts the appends with the first large entry that a follower lacks.
type largeEntrySends struct {
	index uint64
	count int
}

func (c *Core) countLargeEntrySend(id NodeID, entries []*raftpb.Entry) {
	offset := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return len(entry.Data) > largeEntryBytes })
	if offset < 0 || c.leading == nil {
		return
	}
	sends, index := &c.leading.getFollower(id).catchUp.largeEntry, entries[offset].GetIndex()
	if progress, _ := c.getProgress(id); sends.index <= progress.Match || index < sends.index {
		*sends = largeEntrySends{index: index}
	}
	if index == sends.index {
		sends.count++
		c.leading.hasStarvedFollower = true
	}
}

// refusesLargeEntry reports whether a snapshot would replace an entry that the follower does not accept.
func (c *Core) refusesLargeEntry(id NodeID, progress tracker.Progress) bool {
	sends := c.leading.getFollower(id).catchUp.largeEntry
	return sends.count >= maxLargeEntrySendCount && progress.Match < sends.index && sends.index <= c.applied.Index
}
