// Package keyspace defines the two coordinates of a version: its key and its sequence.
package keyspace

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
)

// Revision numbers the transactions that changed at least one key. An empty store is at
// revision 1, so the first change has revision 2.
type Revision int64

// Sequence identifies one event. The events of a revision count their sub-revisions from 0.
// As a read point, a Sequence sees the events at or before it. It must not lie between the events of one deletion.
type Sequence struct {
	Revision    Revision
	SubRevision uint32
}

// AtRevision returns the read point that sees all events of revision and no later ones.
func AtRevision(revision Revision) Sequence {
	return Sequence{Revision: revision, SubRevision: math.MaxUint32}
}

// Compare returns -1, 0 or +1 if s is before, equal to or after other.
func (s Sequence) Compare(other Sequence) int {
	if s.Revision != other.Revision {
		return cmp.Compare(s.Revision, other.Revision)
	}
	return cmp.Compare(s.SubRevision, other.SubRevision)
}

// GetSuccessor returns the lowest Sequence after s.
func (s Sequence) GetSuccessor() Sequence {
	if s.SubRevision == math.MaxUint32 {
		return Sequence{Revision: s.Revision + 1}
	}
	return Sequence{Revision: s.Revision, SubRevision: s.SubRevision + 1}
}

// GetPredecessor returns the highest Sequence before s.
func (s Sequence) GetPredecessor() Sequence {
	if s.SubRevision == 0 {
		return AtRevision(s.Revision - 1)
	}
	return Sequence{Revision: s.Revision, SubRevision: s.SubRevision - 1}
}

func (s Sequence) String() string { return fmt.Sprintf("%d.%d", s.Revision, s.SubRevision) }

// SequenceSizeBytes is the size of the result of AppendSequence.
const SequenceSizeBytes = 12

// AppendSequence appends an encoding of s whose byte order is that of Compare.
func AppendSequence(buffer []byte, s Sequence) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(s.Revision)), s.SubRevision)
}

// DecodeSequence reverses AppendSequence.
func DecodeSequence(data []byte) Sequence {
	return Sequence{Revision: Revision(binary.BigEndian.Uint64(data)), SubRevision: binary.BigEndian.Uint32(data[8:])}
}

// GetLaterSequence returns the higher of a and b.
func GetLaterSequence(a, b Sequence) Sequence {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// GetEarlierSequence returns the lower of a and b.
func GetEarlierSequence(a, b Sequence) Sequence {
	if a.Compare(b) > 0 {
		return b
	}
	return a
}
