package backup

import (
	"bytes"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/write/changes"
)

// maxPollInterval separates the reads of leases, users, roles and tenants, however rarely segments are uploaded.
const maxPollInterval = time.Second

func (s *session) getPollInterval() time.Duration { return min(s.Interval/2, maxPollInterval) }

// pollTimes has the start of the last read of each kind whose result is recorded, or zero before the first.
type pollTimes struct{ leaseTime, authTime, tenantTime time.Time }

// getOldest returns the time before which every change of a lease, user, role or tenant is recorded.
func (t pollTimes) getOldest() time.Time {
	return slices.MinFunc([]time.Time{t.leaseTime, t.authTime, t.tenantTime}, time.Time.Compare)
}

// recordPollTime sets pollTime, which is a field of s.pollTimes.
func (s *session) recordPollTime(pollTime *time.Time, startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// No time of a segment after its OutageTime can be restored.
	if *pollTime = startTime; s.Interval > maxSettingsAge && !s.open.OutageTime.IsZero() && s.hasPolledSinceOutageLocked() {
		s.segmentFull.Notify()
	}
}

func (s *session) hasPolledSinceOutageLocked() bool {
	return s.pollTimes.getOldest().After(s.outageEndTime)
}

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
		startTime := time.Now()
		status, err := s.reader.ReadAuthStatus(ctx)
		if err == nil && (recordedAuth == nil || status.AuthRevision != recordedAuth.AuthRevision || status.Enabled != recordedAuth.Enabled) {
			recordedAuth, err = status, s.recordAuth(ctx)
		}
		if err != nil {
			return err
		}
		s.recordPollTime(&s.pollTimes.authTime, startTime)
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
		startTime := time.Now()
		encoded, err := s.reader.ReadTenants(ctx)
		if err == nil && encoded != nil && !bytes.Equal(encoded, recorded) {
			recorded, err = encoded, s.addChange(changes.Change{Kind: changes.SetTenants, Value: encoded})
		}
		if err != nil {
			return err
		}
		s.recordPollTime(&s.pollTimes.tenantTime, startTime)
		_ = wait.SleepFor(ctx, s.getPollInterval()) // The loop's condition checks ctx.
	}
	return ctx.Err()
}
