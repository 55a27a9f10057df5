package consensus

import (
	"sync/atomic"

	"levee.example/levee/internal/base/wait"
)

// SuspensionError is the error of Node.CheckServable. It is the member's WaitingReason.
type SuspensionError string

func (e SuspensionError) Error() string { return string(e) }

// suspensionView publishes protocol.Core.GetSuspensionReason.
type suspensionView struct {
	// reason is nil unless the member is suspended.
	reason atomic.Pointer[string]
	starts wait.Signal
}

// publishReason requires the Node's mutex.
func (v *suspensionView) publishReason(reason string) {
	switch previous := v.reason.Load(); {
	case reason == "" && previous != nil:
		v.reason.Store(nil)
	case reason != "" && (previous == nil || *previous != reason):
		v.reason.Store(new(reason))
		v.starts.Notify()
	}
}

// CheckServable returns an error while another cluster serves in place of this one, after a restore. It takes no lock.
func (n *Node) CheckServable() error {
	if reason := n.suspension.reason.Load(); reason != nil {
		return SuspensionError(*reason)
	}
	return nil
}

// GetSuspensions returns a channel that has a value after CheckServable has begun to fail.
func (n *Node) GetSuspensions() <-chan struct{} { return n.suspension.starts }

// SetDisputeCheck is that of protocol.Core.
func (n *Node) SetDisputeCheck(isDisputed func() bool) {
	if n.lockCore() {
		defer n.unlock()
		n.core.SetDisputeCheck(isDisputed)
	}
}
