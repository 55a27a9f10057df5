package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

var (
	// ErrCheckpointUnusable is passed to Request.OnRetry if Mirror lists the range instead of resuming from Request.CheckpointPath.
	ErrCheckpointUnusable = errors.New("the checkpoint is unusable")
	// ErrCheckpointNotSaved is passed to Request.OnRetry, or is part of Mirror's result. The previous file remains valid.
	ErrCheckpointNotSaved = errors.New("the checkpoint was not saved")
)

// PersistentView is a view that Mirror can save at Request.CheckpointPath.
type PersistentView interface {
	KeyedView
	// ExportKeyValues returns the key-values of the last Commit in key order. Another goroutine iterates over
	// the result, which later events must not affect. It may reuse one KeyValue.
	ExportKeyValues() iter.Seq[*mvccpb.KeyValue]
}

// ImportingView is a PersistentView that exports values of its own, such as only the fields that it needs. It must export every key.
type ImportingView interface {
	PersistentView
	// ImportKeyValue receives the exported key-values instead of Apply. keyValue is valid only during the call.
	ImportKeyValue(keyValue *mvccpb.KeyValue) error
}

// startRevisionSetter is a Cache, or a View that embeds one.
type startRevisionSetter interface{ setStartRevision(int64) }

// A checkpointSaver writes the checkpoints of one Mirror, one at a time and in the background.
type checkpointSaver struct {
	request *Request
	view    PersistentView
	// saved describes the file, or the running write. saveTime is when the last write began or the file was loaded.
	saved    checkpointHeader
	saveTime time.Time
	// result is nil unless a write has begun whose result was not yet received.
	result chan error
}

// saveIfDue requires that the view is at header. It returns the error of an earlier write.
func (c *checkpointSaver) saveIfDue(header checkpointHeader) error {
	if c.result != nil && len(c.result) == 0 {
		return nil
	}
	err := c.waitForWrite()
	if time.Since(c.saveTime) >= c.request.CheckpointInterval {
		c.startWrite(header)
	}
	return err
}

func (c *checkpointSaver) startWrite(header checkpointHeader) {
	if header == c.saved || header.historyID == 0 {
		return
	}
	keyValues, result := c.view.ExportKeyValues(), make(chan error, 1)
	c.saved, c.saveTime, c.result = header, time.Now(), result
	go func() { result <- writeCheckpoint(c.request.CheckpointPath, header, keyValues) }()
}

func (c *checkpointSaver) waitForWrite() error {
	if c.result == nil {
		return nil
	}
	err := <-c.result
	if c.result = nil; err == nil {
		return nil
	}
	c.saved = checkpointHeader{}
	return fmt.Errorf("%w: %w", ErrCheckpointNotSaved, err)
}

func (s *session) getCheckpointHeader() checkpointHeader {
	return checkpointHeader{key: s.request.Key, rangeEnd: s.request.RangeEnd, historyID: s.historyID, position: s.position}
}

// mirrorWithCheckpoints is mirrorRange for a request with a CheckpointPath.
func (s *session) mirrorWithCheckpoints(ctx context.Context) error {
	view, isPersistent := s.view.(PersistentView)
	if !isPersistent {
		return fmt.Errorf("the request has a CheckpointPath, but the view %T is not a PersistentView", s.view)
	}
	if err := os.MkdirAll(filepath.Dir(s.request.CheckpointPath), 0o700); err != nil {
		return fmt.Errorf("create the directory of the request's CheckpointPath: %w", err)
	}
	saver := &checkpointSaver{request: &s.request, view: view}
	fileInfo, err := os.Stat(s.request.CheckpointPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("inspect the request's CheckpointPath: %w", err)
	case !fileInfo.Mode().IsRegular():
		return fmt.Errorf("the request's CheckpointPath %q is not a regular file", s.request.CheckpointPath)
	default:
		if err := s.loadCheckpoint(ctx, fileInfo.Size()); errors.Is(err, ErrCheckpointUnusable) {
			s.reportError(err)
		} else if err != nil {
			return err
		} else {
			// A program that crashes more often than CheckpointInterval still renews its file.
			saver.saved, saver.saveTime = s.getCheckpointHeader(), time.Now().Add(-max(0, time.Since(fileInfo.ModTime())))
		}
	}
	s.saver = saver
	err = s.mirrorRange(ctx)
	saveErr := saver.waitForWrite()
	if s.isViewCommitted {
		saver.startWrite(s.getCheckpointHeader())
		saveErr = saver.waitForWrite()
	}
	if saveErr != nil {
		return errors.Join(unwrapViewError(err), saveErr)
	}
	return err
}

// loadCheckpoint commits the file's contents to the view, if the cluster continues their history and lets this client read them.
func (s *session) loadCheckpoint(ctx context.Context, sizeBytes int64) error {
	path := s.request.CheckpointPath
	newUnusableError := func(cause error) error { return fmt.Errorf("%w: %s: %w", ErrCheckpointUnusable, path, cause) }
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open the request's CheckpointPath: %w", err)
	}
	defer func() { _ = file.Close() }() // The file was only read.
	reader, err := openCheckpoint(file, sizeBytes)
	if errors.Is(err, errNotACheckpoint) {
		// The path may be a mistake, so the file is not overwritten.
		keptPath := fmt.Sprintf("%s.unrecognized-%d", path, time.Now().UnixNano())
		if err := os.Rename(path, keptPath); err != nil {
			return fmt.Errorf("%w: %w", errNotACheckpoint, err)
		}
		err = fmt.Errorf("%w, and was renamed to %s", err, keptPath)
	}
	if err != nil {
		return newUnusableError(err)
	}
	current, err := s.authorizeRange(ctx)
	if errors.Is(err, errors.ErrUnsupported) {
		return newUnusableError(errRollbackUndetectable)
	} else if err != nil {
		return err
	}
	if err := reader.header.checkContinuation(&s.request, current); err != nil {
		return newUnusableError(err)
	}
	visit := s.resetView()
	if setter, isSetter := s.view.(startRevisionSetter); isSetter {
		setter.setStartRevision(current.position.Revision)
	}
	if importing, isImporting := s.view.(ImportingView); isImporting {
		visit = func(keyValue *mvccpb.KeyValue) error { return wrapViewError(importing.ImportKeyValue(keyValue)) }
	}
	if err := reader.visitKeyValues(visit); errors.As(err, new(viewError)) {
		return err
	} else if err != nil {
		return newUnusableError(err)
	}
	return s.commitList(reader.header.position, reader.header.historyID)
}

// checkContinuation returns an error unless current, which is linearizable, is a later state of the file's range.
func (h checkpointHeader) checkContinuation(request *Request, current *listInfo) error {
	switch {
	case h.key != request.Key || h.rangeEnd != request.RangeEnd:
		return fmt.Errorf("the file holds the range [%q, %q), expected [%q, %q)", h.key, h.rangeEnd, request.Key, request.RangeEnd)
	case h.position.ClusterID != current.position.ClusterID || h.historyID != current.historyID:
		return fmt.Errorf("the file has cluster ID %x and history ID %x, expected %x and %x", h.position.ClusterID, h.historyID, current.position.ClusterID, current.historyID)
	case h.position.Revision > current.position.Revision:
		return fmt.Errorf("the file's revision %d > the cluster's revision %d", h.position.Revision, current.position.Revision)
	}
	return nil
}

// authorizeRange returns the cluster's current state, if the client may read the whole range.
func (s *session) authorizeRange(ctx context.Context) (info *listInfo, err error) {
	newCounts := func(rangeEnd string) []*pb.RequestOp {
		return []*pb.RequestOp{newCountOperation(s.request.Key, rangeEnd, 0)}
	}
	err = s.callWithRetries(ctx, unaryCall, func(ctx context.Context, call *memberCall) (err error) {
		// A retry must not repeat this request, which would take the next one's share of a tenant's rate.
		if info == nil {
			if info, err = s.client.fetchListInfo(ctx, call.connection, s.request.Key); err != nil {
				return err
			}
		}
		// A Txn needs the permissions of both branches, and this one executes only the count of one key.
		_, err = pb.NewKVClient(call.connection).Txn(ctx, &pb.TxnRequest{Success: newCounts(""), Failure: newCounts(s.request.RangeEnd)})
		return err
	})
	return info, err
}
