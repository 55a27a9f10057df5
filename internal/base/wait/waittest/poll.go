// Package waittest polls conditions in tests.
package waittest

import "time"

// PollCondition reports whether condition becomes true within timeout. Its last call begins after timeout has elapsed.
//
// It replaces testify's Never, which ignores the result of its last call of condition, and lets that call race with the test's next step.
func PollCondition(condition func() bool, timeout, interval time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(interval) {
		if condition() {
			return true
		}
	}
	return condition()
}
