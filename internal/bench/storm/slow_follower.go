package storm

import (
	"context"
	"errors"
	"fmt"
)

// limitOneFollower gives one follower 1.5 cores at full scale, which is about what its writes and watchers need.
func (d *definition) limitOneFollower() { d.SlowFollowerCores = max(0.25, 1.5*d.scale) }

func (o StormOptions) validateSlowFollower() error {
	if o.SlowFollowerCores == 0 {
		return nil
	}
	if !(o.SlowFollowerCores >= minCPULimitCores) || o.Cluster.MemoryLimitBytes == 0 {
		return fmt.Errorf("slow-follower-cores (%g) must be at least %g, and needs cgroups, so it excludes a memory-limit of 0", o.SlowFollowerCores, minCPULimitCores)
	}
	return o.requireOwnCluster("slow-follower-cores")
}

// minCPULimitCores is the kernel's smallest quota.
const minCPULimitCores = 0.01

// checkLimitSupport changes no limit that applies. It fails before the load if the storm's limits cannot be set.
func (r *stormRun) checkLimitSupport() (err error) {
	if r.options.SlowFollowerCores > 0 {
		err = r.cluster.GetMembers()[0].SetCPULimit(r.options.Cluster.CPULimitCores)
	}
	return errors.Join(err, r.checkDiskLimitSupport())
}

// setSlowFollower ends the limit of the previous slow follower, and limits a follower to limitCores unless that is zero.
func (s *session) setSlowFollower(ctx context.Context, limitCores float64) error {
	if previous := s.slowFollower; previous != nil {
		s.slowFollower = nil
		if err := previous.SetCPULimit(s.options.Cluster.CPULimitCores); err != nil {
			return err
		}
	}
	if limitCores == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, followers, err := findRoles(ctx, s.cluster)
	if err != nil {
		return err
	}
	s.slowFollower = followers[0]
	s.logProgress("limiting %s to %g cores", s.slowFollower.Name, limitCores)
	return s.slowFollower.SetCPULimit(limitCores)
}

// setLimits applies the limits that can change while the cluster runs.
func (s *session) setLimits(ctx context.Context, options StormOptions) error {
	return errors.Join(s.setDiskLimit(options.DiskBytesPerSecond, options.DiskOperationsPerSecond), s.setSlowFollower(ctx, options.SlowFollowerCores))
}
