package leadership

import (
	"cmp"

	"levee.example/levee/internal/replication/consensus/membership"
)

// ProbeSizeBytes is the least size to which the Host pads a Probe. It exceeds a jumbo frame, so a wrong MTU loses probes as it loses entries.
const ProbeSizeBytes = 9216

// NodeID identifies a member.
type NodeID = membership.NodeID

// Probe asks a voter for a Report. SentAt is the sender's tick, and is positive.
type Probe struct{ SentAt int64 }

// Report is the state of one voter, as it tells another.
type Report struct {
	// ProbeSentAt is Probe.SentAt if the report answers a probe.
	ProbeSentAt int64 `json:",omitempty"`
	// RequestsMeasurement makes the receiver measure.
	RequestsMeasurement bool `json:",omitempty"`
	// Store is the sender's time to make an entry durable. CanVote is true if it would also store a vote.
	Store     Delay
	CanVote   bool `json:",omitempty"`
	LastEntry LogPosition
	// IsMeasuring is true if RoundTrip and Score are set. RoundTrip is that of the sender's probes to the receiver.
	IsMeasuring bool  `json:",omitempty"`
	RoundTrip   Delay `json:",omitzero"`
	Score       Score `json:",omitzero"`
	// SilentTerm is the sender's term if it finds the leader silent, and otherwise zero.
	SilentTerm uint64 `json:",omitempty"`
	// ResignedTerm is the term in which the sender has just stopped leading without a successor, and otherwise zero.
	ResignedTerm uint64 `json:",omitempty"`
	// BackoffLevel is positive if the sender has just started a transfer.
	BackoffLevel int `json:",omitempty"`
}

// LogPosition identifies a log entry.
type LogPosition struct{ Index, Term uint64 }

func compareLogPositions(a, b LogPosition) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}
