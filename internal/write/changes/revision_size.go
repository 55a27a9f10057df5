package changes

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
)

// RevisionMeter finds the revisions that a Batcher cannot send, because the references to their staged Puts exceed one request.
type RevisionMeter struct {
	// RequestLimitBytes is that of the Batcher.
	RequestLimitBytes int
	// NeededLimitBytes is zero, or the RequestLimitBytes with which none of those revisions is staged.
	NeededLimitBytes int

	revision                 mvcc.Revision
	putBytes, referenceBytes int
	encoded                  Batch
}

// AddPut takes the Puts in the order of their revisions.
func (m *RevisionMeter) AddPut(revision mvcc.Revision, keyValue *mvccpb.KeyValue) {
	if revision != m.revision {
		m.revision, m.putBytes, m.referenceBytes = revision, 0, 0
	}
	m.encoded = m.encoded[:0].Append(newPutChange(revision, keyValue))
	if m.putBytes += len(m.encoded); m.putBytes > m.RequestLimitBytes {
		m.referenceBytes += len(m.encoded[:0].Append(Change{Kind: DeleteStagedKeys, Revision: revision}))
	}
	// A member accepts at most twice its limit, and at most maxBatchBytes more than it.
	if m.referenceBytes > min(m.RequestLimitBytes, maxBatchBytes) {
		m.NeededLimitBytes = max(m.NeededLimitBytes, m.putBytes)
	}
}
