//go:build !linux

package admission

import "time"

// measureStep charges the step's duration as CPU time. Without per-thread counters, only the workers limit the disk.
func (*realMachine) measureStep(step func()) cost {
	startTime := time.Now()
	step()
	return cost{CPU: time.Since(startTime).Seconds()}
}
