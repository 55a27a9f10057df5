package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

// findReloadDeletions compares the target with the keys that file has at baseRevision. It returns ErrHistoryDiverged unless the target has
// exactly the versions that precede its revision, and every later one can follow them. It writes an event to deletions for each key whose deletion the source has compacted,
// and with includesReplacedKeys for each key that file replaces. deletionBytes is the sum of their estimateDiskBytes.
func (c *copier) findReloadDeletions(ctx context.Context, file *etcdfile.File, baseRevision mvcc.Revision, includesReplacedKeys bool, deletions *spool) (deletionBytes int64, _ error) {
	var sortErr error
	errStopped := errors.New("the comparison has ended")
	readNext, stopSort := iter.Pull(func(yield func(snapshot.KeyState) bool) {
		sortErr = snapshot.VisitKeyStates(ctx, file, baseRevision, filepath.Join(c.directory, "sort"), c.plan.ScanCache.GetMaxBytes()/2, func(state snapshot.KeyState) error {
			if !yield(state) {
				return errStopped
			}
			return nil
		})
	})
	defer stopSort()
	// A target that is loading lacks the earlier versions of the keys that it has yet to get.
	loadedRevision, isComplete, rollbackEvidence := c.lastRevision, c.status.Phase != changes.Loading, c.findRollbackEvidence()
	hasUncomparedKey := false
	next, hasNext := readNext()
	// skipKeys passes the keys of file below end, which the target lacks. A nil end is above all keys.
	skipKeys := func(end []byte) error {
		for ; hasNext && (end == nil || bytes.Compare(next.Key, end) < 0); next, hasNext = readNext() {
			if !next.IsDeleted && (next.Revision <= loadedRevision || isComplete && next.CreateRevision <= loadedRevision) {
				return newDivergenceError(int64(loadedRevision), describeKeyState(next), "no such key")
			}
		}
		return sortErr
	}
	if sortErr != nil {
		return 0, sortErr
	}
	err := c.visitTargetPages(ctx, &pb.RangeRequest{Key: lowestKey, Revision: int64(loadedRevision)}, func(p page) error {
		response := &pb.WatchResponse{}
		for _, keyValue := range p.keyValues {
			if err := skipKeys(keyValue.Key); err != nil {
				return err
			}
			state := snapshot.KeyState{Key: keyValue.Key, IsDeleted: true}
			if hasNext && bytes.Equal(next.Key, keyValue.Key) {
				state = next
				next, hasNext = readNext()
			}
			var isDeleted bool
			isUncompared := baseRevision > loadedRevision && (state.Revision == 0 || state.Revision > loadedRevision)
			switch hasUncomparedKey = hasUncomparedKey || isUncompared; {
			case rollbackEvidence != "" && isUncompared:
				return fmt.Errorf("%w: %s, and it has compacted revision %d, so a reload could lose the only copy of %s", ErrHistoryDiverged, rollbackEvidence, loadedRevision, describeKey(keyValue))
			case state.Revision > loadedRevision && isComplete && !mayFollowVersion(state, keyValue, loadedRevision):
				return newDivergenceError(int64(loadedRevision), describeKeyState(state), describeKey(keyValue))
			case state.Revision > loadedRevision:
				isDeleted = includesReplacedKeys && state.Revision > loadedRevision+1
			case state.Revision == 0 && baseRevision > loadedRevision:
				isDeleted = true
			case state.IsDeleted || state.Digest != snapshot.ComputeDigest(keyValue):
				return newDivergenceError(int64(loadedRevision), describeKeyState(state), describeKey(keyValue))
			}
			if isDeleted {
				deletionBytes += estimateDiskBytes(keyValue.Key, mvcc.LeaseID(keyValue.Lease), 0)
				response.Events = append(response.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: keyValue.Key, ModRevision: int64(loadedRevision + 1)}})
			}
		}
		return deletions.writeResponse(response)
	})
	if err == nil {
		err = skipKeys(nil)
	}
	if err == nil && hasUncomparedKey {
		err = c.checkEtcdKeptRunning(ctx)
	}
	return deletionBytes, err
}

// mayFollowVersion reports whether later can be an event in the history that had keyValue at loadedRevision.
func mayFollowVersion(later snapshot.KeyState, keyValue *mvccpb.KeyValue, loadedRevision mvcc.Revision) bool {
	// DiscardReload writes a version again, with only another mod_revision.
	restored := &mvccpb.KeyValue{Value: keyValue.Value, Lease: keyValue.Lease, CreateRevision: keyValue.CreateRevision, Version: keyValue.Version, ModRevision: int64(later.Revision)}
	return later.IsDeleted || later.CreateRevision > loadedRevision ||
		int64(later.CreateRevision) == keyValue.CreateRevision && later.Version > keyValue.Version || later.Digest == snapshot.ComputeDigest(restored)
}

func describeKeyState(state snapshot.KeyState) string {
	if state.IsDeleted {
		return fmt.Sprintf("no key %.200q", state.Key)
	}
	return fmt.Sprintf("key %.200q (create_revision %d, mod_revision %d, version %d)", state.Key, state.CreateRevision, state.Revision, state.Version)
}
