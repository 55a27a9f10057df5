package check

import (
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"levee.example/levee/internal/bench/verify/history"
)

// FillerDirectory follows the key prefix in the keys that are written to exceed a quota.
// No other write may be refused for lack of space.
const FillerDirectory = "filler/"

// checkErrors checks that every error is either retryable or a defined answer
// to its request. In particular, clientv3 repeats a write that the server ends
// with Canceled or DeadlineExceeded, and may thus apply it twice.
func (c *checker) checkErrors() {
	for _, write := range c.history.Writes {
		if write.Error.Matches(rpctypes.ErrGRPCNoSpace) && strings.HasPrefix(write.Then[0].Keys.Start, c.history.KeyPrefix+FillerDirectory) {
			continue
		}
		c.checkError("write", write.Call, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCLeaseNotFound)
	}
	// clientv3 does not retry "too many requests", so it is no refusal for a read.
	for _, read := range c.history.Reads {
		c.checkError("read", read.Call, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev)
	}
	for _, compaction := range c.history.Compactions {
		c.checkError("compaction", compaction.Call, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCCompacted)
	}
	for _, operation := range c.history.LeaseOperations {
		c.checkError("lease "+string(operation.Kind), operation.Call, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCLeaseNotFound)
	}
	for _, stream := range c.history.WatchStreams {
		// checkWatchStreams checks evictions.
		if stream.Error != nil && (stream.Error.Code != codes.ResourceExhausted || stream.Error.Matches(rpctypes.ErrGRPCRequestTooManyRequests)) {
			c.checkError("watch stream", stream.Call, rpctypes.ErrGRPCRequestTooManyRequests)
		}
	}
}

func (c *checker) checkError(callName string, call history.Call, definedErrors ...error) {
	err := call.Error
	if err == nil || err.IsLocal {
		return
	}
	if err.Matches(rpctypes.ErrGRPCRequestTooManyRequests) || err.Code == codes.Unavailable && strings.Contains(err.Message, "overloaded") {
		c.result.Counts[Refusals]++
	}
	if err.Code != codes.Unavailable && !err.Matches(definedErrors...) && !c.options.IsEtcd && !c.isCorruptionReport(call) {
		c.reportViolation(RetryableErrors, "the %s %v failed with an error that is neither retryable nor defined for it: %v", callName, call, err)
	}
}

// isCorruptionReport reports whether a member with corrupted files said so.
func (c *checker) isCorruptionReport(call history.Call) bool {
	return call.Error.Code == codes.DataLoss && slices.ContainsFunc(c.history.Faults, func(fault history.Fault) bool {
		return fault.CorruptEndpoint == call.Endpoint && fault.StartTime < call.EndTime
	})
}
