package verify

import (
	"errors"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// demotionDelay exceeds the silence after which Levee demotes a voter.
const demotionDelay = 70 * time.Second

// loseZone kills the largest minority for over a minute. Another voter then reboots three times: with its disk,
// with an old copy and with an empty disk. The remaining voters must serve after each reboot.
func (s *scenario) loseZone() error {
	zone, rebooted := s.members[:(len(s.members)-1)/2], s.members[len(s.members)-1:]
	newReboot := func(description string, changes ...func(*localcluster.Member) error) func() error {
		return func() error {
			s.describeStep(description)
			return errors.Join(s.restartMembers(rebooted, append(changes, s.clearWitness)...), rebooted[0].WaitUntilReady(s.ctx), s.workload.WaitForWrite(s.ctx))
		}
	}
	return s.runUnderLoad(func() error { return s.restartMembers(rebooted, testbed.SaveDisk) }, func() error {
		s.describeStep("lose the zone of", zone...)
		// Each reboot takes the majority away.
		s.isAlone = false
		return errors.Join(runSteps(
			func() error { return s.testbed.KillMembers(zone...) },
			func() error { return wait.SleepFor(s.ctx, demotionDelay) },
			newReboot("with the same disk"), newReboot("with the copy", s.testbed.RestoreDisk), newReboot("with an empty disk", s.testbed.WipeDisk),
		), s.testbed.StartMembers(zone...))
	})
}
