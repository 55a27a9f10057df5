package gateway

import (
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/server/api"
)

// proxyForwardingDelay lets a proxy forward the header before it notices the end of the connection.
const proxyForwardingDelay = 50 * time.Millisecond

// redirectClient precedes the header of a response to a call that has failed with cause. If this member cannot serve, the connection
// ends, so that the next call can reach another one. Patroni gets an incomplete response, because it stays with a member that answers.
func redirectClient(writer http.ResponseWriter, request *http.Request, method api.Method, cause error) {
	if err := method.MapError(cause); api.IsPatroni(request.UserAgent()) && status.Code(err) == codes.Unavailable {
		// The body lacks only its last chunk. An HTTP proxy would replace a missing header with 502, after which Patroni demotes its primary.
		rejectRequest(writer, err, false)
		if http.NewResponseController(writer).Flush() == nil {
			_ = wait.SleepFor(request.Context(), proxyForwardingDelay) // The connection ends in any case.
		}
		panic(http.ErrAbortHandler)
	}
	if api.IsUnavailability(cause) {
		writer.Header().Set("Connection", "close")
	}
}

// deferPatroniRenewal reports whether it has answered a call that has failed with err. Patroni 3.0 does not log in again for a renewal,
// but its watcher does after a change of member. After a complete 503 that is not in the format of a stream, it repeats the renewal with that token.
func deferPatroniRenewal(writer http.ResponseWriter, request *http.Request, method api.Method, err error) bool {
	// Patroni sends no token while its watcher logs in.
	needsLogin := errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
	if !needsLogin || method.FullName != pb.Lease_LeaseKeepAlive_FullMethodName || !api.IsPatroni(request.UserAgent()) {
		return false
	}
	writer.Header().Set("Connection", "close")
	rejectRequest(writer, status.Error(codes.Unavailable, "levee: the renewal's auth token is missing or invalid; repeat it with a new one"), false)
	return true
}
