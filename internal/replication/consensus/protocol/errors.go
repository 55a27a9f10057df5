package protocol

import "errors"

var (
	// ErrNoLeader means that no leader was known in time. The request was not proposed.
	ErrNoLeader = errors.New("no leader")
	// ErrOverloaded means that a queue is at its byte limit. The request was not proposed.
	ErrOverloaded = errors.New("too many pending requests")
	// ErrRequestTooLarge means that the request exceeds the size limit. It was not proposed.
	ErrRequestTooLarge = errors.New("request is too large")
	// ErrTimeout means that the outcome is unknown: the request may still be committed.
	ErrTimeout = errors.New("request timed out")
	// ErrLeaderChanged means that the leader changed and the outcome is unknown.
	ErrLeaderChanged = errors.New("leader changed")
	// ErrStopped means that the node has stopped. The outcome is unknown.
	ErrStopped = errors.New("consensus node stopped")
	// ErrNotLeader means that the operation requires a leader, and the receiver is not one.
	ErrNotLeader = errors.New("not leader")
	// ErrBadTransferee means that the target of a leadership transfer is not a verified voter.
	ErrBadTransferee = errors.New("leadership transferee is not a verified voter")
	// ErrMemberRemoved means that this member was removed from the cluster.
	ErrMemberRemoved = errors.New("the member was removed from the cluster")
	// ErrIdentityLost means that the data directory has a log and no identity. The log cannot be used.
	ErrIdentityLost = errors.New("the member's identity is missing")
	// ErrClusterMismatch means that two members belong to different clusters.
	ErrClusterMismatch = errors.New("cluster ID mismatch")
)
