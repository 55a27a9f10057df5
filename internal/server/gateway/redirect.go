package gateway

import (
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/api"
)

// redirectClient precedes the header of a response to a call that has failed with cause. If this member cannot serve, the connection
// ends, so that the next call can reach another one. Patroni gets no response, because it stays with a member that answers.
func redirectClient(writer http.ResponseWriter, request *http.Request, method api.Method, cause error) {
	if api.IsPatroni(request.UserAgent()) && status.Code(method.MapError(cause)) == codes.Unavailable {
		panic(http.ErrAbortHandler)
	}
	if api.IsUnavailability(cause) {
		writer.Header().Set("Connection", "close")
	}
}
