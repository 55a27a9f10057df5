package history

import (
	"regexp"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

var lastDeliveredPattern = regexp.MustCompile(`last_delivered_revision=(\d+)`)

// Matches reports whether e has the code and the exact message of one of etcd's
// gRPC errors, which is how clientv3 recognizes them. e may be nil.
func (e *Error) Matches(grpcErrors ...error) bool {
	for _, grpcError := range grpcErrors {
		if expected := status.Convert(grpcError); e != nil && e.Code == expected.Code() && e.Message == expected.Message() {
			return true
		}
	}
	return false
}

// IsCompacted reports whether e is etcd's compacted error. e may be nil.
func (e *Error) IsCompacted() bool { return e.Matches(rpctypes.ErrGRPCCompacted) }

// HasNoEffect reports whether a write that failed with e must not be applied.
// After any other error the write may be applied once, at any later time.
func (e *Error) HasNoEffect() bool {
	return e.Matches(rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCNoSpace)
}

// ParseLastDeliveredRevision returns the revision that the text of a watch's
// cancellation names.
func ParseLastDeliveredRevision(text string) (revision int64, isPresent bool) {
	match := lastDeliveredPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, false
	}
	revision, err := strconv.ParseInt(match[1], 10, 64)
	return revision, err == nil
}
