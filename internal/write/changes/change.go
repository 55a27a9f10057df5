// Package changes defines the ordered stream of changes that copies a cluster with its revisions, and the
// requests that deliver it to another cluster. docs/internals/formats/changes.md specifies both.
package changes

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

// Kind selects the effect of a Change, and the fields that it uses.
type Kind byte

// The values are part of the format.
const (
	// Put writes Key at Revision, with Value, CreateRevision, Version and Lease.
	Put Kind = 1
	// Delete deletes Key at Revision.
	Delete Kind = 2
	// StageKeys queues Key, which is a KeyList. A revision can thus delete more keys than one batch holds.
	StageKeys Kind = 3
	// DeleteStagedKeys applies the oldest queued element at Revision: it deletes the keys of a KeyList, or writes a StagePut.
	DeleteStagedKeys Kind = 4
	// SkipRevisions raises the revision to Revision, across an mvcc.RevisionGap.
	SkipRevisions Kind = 5
	// Compact raises the compaction revision to Revision.
	Compact Kind = 6
	// SetLease creates Lease, or replaces its TTLSeconds. In an archive, Key is the name of its tenant, unless it is empty,
	// and the keys up to Revision belong to an earlier grant.
	SetLease Kind = 7
	// RemoveLease removes Lease, whose keys earlier changes have deleted. In an archive, it has existed after Revision.
	RemoveLease Kind = 8
	// BeginSnapshot marks the store as incomplete. The history before Revision will stay incomplete.
	BeginSnapshot Kind = 9
	// EndSnapshot marks the store as complete at Revision, and compacts the incomplete history.
	EndSnapshot Kind = 10
	// SetAuth replaces the users and roles by those in Value. One whose Version is above zero is alone in its batch,
	// and takes that many bytes of StageAuth instead.
	SetAuth Kind = 11
	// SetTenants replaces the tenants by those in Value.
	SetTenants Kind = 12
	// SetSourceHistory records that the data belongs to the source's history with the ID in Version. It needs format version 5.
	SetSourceHistory Kind = 13
	// StagePut queues a Put behind the queued KeyLists. A revision can thus write more than one batch holds. It needs format version 5.
	StagePut Kind = 14
	// StageAuth stores Value as the part of a later SetAuth's value that starts at the offset in Version. It needs format version 5.
	StageAuth Kind = 15
	// ConfirmLeases declares that the leases which the source has revoked up to Revision are removed. A promotion removes each lease whose last key
	// a later revision may have deleted as a revoke, from the session's first ConfirmLeases on. It needs format version 5.
	ConfirmLeases Kind = 16
	// RestrictReads declares that the next SetAuth can have the users and roles of any revision up to Revision. It needs format version 5.
	RestrictReads Kind = 17
)

// ErrMalformed reports data that does not follow the format.
var ErrMalformed = errors.New("malformed batch of changes")

// Change is one element of the stream.
type Change struct {
	Kind                     Kind
	Revision, CreateRevision mvcc.Revision
	Version, TTLSeconds      int64
	Lease                    mvcc.LeaseID
	Key, Value               []byte
	// ValueSizeBytes is the uncompressed size of Value in a compressed Batch, and otherwise zero.
	ValueSizeBytes int64
}

// IsEvent reports whether c adds events to its Revision.
func (c *Change) IsEvent() bool {
	return c.Kind == Put || c.Kind == Delete || c.Kind == DeleteStagedKeys
}

// GetDeletedKeys returns the keys that c deletes, or stages for deletion.
func (c *Change) GetDeletedKeys() KeyList {
	switch c.Kind {
	case Delete:
		return KeyList(nil).Append(c.Key)
	case StageKeys:
		return c.Key
	default:
		return nil
	}
}

func (c *Change) getIntegerFields() [6]*int64 {
	return [...]*int64{(*int64)(&c.Revision), (*int64)(&c.CreateRevision), &c.Version, (*int64)(&c.Lease), &c.TTLSeconds, &c.ValueSizeBytes}
}

// Batch is a sequence of encoded changes. It holds only whole revisions.
type Batch []byte

// Append returns b with change at its end.
func (b Batch) Append(change Change) Batch {
	b = append(b, byte(change.Kind))
	for _, field := range change.getIntegerFields() {
		b = binary.AppendUvarint(b, uint64(*field))
	}
	return protowire.AppendBytes(protowire.AppendBytes(b, change.Key), change.Value)
}

// Visit calls visit with each change, whose Key and Value are parts of b, and with the offset of that Value.
func (b Batch) Visit(visit func(change Change, valueOffset int) error) error {
	for remaining := []byte(b); len(remaining) > 0; {
		change := Change{Kind: Kind(remaining[0])}
		remaining = remaining[1:]
		for _, field := range change.getIntegerFields() {
			value, sizeBytes := protowire.ConsumeVarint(remaining)
			if sizeBytes < 0 {
				return ErrMalformed
			}
			*field, remaining = int64(value), remaining[sizeBytes:]
		}
		for _, field := range [...]*[]byte{&change.Key, &change.Value} {
			value, sizeBytes := protowire.ConsumeBytes(remaining)
			if sizeBytes < 0 {
				return ErrMalformed
			}
			*field, remaining = value, remaining[sizeBytes:]
		}
		if err := visit(change, len(b)-len(remaining)-len(change.Value)); err != nil {
			return err
		}
	}
	return nil
}

// SplitBetweenRevisions divides b near its middle. second is empty if b is one revision or one change.
func (b Batch) SplitBetweenRevisions() (first, second Batch) {
	var previous Change
	splitOffset, startOffset := 0, 0
	err := b.Visit(func(change Change, valueOffset int) error {
		isBoundary := !previous.IsEvent() || !change.IsEvent() || previous.Revision != change.Revision
		if isBoundary && (splitOffset == 0 || startOffset <= len(b)/2) {
			splitOffset = startOffset
		}
		previous, startOffset = change, valueOffset+len(change.Value)
		return nil
	})
	if err != nil || splitOffset == 0 {
		return b, nil
	}
	return b[:splitOffset], b[splitOffset:]
}

// Summary is what a member must admit before it proposes a batch.
type Summary struct {
	LargestPutKeyBytes int
	// LeaseExistence has each lease that the batch sets or removes, and whether it exists afterwards.
	LeaseExistence map[mvcc.LeaseID]bool
	// PutIndexBytes bounds the index rows of the Puts, and those of their later deletion.
	PutIndexBytes int64
	HasDelete     bool
	// AuthSizeBytes is the memory of the users and roles that the batch sets.
	AuthSizeBytes int64
	// StagedAuthBytes is the highest end of a StageAuth's part, and TakesStagedAuth means that the batch is a SetAuth of such parts.
	StagedAuthBytes int64
	TakesStagedAuth bool
}

// Compress checks the fields of each change, and returns b with the values as mvcc.EncodeValue stores them.
func (b Batch) Compress() (compressed Batch, summary Summary, err error) {
	compressed, summary.LeaseExistence = make(Batch, 0, len(b)), map[mvcc.LeaseID]bool{}
	var encoded []byte
	err = b.Visit(func(change Change, _ int) error {
		switch {
		case !change.hasValidFields():
			return ErrMalformed
		case change.Kind == Put || change.Kind == StagePut:
			encoded = mvcc.EncodeValue(encoded[:0], change.Value)
			change.Value, change.ValueSizeBytes = encoded, int64(len(change.Value))
			summary.LargestPutKeyBytes = max(summary.LargestPutKeyBytes, len(change.Key))
			summary.PutIndexBytes += 2 * mvcc.GetDeletionSizeBytes(change.Key, change.Lease)
		case change.IsEvent() || change.Kind == StageKeys:
			summary.HasDelete = true
		case change.Kind == SetLease || change.Kind == RemoveLease:
			summary.LeaseExistence[change.Lease] = change.Kind == SetLease
		case change.Kind == StageAuth:
			summary.StagedAuthBytes = max(summary.StagedAuthBytes, change.Version+int64(len(change.Value)))
		case change.Kind == SetAuth && change.Version > 0:
			if _, isAlone := b.GetStagedAuthBytes(); !isAlone {
				return ErrMalformed
			}
			summary.TakesStagedAuth = true
		case change.Kind == SetAuth:
			dump, err := change.DecodeAuth()
			if err != nil {
				return err
			}
			summary.AuthSizeBytes = max(summary.AuthSizeBytes, auth.NewState().Replace(dump).GetSizeBytes())
		}
		compressed = compressed.Append(change)
		return nil
	})
	return compressed, summary, err
}

func (c *Change) hasValidFields() bool {
	// A store needs room for its own revisions, and a timer for its TTL in nanoseconds.
	const maxRevision, maxTTLSeconds = math.MaxInt64 / 4 * 3, math.MaxInt64 / 1_000_000_000
	if c.Revision < 0 || c.Revision > maxRevision {
		return false
	}
	switch c.Kind {
	case Put, StagePut:
		return len(c.Key) > 0 && c.Version > 0 && c.CreateRevision > 0 && c.CreateRevision <= c.Revision
	case Delete:
		return len(c.Key) > 0
	case StageKeys:
		sizeBytes := 0
		for key := range KeyList(c.Key).GetKeys() {
			sizeBytes += protowire.SizeBytes(len(key))
		}
		return sizeBytes > 0 && sizeBytes == len(c.Key)
	case SetLease:
		return c.Lease != mvcc.NoLease && c.TTLSeconds >= 0 && c.TTLSeconds <= maxTTLSeconds
	case StageAuth:
		return len(c.Value) > 0 && c.Version >= 0 && c.Version <= math.MaxInt32
	case SetTenants:
		_, err := tenant.DecodeSettingsList(c.Value)
		return err == nil
	default:
		return c.Kind >= Put && c.Kind <= RestrictReads
	}
}

// KeyList is a sequence of encoded, non-empty keys.
type KeyList []byte

// Append returns l with key at its end.
func (l KeyList) Append(key []byte) KeyList { return protowire.AppendBytes(l, key) }

// GetKeys returns the keys before the first malformed one.
func (l KeyList) GetKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for remaining := l; ; {
			key, sizeBytes := protowire.ConsumeBytes(remaining)
			if len(key) == 0 || !yield(key) {
				return
			}
			remaining = remaining[sizeBytes:]
		}
	}
}
