// Package raftlog stores the Raft log in a sequence of append-only segment
// files. The log is also the home of recent values: an entry's Data is stored
// verbatim, and a Position addresses any byte of it until its segment is deleted.
//
// The bytes of a segment never change. Replacing a suffix of the log starts a new
// segment whose header names the last entry that remains valid.
// docs/internals/formats/log.md specifies the format and the recovery rules.
package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

var (
	// ErrCorrupt reports that bytes that were durable are missing or damaged.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrUnsupportedVersion reports an intact segment of another format version.
	ErrUnsupportedVersion = errors.New("unsupported raft log format version")
	// ErrSegmentDeleted reports a read from a segment that has been deleted.
	ErrSegmentDeleted = errors.New("raft log segment is deleted")
	// ErrClosed reports an operation on a closed Log.
	ErrClosed = errors.New("raft log is closed")
)

// SegmentID numbers the segments of a log consecutively, starting at 1.
type SegmentID uint32

// Position addresses one byte of the log as SegmentID<<32 | byte offset. It is
// never zero, and it increases with the entry index.
type Position uint64

// NewPosition returns the Position of the byte at offset in segment id.
func NewPosition(id SegmentID, offset uint32) Position {
	return Position(id)<<32 | Position(offset)
}

// GetSegmentID returns the segment that contains p.
func (p Position) GetSegmentID() SegmentID { return SegmentID(p >> 32) }

// GetOffset returns the byte offset of p in its segment.
func (p Position) GetOffset() int64 { return int64(uint32(p)) }

// Add returns the Position that is offset bytes after p in the same segment.
func (p Position) Add(offset int) Position { return p + Position(offset) }

func (p Position) String() string { return fmt.Sprintf("%d:%d", p.GetSegmentID(), p.GetOffset()) }

// EntryID identifies one Raft entry.
type EntryID struct{ Index, Term uint64 }

// State is Raft's HardState and the two fields that the witness compares to
// detect a disk that was rolled back. It is stored atomically with each Append.
type State struct {
	Term, Vote, Commit uint64
	Token              [16]byte
	SyncCounter        uint64
}

// StoredEntry is an entry and the Position of its Data[0]. The Entry is shared
// and must not be modified.
type StoredEntry struct {
	*raftpb.Entry
	DataPosition Position
}
