package gateway

import (
	"net/http"
	"time"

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
