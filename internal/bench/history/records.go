// Package history verifies every answer of a benchmark run. Readers reduce what
// they receive to digests, at the cost of one checksum pass per value. After the
// run, Verify computes the same digests from the writers' records.
//
// All times are measured from the run's epoch, which its processes share.
package history

import (
	"time"

	"levee.example/levee/internal/bench/workload"
)

// Outcome is what a writer learned about a request.
type Outcome uint8

const (
	// OutcomeUnknown is any error. The write may have been applied, at most once.
	OutcomeUnknown Outcome = iota
	// OutcomeApplied means that the write took effect at Write.Revision.
	OutcomeApplied
	// OutcomeConflict means that the comparison was false at Write.Revision.
	OutcomeConflict
	// OutcomeAbsent means that a delete found no key at Write.Revision.
	OutcomeAbsent
)

// Write records one Put or delete, and the answer to it.
type Write struct {
	// ID is unique in a run, and is stored in the value.
	ID        uint64
	KeyIndex  int32
	SizeBytes int32
	Checksum  uint32
	IsDelete  bool
	// ContinuesTransaction is set for each write of a request but the first.
	ContinuesTransaction bool
	// IsConditional means that the request compared the key's modification
	// revision with ComparedRevision.
	IsConditional    bool
	Outcome          Outcome
	ComparedRevision int64
	// Revision is the revision in the response's header.
	Revision int64
	// ConflictDigest is DigestKeyValue of the key that a conflict returned.
	ConflictDigest uint64
	EndTime        time.Duration
}

// Observation is an event at a revision for which no write was acknowledged. It
// tells which write with an unknown outcome took that revision.
type Observation struct {
	Revision int64
	Key      string
	IsDelete bool
	WriteID  uint64
}

// Summary stands for a set of key-values or events.
type Summary struct {
	Count int64
	// Digest is the sum of the elements' digests.
	Digest uint64
}

func (s *Summary) add(digest uint64) {
	s.Count++
	s.Digest += digest
}

// List records one complete linearizable list.
type List struct {
	Client    string
	Range     workload.KeyRange
	StartTime time.Duration
	Revision  int64
	Summary   Summary
}

// Watch records what one watch delivered for the revisions in
// (AfterRevision, ThroughRevision], over any number of reconnections.
type Watch struct {
	Client             string
	Range              workload.KeyRange
	UsesPreviousValues bool
	AfterRevision      int64
	ThroughRevision    int64
	Summary            Summary
	// MissingPreviousRevision, if not zero, is the revision of the event that
	// ended the watch because it lacked its previous value.
	MissingPreviousRevision int64
}

// Run holds the records of all clients.
type Run struct {
	Keyspace workload.Keyspace
	// The keyspace was empty at InitialRevision, and Writes and Observations
	// cover every change to it through FinalRevision.
	InitialRevision, FinalRevision int64
	// CompactionRevision is the highest revision for which compaction was requested.
	CompactionRevision int64
	// IsExclusive means that the cluster had no other writer, so that every
	// revision belongs to one of Writes.
	IsExclusive  bool
	Writes       []Write
	Observations []Observation
	Lists        []List
	Watches      []Watch
}
