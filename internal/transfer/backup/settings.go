package backup

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/transfer/changes"
)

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
		_ = wait.SleepFor(ctx, s.Interval/2) // The loop's condition checks ctx.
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
		_ = wait.SleepFor(ctx, s.Interval/2) // The loop's condition checks ctx.
	}
	return ctx.Err()
}
