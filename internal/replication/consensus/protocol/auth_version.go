package protocol

import "levee.example/levee/internal/storage/raftlog"

// LogPosition describes the log of a member.
type LogPosition struct {
	// LastEntry is the entry by which a poll compares the log with others.
	LastEntry                 raftlog.EntryID
	CommitIndex, AppliedIndex uint64
}

// GetLogPosition returns the current LogPosition.
func (c *Core) GetLogPosition() LogPosition {
	return LogPosition{LastEntry: c.newPollResponse(0).LastEntry, CommitIndex: c.commit, AppliedIndex: c.applied.Index}
}

// AuthVersion identifies the users that a member's log leads to. Its JSON encoding is part of the peer protocol.
type AuthVersion struct {
	// LastEntry is LogPosition.LastEntry.
	LastEntry raftlog.EntryID
	// RootDigest identifies the users with the role root. It is empty if Auth is disabled.
	RootDigest string `json:",omitempty"`
	// IsIncomplete is true while RootDigest is unknown.
	IsIncomplete bool `json:",omitempty"`
}

// Supersedes reports whether v belongs to a newer log than other, or completes the version of the same log.
func (v AuthVersion) Supersedes(other AuthVersion) bool {
	return isOlder(other.LastEntry, v.LastEntry) || v.LastEntry == other.LastEntry && other.IsIncomplete && !v.IsIncomplete
}
