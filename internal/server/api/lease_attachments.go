package api

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

// leaseKeyReader reads the keys that were attached to a lease at a pinned revision. Attachment rows have
// no history, so it uses them only until a later event has detached a key, and then searches the whole index.
type leaseKeyReader struct {
	server   *Server
	stream   Stream
	id       mvcc.LeaseID
	revision mvcc.Revision
	// The flags describe the events after revision, up to checkedRevision.
	checkedRevision            mvcc.Revision
	hasAttachment, needsSearch bool
}

// readPiece returns the next encoded keys from fromKey on. nextKey is nil after the last ones.
func (r *leaseKeyReader) readPiece(fromKey []byte) (piece, nextKey []byte, err error) {
	if !r.needsSearch {
		if piece, nextKey, err = r.readAttachments(fromKey); err == nil {
			err = r.checkLaterEvents()
		}
	}
	switch {
	case err != nil:
	case r.needsSearch:
		return r.searchIndex(fromKey)
	case r.hasAttachment:
		piece, err = r.removeLaterAttachments(piece)
	}
	return piece, nextKey, err
}

func (r *leaseKeyReader) runStep(step func() error) error {
	return r.server.Scheduler.RunStep(r.stream.Context(), admission.List, r.stream.GetClientID(), step)
}

func (r *leaseKeyReader) readAttachments(fromKey []byte) (piece, nextKey []byte, err error) {
	err = r.runStep(func() error {
		return r.server.Store.VisitLeaseKeys(r.id, fromKey, func(key []byte) bool {
			if len(piece) >= leaseKeyPieceBytes {
				nextKey = slices.Clone(key)
				return false
			}
			piece = appendLeaseKey(piece, key)
			return true
		})
	})
	return piece, nextKey, err
}

// checkLaterEvents updates the flags for every event whose attachment rows were visible before the call.
func (r *leaseKeyReader) checkLaterEvents() error {
	// The revision that was being applied is committed, so this waits for it.
	err := r.server.Node.WaitLinearizable(r.stream.Context())
	from := mvcc.Sequence{Revision: r.checkedRevision + 1}
	r.checkedRevision, _ = r.server.Store.GetRevisions()
	for eventCount := leaseKeyStepCount; eventCount == leaseKeyStepCount && !r.needsSearch && err == nil; {
		eventCount = 0
		err = r.runStep(func() error {
			return r.server.Store.VisitEvents(from, r.checkedRevision, func(event *mvcc.Event) bool {
				isAttached, wasAttached := event.Version.Lease == r.id, event.Previous.Lease == r.id
				r.hasAttachment, r.needsSearch = r.hasAttachment || isAttached && !wasAttached, wasAttached && !isAttached
				from, eventCount = event.Version.Sequence.GetSuccessor(), eventCount+1
				return !r.needsSearch && eventCount < leaseKeyStepCount
			})
		})
	}
	if errors.Is(err, mvcc.ErrCompacted) {
		r.needsSearch, err = true, nil
	}
	return err
}

// removeLaterAttachments filters piece in place.
func (r *leaseKeyReader) removeLaterAttachments(piece []byte) (filtered []byte, err error) {
	filtered = piece[:0]
	err = r.runStep(func() error {
		for len(piece) > 0 {
			tagBytes := protowire.SizeTag(timeToLiveKeysField)
			key, keyBytes := protowire.ConsumeBytes(piece[tagBytes:])
			version, _, err := r.server.Store.GetVersion(key, mvcc.AtRevision(r.revision))
			if err != nil {
				return err
			}
			if version.Lease == r.id {
				filtered = append(filtered, piece[:tagBytes+keyBytes]...)
			}
			piece = piece[tagBytes+keyBytes:]
		}
		return nil
	})
	return filtered, err
}

func (r *leaseKeyReader) searchIndex(fromKey []byte) (piece, nextKey []byte, err error) {
	visitedCount := 0
	err = r.runStep(func() error {
		return r.server.Store.VisitVersions(mvcc.KeyRange{Start: fromKey}, mvcc.AtRevision(r.revision), func(version *mvcc.Version) bool {
			if visitedCount++; visitedCount > leaseKeyStepCount || len(piece) >= leaseKeyPieceBytes {
				nextKey = slices.Clone(version.Key)
				return false
			}
			if version.Lease == r.id {
				piece = appendLeaseKey(piece, version.Key)
			}
			return true
		})
	})
	return piece, nextKey, err
}
