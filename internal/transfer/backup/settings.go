package backup

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/transfer/changes"
)

// maxPollInterval separates the reads of leases, users, roles and tenants, however rarely segments are uploaded.
const maxPollInterval = time.Second

func (s *session) getPollInterval() time.Duration { return min(s.Interval/2, maxPollInterval) }

// addRecordingTime returns change, which is no event, with the current time.
func addRecordingTime(change changes.Change) changes.Change {
	change.Version = time.Now().UnixMicro()
	return change
}

// isRecordedBy is false for the changes of release 0.4.0, which have no time.
func isRecordedBy(change changes.Change, limit time.Time) bool {
	return change.Version != 0 && change.Version <= limit.UnixMicro()
}

// recordAuthChanges records the users and roles at the start, and after each change.
func (s *session) recordAuthChanges(ctx context.Context) error {
	for recordedAuth := (*pb.AuthStatusResponse)(nil); ctx.Err() == nil; {
		status, err := s.reader.ReadAuthStatus(ctx)
		if err == nil && (recordedAuth == nil || status.AuthRevision != recordedAuth.AuthRevision || status.Enabled != recordedAuth.Enabled) {
			recordedAuth, err = status, s.recordAuth(ctx)
		}
		if err != nil {
			return err
		}
		_ = wait.SleepFor(ctx, s.getPollInterval()) // The loop's condition checks ctx.
	}
	return ctx.Err()
}

func (s *session) recordAuth(ctx context.Context) error {
	change, err := s.reader.ReadAuthChange(ctx)
	if err != nil {
		return err
	}
	return s.addChange(change)
}

// recordTenantChanges records the tenants at the start, and after each change.
func (s *session) recordTenantChanges(ctx context.Context) error {
	for recorded := []byte(nil); ctx.Err() == nil; {
		encoded, err := s.reader.ReadTenants(ctx)
		if err == nil && encoded != nil && !bytes.Equal(encoded, recorded) {
			recorded, err = encoded, s.addChange(changes.Change{Kind: changes.SetTenants, Value: encoded})
		}
		if err != nil {
			return err
		}
		_ = wait.SleepFor(ctx, s.getPollInterval()) // The loop's condition checks ctx.
	}
	return ctx.Err()
}
