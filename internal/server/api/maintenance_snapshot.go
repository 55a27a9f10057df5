package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/transfer/snapshot"
)

const (
	backupBlobSizeBytes = 64 << 10
	// backupStallTimeout ends a backup whose client stopped reading, because it holds disk space and a slot.
	backupStallTimeout = time.Minute
	// backupCreationTimeout limits the wait for a backup while none makes progress. It lets backupStallTimeout free a slot first.
	backupCreationTimeout = backupStallTimeout + 15*time.Second
	// staleBackupCatchUpTimeout limits the wait for the cluster's latest writes if the client accepts a stale backup.
	staleBackupCatchUpTimeout = 3 * time.Second
	// AllowStaleBackupKey is the gRPC metadata key with which a client of Maintenance.Snapshot
	// accepts a backup that may lack acknowledged writes. Its value is "true".
	AllowStaleBackupKey = "levee-allow-stale"
)

func allowsStaleBackup(caller Caller) bool {
	return slices.Contains(caller.GetMetadata(AllowStaleBackupKey), "true")
}

// waitForBackupState returns nil once the store has every acknowledged write. If the client accepts a stale
// backup, the entries that this member knows to be committed suffice.
func (s *Server) waitForBackupState(stream Stream) error {
	ctx := stream.Context()
	// The errors are FailedPrecondition, because clientv3 retries this call forever after Unavailable.
	if !allowsStaleBackup(stream) {
		if err := s.runUntilStalled(ctx, s.waitUntilCurrent); err != nil {
			return status.Errorf(codes.FailedPrecondition, "levee: this member cannot confirm that it has the latest writes; "+
				"take the backup from another member, or use `levee snapshot save --allow-stale`: %v", err)
		}
		return nil
	}
	catchUpContext, cancel := context.WithTimeout(ctx, staleBackupCatchUpTimeout)
	defer cancel()
	if s.Node.WaitLinearizable(catchUpContext) == nil {
		return nil
	}
	commitIndex := s.Node.GetStatus().CommitIndex
	if commitIndex == 0 {
		return status.Error(codes.FailedPrecondition, "levee: this member has no data; take the backup from another member")
	}
	for s.Node.GetStatus().AppliedIndex < commitIndex {
		if err := wait.SleepFor(ctx, catchUpRetryInterval); err != nil {
			return err
		}
	}
	s.Logger.Warn("sending a backup that may lack the latest writes", "commit_index", commitIndex)
	return nil
}

// waitUntilCurrent is WaitLinearizable without its timeout, for as long as there is a leader.
func (s *Server) waitUntilCurrent(ctx context.Context) error {
	for {
		if err := s.Node.WaitLinearizable(ctx); !errors.Is(err, consensus.ErrTimeout) || ctx.Err() != nil {
			return err
		}
	}
}

// sendBackup implements Maintenance.Snapshot.
func (s *Server) sendBackup(stream Stream, _ *pb.SnapshotRequest) error {
	defer prometheus.NewTimer(s.metrics.backupSeconds).ObserveDuration()
	if err := s.waitForBackupState(stream); err != nil {
		return err
	}
	backup, err := s.createBackup(stream)
	if err != nil {
		return s.describeBackupError(err)
	}
	stream.OnStall(backupStallTimeout, stream.Interrupt)
	defer context.AfterFunc(backup.Aborted, stream.Interrupt)()
	writer := &backupWriter{stream: stream, response: &pb.SnapshotResponse{
		Header: s.newHeader(backup.Revision), RemainingBytes: uint64(backup.SizeBytes), Version: version.EtcdCluster,
	}}
	if err = errors.Join(backup.Write(stream.Context(), writer), backup.Close()); err != nil && backup.Aborted.Err() != nil {
		return status.Error(codes.ResourceExhausted, "levee: the backup was aborted because this member needs its disk space; repeat it, or take it from another member")
	}
	return s.describeBackupError(err)
}

// createBackup returns if the member or its backups stall. A stale backup is the last resort, and so waits.
func (s *Server) createBackup(stream Stream) (backup *snapshot.Backup, _ error) {
	if allowsStaleBackup(stream) {
		return s.Snapshots.CreateBackup(stream.Context())
	}
	progress := s.stall.getProgress()
	err := s.runUntilStalled(stream.Context(), func(ctx context.Context) (err error) {
		backup, err = s.Snapshots.CreateBackupWithTimeout(ctx, backupCreationTimeout)
		return err
	})
	if err != nil && progress.Err() != nil {
		err = errStalled
	}
	if errors.Is(err, errStalled) || errors.Is(err, snapshot.ErrBackupStalled) {
		return nil, status.Errorf(codes.FailedPrecondition, "levee: take the backup from another member: %v", err)
	}
	return backup, err
}

func (s *Server) describeBackupError(err error) error {
	if errors.Is(err, consensus.ErrCorruptSnapshotSource) {
		s.Logger.Error("a backup failed, because the data directory has a corrupt file", "error", err)
		return status.Errorf(codes.DataLoss, "levee: take the backup from another member: %v", err)
	}
	return err
}

// backupWriter sends what it is given as the blobs of SnapshotResponse messages.
type backupWriter struct {
	stream   Stream
	response *pb.SnapshotResponse
}

func (w *backupWriter) Write(data []byte) (sentSizeBytes int, err error) {
	for blob := range slices.Chunk(data, backupBlobSizeBytes) {
		w.response.Blob = blob
		w.response.RemainingBytes -= uint64(len(blob))
		if err := w.stream.Send(w.response); err != nil {
			return sentSizeBytes, err
		}
		sentSizeBytes += len(blob)
	}
	return sentSizeBytes, nil
}
