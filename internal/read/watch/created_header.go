package watch

import (
	"strings"

	"levee.example/levee/internal/storage/mvcc"
)

// SetUserAgent must precede HandleRequest.
func (s *Stream) SetUserAgent(userAgent string) {
	s.isGoClient = strings.Contains(userAgent, "grpc-go")
	// These are the gRPC libraries of npm's etcd3 and of jetcd.
	s.resumesAtCreatedHeader = strings.Contains(userAgent, "grpc-node") || strings.Contains(userAgent, "grpc-java")
	s.reportsCancellations = s.resumesAtCreatedHeader
	s.dropsRefusals = strings.Contains(userAgent, "grpc-python")
	s.stopsAfterRefusal = strings.Contains(userAgent, "grpc-node")
}

// mayBeClientV3 is also true for a clientv3 whose stream interceptor was replaced, as in grpc-proxy. Nothing distinguishes that from other users of grpc-go.
func (s *Stream) mayBeClientV3() bool {
	return s.clientKind == ClientV3 || s.clientKind == GRPCClient && s.isGoClient
}

// getCreatedRevision returns the header revision of the response that creates a watch. etcd's is the current one, so a library
// that resumes there skips the whole backlog if the stream ends before the first event, as it can in an eviction.
func (s *Stream) getCreatedRevision(startRevision, current mvcc.Revision) mvcc.Revision {
	if s.resumesAtCreatedHeader && startRevision != 0 {
		return startRevision - 1
	}
	return current
}
