package history

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/bench/workload"
)

// maxKeySizeBytes is above the size of every key of a workload.Keyspace.
const maxKeySizeBytes = 96

// ListRecorder summarizes a list as it arrives. The zero value is an empty list.
// It holds no references, so a copy is a checkpoint to which a failed page returns.
type ListRecorder struct {
	Summary Summary
	// SizeBytes counts keys and values.
	SizeBytes int64

	lastKey       [maxKeySizeBytes]byte
	lastKeyLength int
}

// AddKeyValue records the next key of the list. It does not retain keyValue. An
// error means a wrong answer.
func (r *ListRecorder) AddKeyValue(keyValue *mvccpb.KeyValue) error {
	if len(keyValue.Key) > maxKeySizeBytes {
		return fmt.Errorf("key %q was never written", keyValue.Key)
	}
	if bytes.Compare(keyValue.Key, r.GetLastKey()) <= 0 {
		return fmt.Errorf("key %q follows key %q", keyValue.Key, r.GetLastKey())
	}
	digest, _, err := DigestKeyValue(keyValue)
	if err != nil {
		return err
	}
	r.lastKeyLength = copy(r.lastKey[:], keyValue.Key)
	r.Summary.add(digest)
	r.SizeBytes += int64(len(keyValue.Key) + len(keyValue.Value))
	return nil
}

// GetLastKey returns the latest key. The slice is valid until the next AddKeyValue.
func (r *ListRecorder) GetLastKey() []byte { return r.lastKey[:r.lastKeyLength] }

// ErrMissingPrevious ends a watch whose event lacks the requested previous
// value. Verify accepts that only for a compacted revision.
var ErrMissingPrevious = errors.New("an event lacks its previous value")

// AddEvent records the next event of the watch, and returns the time at which
// its value was sent, or zero for a delete. The watched revisions must have one
// event each. Any error but ErrMissingPrevious means a wrong answer.
func (w *Watch) AddEvent(event *mvccpb.Event) (sendTime time.Duration, err error) {
	keyValue := event.GetKv()
	if keyValue.GetModRevision() <= w.ThroughRevision {
		return 0, fmt.Errorf("an event for key %q at revision %d follows revision %d", keyValue.GetKey(), keyValue.GetModRevision(), w.ThroughRevision)
	}
	var digest, previousDigest uint64
	var header workload.ValueHeader
	if event.Type == mvccpb.Event_DELETE {
		digest = digestFields(keyValue, header)
	} else if digest, header, err = DigestKeyValue(keyValue); err != nil {
		return 0, err
	}
	if event.PrevKv != nil {
		if previousDigest, _, err = DigestKeyValue(event.PrevKv); err != nil {
			return 0, fmt.Errorf("previous value of the event at revision %d: %w", keyValue.ModRevision, err)
		}
	} else if w.UsesPreviousValues && keyValue.CreateRevision != keyValue.ModRevision {
		w.MissingPreviousRevision = keyValue.ModRevision
		return 0, ErrMissingPrevious
	}
	w.Summary.add(digestEvent(digest, previousDigest))
	w.ThroughRevision = keyValue.ModRevision
	return header.SendTime, nil
}

// AddProgress records the server's claim that it has sent every event through revision.
func (w *Watch) AddProgress(revision int64) { w.ThroughRevision = max(w.ThroughRevision, revision) }
