package backup

import (
	"context"
	"errors"
	"time"

	"levee.example/levee/internal/base/wait"
)

// servingProbeInterval separates the probes of a session on a standby for a cluster that serves.
const servingProbeInterval = 3 * time.Second

var errServingClusterFound = errors.New("the recorded cluster is a standby, and a cluster that serves now answers at --endpoints")

// probeServingCluster ends a session on a standby once follow.OpenReader would select another cluster, because the standby can lack any number of its writes.
// It returns nil if every endpoint belongs to the session's cluster.
func (s *session) probeServingCluster(ctx context.Context) error {
	if len(s.Cluster.Endpoints) == 1 {
		return nil
	}
	for endpoints := s.Cluster.Endpoints; len(endpoints) > 0; {
		if err := wait.SleepFor(ctx, servingProbeInterval); err != nil {
			return err
		} else if !s.isRecordingStandby() {
			continue
		}
		var isFound bool
		// A promotion can occur during the probe.
		if endpoints, isFound = s.reader.FindOtherServingCluster(ctx, endpoints); isFound && s.isRecordingStandby() {
			return errServingClusterFound
		}
	}
	return nil
}

func (s *session) isRecordingStandby() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStandby
}
