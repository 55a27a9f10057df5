package consensus

import (
	"encoding/json"
	"reflect"
	"sync"

	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/identity"
)

// suspensionStore is an IdentityStore that owns protocol.Identity.Suspension. Handshakes
// change that field while protocol.Disk, which has its own copy of the Identity, changes the others.
type suspensionStore struct {
	IdentityStore
	// mutex serializes the writes and protects the fields below. It is taken before Node.mutex.
	mutex sync.Mutex
	// record is the stored value.
	record identity.Record
	// hasFailed is true while the last write of a new record has failed.
	hasFailed bool
}

func (s *suspensionStore) WriteIdentity(encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeWithRecordLocked(encoded, s.record)
}

func (s *suspensionStore) writeWithRecordLocked(encoded []byte, record identity.Record) error {
	var decoded protocol.Identity
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return err
	}
	decoded.Suspension = record
	if err := s.IdentityStore.WriteIdentity(decoded.Encode()); err != nil {
		return err
	}
	s.record = record
	return nil
}

// storeSuspension writes the Core's identity.Record if it has changed. The caller must not hold the Node's mutex.
// A failure is only logged, because an exit would lose the record. runRetention repeats the write.
func (n *Node) storeSuspension() {
	store := &n.suspensionStore
	store.mutex.Lock()
	defer store.mutex.Unlock()
	record, hasCore := n.getSuspensionRecord()
	if !hasCore || reflect.DeepEqual(record, store.record) {
		return
	}
	encoded, err := store.ReadIdentity()
	if err == nil {
		err = store.writeWithRecordLocked(encoded, record)
	}
	if err != nil && !store.hasFailed {
		n.options.Logger.Error("storing the suspension failed, and is repeated until it succeeds", "error", err)
	}
	store.hasFailed = err != nil
}

func (n *Node) getSuspensionRecord() (_ identity.Record, hasCore bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.core == nil {
		return identity.Record{}, false
	}
	return n.core.GetSuspensionRecord(), true
}
