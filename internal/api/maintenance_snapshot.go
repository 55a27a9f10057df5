package api

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/consensus"
	"levee.example/levee/internal/rpc"
	"levee.example/levee/internal/version"
)

const (
	backupBlobSizeBytes = 64 << 10
	// backupStallTimeout ends a backup whose client stopped reading, because it holds disk space and a slot.
	backupStallTimeout = time.Minute
	// backupCatchUpTimeout limits the wait for the cluster's latest writes.
	backupCatchUpTimeout = 3 * time.Second
)

// sendBackup implements Maintenance.Snapshot.
func (s *Server) sendBackup(stream *rpc.Stream, _ *pb.SnapshotRequest) error {
	// A backup matters most when the quorum is lost, so it does not depend on one.
	catchUpContext, cancel := context.WithTimeout(stream.Context(), backupCatchUpTimeout)
	defer cancel()
	if err := s.Node.WaitLinearizable(catchUpContext); err != nil {
		s.Logger.Warn("the backup may lack the latest writes, because this member could not confirm them with a majority", "error", err)
	}
	backup, err := s.Snapshots.CreateBackup(stream.Context())
	if err != nil {
		return err
	}
	writer := &backupWriter{stream: stream, stallTimer: time.AfterFunc(backupStallTimeout, stream.Interrupt), response: &pb.SnapshotResponse{
		Header: s.newHeader(backup.Revision), RemainingBytes: uint64(backup.SizeBytes), Version: version.EtcdCluster,
	}}
	defer writer.stallTimer.Stop()
	err = errors.Join(backup.Write(stream.Context(), writer), backup.Close())
	if errors.Is(err, consensus.ErrCorruptSnapshotSource) {
		s.Logger.Error("a backup failed, because the data directory has a corrupt file", "error", err)
		return status.Errorf(codes.DataLoss, "levee: take the backup from another member: %v", err)
	}
	return err
}

// backupWriter sends what it is given as the blobs of SnapshotResponse messages.
type backupWriter struct {
	stream     *rpc.Stream
	stallTimer *time.Timer
	response   *pb.SnapshotResponse
}

func (w *backupWriter) Write(data []byte) (sentSizeBytes int, err error) {
	for blob := range slices.Chunk(data, backupBlobSizeBytes) {
		w.response.Blob = blob
		w.response.RemainingBytes -= uint64(len(blob))
		if err := w.stream.Send(w.response); err != nil {
			return sentSizeBytes, err
		}
		w.stallTimer.Reset(backupStallTimeout)
		sentSizeBytes += len(blob)
	}
	return sentSizeBytes, nil
}
